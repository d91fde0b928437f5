package io.tallyhall.ledger.backup;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.limits.Period;

/** One limit's totals for one period, over all holders. */
final class MergedBudget {
  final int limit;
  final Period period;

  /** Whether the true usage may be more than the images have. */
  boolean unsure;

  private long used;
  private long overage;
  private long held;
  private long holds;

  /** All the work that the callers logged for this period, billed before or not. */
  private long logged;

  MergedBudget(int limit, Period period) {
    this.limit = limit;
    this.period = period;
  }

  void add(BudgetCounters holder) {
    used += holder.used();
    overage = sum(overage, holder.overage());
  }

  boolean hasRoomForHold(long amount, long cap) {
    return amount == 0 || used + held + amount <= cap;
  }

  void hold(long amount) {
    held += amount;
    holds++;
  }

  /** Owes the amount until {@link #counters} pays it, and returns how much of it fits. */
  long bill(long amount, long cap) {
    long fits = Math.clamp(cap - used - held - overage, 0, amount);
    overage = sum(overage, amount);
    return fits;
  }

  void noteLogged(long amount) {
    logged = sum(logged, amount);
  }

  /**
   * The images and the log each count no work twice, so neither does the greater of them. It is
   * exact if the log has the whole period.
   */
  BudgetCounters counters(long cap) {
    long owed = unsure ? Math.max(overage, logged - used) : overage;
    long free = Math.max(0, cap - used - held);
    long paid = Math.min(free, owed);
    return new BudgetCounters(free - paid, used + paid, held, holds, owed - paid);
  }

  private static long sum(long one, long other) {
    return Math.min(Rules.MAX_AMOUNT, one + other);
  }
}
