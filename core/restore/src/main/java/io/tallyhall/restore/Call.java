package io.tallyhall.restore;

/**
 * Some {@link Work} on its period, as the replay makes it.
 *
 * @param size what it holds until {@code endMs}, as far as there is room
 */
record Call(MergedBudget budget, Work work, long size, long endMs) {
  /**
   * No line says when a hold ended, so each ends as early as it can have, and by {@code lastMs}.
   */
  static Call of(MergedBudget budget, Work work, long lastMs) {
    boolean staysOpen = work.kind() == Work.Kind.OPEN_HOLD;
    return new Call(
        budget,
        work,
        work.size(),
        staysOpen ? work.endsFromMs() : Math.min(work.endsFromMs(), lastMs));
  }

  long amount() {
    return work.amount();
  }

  long fitted() {
    return work.fitted();
  }

  boolean holds() {
    return work.isImagedHold() || work.timeMs() < endMs;
  }

  /** What it must hold for the work that is known to have fitted. */
  long leastSize() {
    return Math.min(size, fitted());
  }

  Call endingAtOnce() {
    return new Call(budget, work, 0, work.timeMs());
  }

  Call holding(long otherSize) {
    return new Call(budget, work, otherSize, endMs);
  }
}
