package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * The last thing that a replica stores before a clean stop. If {@code holder} still has the same
 * value at the next start, no run has used the disk since, so the replica has forgotten nothing.
 *
 * @param membership the entry that set the group's members, and was committed
 */
public record Seal(long holder, long value, LogId membership) {
  public void write(ByteWriter out) {
    membership.write(out.fixed64(holder).fixed64(value));
  }

  public static Seal read(ByteReader in) {
    return new Seal(in.fixed64(), in.fixed64(), LogId.read(in));
  }
}
