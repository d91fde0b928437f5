package io.tallyhall.ledger.backup;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One way to fill in what no log says. The first is the likeliest, and the others are extremes.
 *
 * @param each by identity, the holds that have a guess of their own
 */
record Guess(Changes changes, Holds holds, boolean isUpgraded, Map<Work, OfHold> each) {
  /** For a backup of an older format, whose cluster may have been upgraded just after it. */
  static final Guess UPGRADED = new Guess(Changes.AS_LOGGED, Holds.BRIEF, true, Map.of());

  /**
   * For holds that are in no log, and that only a reading shows. Other guesses end them at once.
   */
  static final Guess UNLOGGED_LAST = new Guess(Changes.AS_LOGGED, Holds.LONG_IF_UNLOGGED);

  static final List<Guess> ALL =
      List.of(
          new Guess(Changes.AS_LOGGED, Holds.BRIEF),
          new Guess(Changes.EARLY, Holds.BRIEF),
          new Guess(Changes.LATE, Holds.BRIEF),
          new Guess(Changes.AS_LOGGED, Holds.LONG),
          new Guess(Changes.AS_LOGGED, Holds.BRIEF_AND_SMALL),
          new Guess(Changes.EARLY, Holds.LONG_AND_SMALL),
          new Guess(Changes.LATE, Holds.LONG_AND_LARGE));

  private Guess(Changes changes, Holds holds) {
    this(changes, holds, false, Map.of());
  }

  @Nullable OfHold of(Work work) {
    return each.isEmpty() ? null : each.get(work);
  }

  /**
   * @param size what it held, unless the backup or its line says
   */
  record OfHold(long endMs, long size) {}

  /** When each change was made, within the times that its line allows. */
  enum Changes {
    AS_LOGGED,
    EARLY,
    LATE
  }

  /** How long each hold lasted, and what it held if neither the backup nor a line says. */
  enum Holds {
    BRIEF,
    LONG,
    BRIEF_AND_SMALL,
    LONG_AND_SMALL,
    LONG_AND_LARGE,
    LONG_IF_UNLOGGED;

    boolean areBrief() {
      return this == BRIEF || this == LONG_IF_UNLOGGED || this == BRIEF_AND_SMALL;
    }

    boolean areSmall() {
      return this == BRIEF_AND_SMALL || this == LONG_AND_SMALL;
    }
  }
}
