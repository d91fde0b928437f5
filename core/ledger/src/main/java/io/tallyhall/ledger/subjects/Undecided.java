package io.tallyhall.ledger.subjects;

import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.LimitSet;

/** What pending claims will do to subjects' counters, if home grants them. */
public interface Undecided {
  /**
   * Each sum stops at the greatest amount.
   *
   * @param holding what they would add to its holds, even where those need no room
   */
  record Sums(int claims, long taking, long freeing, long holding) {
    public static final Sums NONE = new Sums(0, 0, 0, 0);

    public Sums plus(Sums other) {
      return new Sums(
          claims + other.claims,
          Math.min(taking + other.taking, Rules.MAX_AMOUNT),
          Math.min(freeing + other.freeing, Rules.MAX_AMOUNT),
          Math.min(holding + other.holding, Rules.MAX_AMOUNT));
    }
  }

  Undecided NOTHING = (_, _, _) -> Sums.NONE;

  Sums of(Position row, int limit, long periodEndMs);

  default boolean hasRefundBefore(Position row, long timeMs) {
    return false;
  }

  /** Adds to each counter the claims on those that go on in it. */
  default Undecided across(LimitSet limitSet) {
    return this;
  }
}
