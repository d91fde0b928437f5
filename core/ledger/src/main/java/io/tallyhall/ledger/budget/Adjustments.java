package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What a period's limit is made of, beside its size and its grants.
 *
 * @param takenOver usage of the limit that this one replaced, which comes off the size. Once the
 *     period is over, so does what has rolled over.
 * @param refunded the room that refunds have given back
 */
public record Adjustments(long takenOver, long refunded, Credits credits) {
  public static final Adjustments NONE = new Adjustments(0, 0, Credits.NONE);

  public Adjustments takingOver(long amount) {
    return new Adjustments(amount, refunded, credits);
  }

  public Adjustments with(Credits others) {
    return new Adjustments(takenOver, refunded, others);
  }

  public Adjustments refunding(long room) {
    return new Adjustments(takenOver, Math.min(refunded + room, Rules.MAX_AMOUNT), credits);
  }

  /**
   * What a period takes over in all: the old one's own usage, and what that had taken over, except
   * from this same period.
   */
  public static long takenOver(long oldUsage, long oldTakenOver, long usage, long takenOver) {
    return Math.clamp(oldUsage + Math.max(0, oldTakenOver - usage), takenOver, Rules.MAX_AMOUNT);
  }

  long capFor(long size) {
    return Math.min(
        Math.max(0, size - takenOver) + refunded + credits.spent() + credits.shares(),
        Rules.MAX_AMOUNT);
  }

  void write(ByteWriter out) {
    credits.write(out.varint(takenOver).varint(refunded));
  }

  static Adjustments read(ByteReader in) {
    return new Adjustments(in.varint(), in.varint(), Credits.read(in));
  }
}
