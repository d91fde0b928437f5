package io.tallyhall.ledger.wallet;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** A change in one span's work, in the amount that it holds, and in its number of open holds. */
public record Usage(long work, long held, long holds) {
  public static final Usage NONE = new Usage(0, 0, 0);

  /** Of a charge, a record or a late report. */
  public static Usage ofWork(long work) {
    return new Usage(work, 0, 0);
  }

  public static Usage ofHold(long amount) {
    return new Usage(0, amount, 1);
  }

  public static Usage ofGrowth(long more) {
    return new Usage(0, more, 0);
  }

  public static Usage ofHoldsEnd(long held, long work) {
    return new Usage(work, -held, -1);
  }

  public Usage plus(Usage other) {
    return new Usage(work + other.work, held + other.held, holds + other.holds);
  }

  public Usage minus(Usage other) {
    return new Usage(work - other.work, held - other.held, holds - other.holds);
  }

  public void write(ByteWriter out) {
    out.varint(work).varint(held).varint(holds);
  }

  public static Usage read(ByteReader in) {
    return new Usage(in.varint(), in.varint(), in.varint());
  }
}
