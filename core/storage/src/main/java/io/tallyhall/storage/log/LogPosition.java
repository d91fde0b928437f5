package io.tallyhall.storage.log;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A place in a log, before the record {@code number}. Numbers repeat in other nodes' logs and after
 * an old copy is restored, but a run writes only one history, so the two name all that came before.
 *
 * @param run the random id of the process that wrote the record before
 */
public record LogPosition(long run, long number) {
  /** Version 1 gave its runs no ids. */
  public static final long VERSION_1_RUN = 0;

  /** Says nothing about any log. */
  public static final LogPosition UNKNOWN = new LogPosition(VERSION_1_RUN, 0);

  /** Where that node's log begins. */
  public static LogPosition start(long owner) {
    return new LogPosition(owner, 0);
  }

  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run).varint(number);
  }

  public static LogPosition read(ByteReader in) {
    return new LogPosition(in.fixed64(), in.varint());
  }
}
