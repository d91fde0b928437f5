package io.tallyhall.ledger.backup;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.limits.Period;

/** One limit's totals for one period, over all holders. */
final class MergedBudget {
  final int limit;
  final Period period;

  /** Whether the true usage may be more than the images have. */
  boolean unsure;

  /** Whether a line of work was added. */
  private boolean billed;

  private long used;
  private long overage;
  private long held;
  private long holds;

  /** What home has repaid of the overage of holders that are still to be added. */
  private long repaid;

  /** All the work that the callers logged for this period, billed before or not. */
  private long logged;

  MergedBudget(int limit, Period period) {
    this.limit = limit;
    this.period = period;
  }

  /** Overage that home has repaid has been read as used, so it must stay so. */
  void add(Allotment holder) {
    repaid += holder.repaid();
    overage = sum(overage, holder.counters().overage());
    long moved = Math.min(repaid, overage);
    used += holder.counters().used() + moved;
    overage -= moved;
    repaid -= moved;
  }

  boolean hasRoomForHold(long amount, long cap) {
    return amount == 0 || used + held + amount <= cap;
  }

  void hold(long amount) {
    held += amount;
    holds++;
  }

  void release(long amount) {
    held -= amount;
    holds--;
  }

  /** All that is known to have been done, whether or not it fitted. */
  long work() {
    return Math.max(sum(used, overage), logged);
  }

  /** The overage that stays once the holds are released; 0 unless the log has added to it. */
  long excessOver(long cap) {
    long work = unsure ? work() : sum(used, overage);
    return billed || unsure ? Math.max(0, work - Math.max(cap, used)) : 0;
  }

  long used() {
    return used;
  }

  long held() {
    return held;
  }

  /** Returns how much fits. All is overage until {@link #counters} pays for it. */
  long bill(long amount, long cap) {
    long fits = Math.clamp(cap - used - held - overage, 0, amount);
    overage = sum(overage, amount);
    billed = true;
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
    long room = Math.max(0, cap - used - held);
    // Nothing may be free beside overage, or a split during the restore would hand it out.
    long paid = Math.min(room, owed);
    return new BudgetCounters(room - paid, used + paid, held, holds, owed - paid);
  }

  private static long sum(long one, long other) {
    return Math.min(Rules.MAX_AMOUNT, one + other);
  }
}
