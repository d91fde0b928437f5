package io.tallyhall.ledger.backup;

/**
 * Some {@link Work}, or a part of it, as one trial makes it.
 *
 * @param fitted the part of the {@code amount} that is known to be no overage
 * @param size what it holds until just before {@code end}, as far as there is room
 */
record Call(MergedBudget budget, Work work, long amount, long fitted, long size, Turn end) {
  Turn start() {
    return Turn.ofWork(work.timeMs());
  }

  boolean holds() {
    return work.isImagedHold() || start().isBefore(end);
  }

  /** What it must hold for the work that is known to have fitted. */
  long leastSize() {
    return Math.min(size, fitted);
  }

  long spare() {
    return size - amount;
  }

  Call endingAtOnce() {
    return new Call(budget, work, amount, fitted, 0, start());
  }

  Call holding(long otherSize) {
    return new Call(budget, work, amount, fitted, otherSize, end);
  }
}
