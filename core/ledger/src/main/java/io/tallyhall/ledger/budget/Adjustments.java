package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What a period's limit is made of, beside its size and its grants.
 *
 * @param takenOver usage of the limit that this one replaced, which comes off the size
 */
public record Adjustments(long takenOver) {
  public static final Adjustments NONE = new Adjustments(0);

  /**
   * What a period takes over in all: the old one's own usage, and what that had taken over, except
   * from this same period.
   */
  public static long takenOver(long oldUsage, long oldTakenOver, long usage, long takenOver) {
    return Math.clamp(oldUsage + Math.max(0, oldTakenOver - usage), takenOver, Rules.MAX_AMOUNT);
  }

  public Adjustments takingOver(long amount) {
    return new Adjustments(amount);
  }

  long capFor(long size) {
    return Math.max(0, size - takenOver);
  }

  void write(ByteWriter out) {
    out.varint(takenOver);
  }

  static Adjustments read(ByteReader in) {
    return new Adjustments(in.varint());
  }
}
