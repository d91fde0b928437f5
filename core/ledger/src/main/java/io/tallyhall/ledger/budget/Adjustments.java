package io.tallyhall.ledger.budget;

import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a period's limit is made of, beside its size and its grants.
 *
 * @param takenOver usage of the limit that this one replaced, which comes off the size. Once the
 *     period is over, so does what has rolled over.
 * @param refunded the room that refunds have given back
 * @param paidBy as its wallet left it, once the period is final; from cluster format 8
 */
public record Adjustments(long takenOver, long refunded, Credits credits, @Nullable PaidBy paidBy) {
  public static final Adjustments NONE = new Adjustments(0, 0, Credits.NONE, null);

  /** Set in a stored {@code takenOver}, so that all others keep their bytes. */
  private static final long PAYERS_FOLLOW = 1L << 62;

  public Adjustments takingOver(long amount) {
    return new Adjustments(amount, refunded, credits, paidBy);
  }

  public Adjustments with(Credits others) {
    return new Adjustments(takenOver, refunded, others, paidBy);
  }

  public Adjustments refunding(long room) {
    return new Adjustments(takenOver, Math.min(refunded + room, Rules.MAX_AMOUNT), credits, paidBy);
  }

  Adjustments withPayers(@Nullable PaidBy payers) {
    return new Adjustments(takenOver, refunded, credits, payers);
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
    credits.write(out.varint(takenOver | (paidBy == null ? 0 : PAYERS_FOLLOW)).varint(refunded));
    if (paidBy != null) {
      paidBy.write(out);
    }
  }

  static Adjustments read(ByteReader in) {
    long head = in.varint();
    return new Adjustments(
        head & ~PAYERS_FOLLOW,
        in.varint(),
        Credits.read(in),
        (head & PAYERS_FOLLOW) == 0 ? null : PaidBy.read(in));
  }
}
