package io.tallyhall.ledger.subjects;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Window;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Join;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/** What one subject or member has taken of one limit in the period that ends at {@code endMs}. */
final class Counter {
  private static final long MINUTE_MS = 60_000;

  // The flags below the limit's id.
  private static final int HAS_HOLDS = 1;
  private static final int HAS_OVERAGE = 2;
  private static final int ENDS_OFF_THE_MINUTE = 4;
  private static final int HAS_REFUNDS = 8;
  private static final int HAS_WINDOW = 16;
  private static final int FLAG_BITS = 5;

  /** Above the limit's id. */
  private static final int HAS_TOLD = 1 << 19;

  final int limit;
  final long endMs;
  long used;
  long held;
  long holds;
  long overage;

  /** The limit's version when this was last visited. Both are stored only beside overage. */
  long visitedIn;

  boolean wasOverridden;
  Window window = Window.EMPTY;
  Refunded refunded = Refunded.NONE;

  /** Null until it is met under a limit with alerts, in cluster format 9. */
  @Nullable Told told;

  Counter(int limit, long endMs) {
    this.limit = limit;
    this.endMs = endMs;
  }

  boolean isEmpty() {
    return (used | holds | overage | refunded.amount()) == 0 && window.older() == null;
  }

  boolean isOf(Join.Side side) {
    return side.counters().contains(new CounterKey(limit, endMs));
  }

  /** Adds the counter of a limit that this one's has replaced. */
  void absorb(Counter old) {
    used += old.used;
    held += old.held;
    holds += old.holds;
    overage = Math.min(overage + old.overage, Rules.MAX_AMOUNT);
    refunded = refunded.plus(old.refunded);
    told = Told.ofBoth(told, old.told);
    // Its overage has missed the sizes that the new limit has had since.
    visitedIn = old.overage > 0 ? Math.min(visitedIn, old.visitedIn) : visitedIn;
  }

  /** Turns overage into usage, as far as that room goes. */
  void repay(long room) {
    long paid = Math.clamp(room, 0, overage);
    used += paid;
    overage -= paid;
  }

  void write(ByteWriter out) {
    long end = endMs == Answer.NEVER ? 0 : endMs;
    boolean onTheMinute = end % MINUTE_MS == 0;
    int flags =
        (holds == 0 ? 0 : HAS_HOLDS)
            | (overage == 0 ? 0 : HAS_OVERAGE)
            | (refunded.amount() == 0 ? 0 : HAS_REFUNDS)
            | (window.older() == null ? 0 : HAS_WINDOW)
            | (told == null ? 0 : HAS_TOLD)
            | (onTheMinute ? 0 : ENDS_OFF_THE_MINUTE);
    out.varint(limit << FLAG_BITS | flags).varint(onTheMinute ? end / MINUTE_MS : end).varint(used);
    if (holds != 0) {
      out.varint(holds).varint(held);
    }
    if (overage != 0) {
      out.varint(overage).varint(visitedIn << 1 | (wasOverridden ? 1 : 0));
    }
    if (window.older() != null) {
      window.write(out);
    }
    if (refunded.amount() != 0) {
      refunded.write(out);
    }
    if (told != null) {
      told.write(out);
    }
  }

  static Counter read(ByteReader in) {
    int head = in.upTo(HAS_TOLD | LimitSet.MAX_LIMITS_EVER << FLAG_BITS);
    long end = in.varint() * ((head & ENDS_OFF_THE_MINUTE) == 0 ? MINUTE_MS : 1);
    Counter counter = new Counter((head & ~HAS_TOLD) >> FLAG_BITS, end == 0 ? Answer.NEVER : end);
    counter.used = in.varint();
    if ((head & HAS_HOLDS) != 0) {
      counter.holds = in.varint();
      counter.held = in.varint();
    }
    if ((head & HAS_OVERAGE) != 0) {
      counter.overage = in.varint();
      long visit = in.varint();
      counter.visitedIn = visit >>> 1;
      counter.wasOverridden = (visit & 1) != 0;
    }
    counter.window = (head & HAS_WINDOW) == 0 ? Window.EMPTY : Window.read(in);
    counter.refunded = (head & HAS_REFUNDS) == 0 ? Refunded.NONE : Refunded.read(in);
    counter.told = (head & HAS_TOLD) == 0 ? null : Told.read(in);
    return counter;
  }
}
