package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Names a log entry, or a log by its last entry. Ordered by how recent that log is. */
public record LogId(long term, long index) implements Comparable<LogId> {
  /** The log of an empty replica. */
  public static final LogId NONE = new LogId(0, 0);

  /** Where every group starts: its first state counts as entry 1, committed in term 1. */
  public static final LogId FIRST = new LogId(1, 1);

  @Override
  public int compareTo(LogId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBefore(LogId other) {
    return compareTo(other) < 0;
  }

  public void write(ByteWriter out) {
    out.varint(term).varint(index);
  }

  public static LogId read(ByteReader in) {
    return new LogId(in.varint(), in.varint());
  }
}
