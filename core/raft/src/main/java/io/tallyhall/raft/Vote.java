package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** A replica's term, and whom it voted for in that term ({@link Raft#NOBODY} if none). */
public record Vote(long term, long votedFor) {
  public static final Vote NONE = new Vote(0, Raft.NOBODY);

  public void write(ByteWriter out) {
    out.varint(term).fixed64(votedFor);
  }

  public static Vote read(ByteReader in) {
    return new Vote(in.varint(), in.fixed64());
  }
}
