package io.tallyhall.ledger.subjects;

import io.tallyhall.api.Position;

/** What pending claims will do to subjects' counters, if home grants them. */
public interface Undecided {
  /** Each sum stops at the greatest amount. */
  record Sums(int claims, long taking, long freeing) {
    public static final Sums NONE = new Sums(0, 0, 0);
  }

  Undecided NOTHING = (_, _, _) -> Sums.NONE;

  Sums of(Position row, int limit, long periodEndMs);
}
