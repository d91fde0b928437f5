package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums over holders that tile a workspace, each read linearizably, though not at one instant.
 *
 * @param earliestMs the least logged time among the holders
 * @param latestMs the greatest
 */
public record Census(long earliestMs, long latestMs, List<Total> totals) {
  /**
   * One budget over the whole workspace.
   *
   * @param repaid how much of the holders' overage home has covered
   * @param awaitsRepayment whether budget that would cover more may still lie outside home
   */
  public record Total(
      Budget budget, long cap, BudgetCounters sum, long repaid, boolean awaitsRepayment) {
    /** Each of its terms only rises, so it never falls, whenever they were read. */
    public long used() {
      return sum.used() + Math.min(repaid, sum.overage());
    }

    public long overage() {
      return work() - used();
    }

    public long work() {
      return sum.used() + sum.overage();
    }

    /** A sum over several instants can count a released hold beside its successor. */
    public long held() {
      return Math.min(sum.held(), cap - used());
    }

    public long remaining() {
      return Math.max(0, cap - work() - held());
    }
  }

  /** The census of a workspace that lies inside one range. */
  public static Census local(Account account, List<Budget> budgets, long timeMs) {
    List<Total> totals = new ArrayList<>();
    for (Budget budget : budgets) {
      Allotment allotment = account.peek(budget);
      totals.add(
          new Total(
              budget, allotment.pool().cap(), allotment.counters(), allotment.repaid(), false));
    }
    return new Census(timeMs, timeMs, totals);
  }

  public @Nullable Total total(Budget budget) {
    for (Total total : totals) {
      if (total.budget().equals(budget)) {
        return total;
      }
    }
    return null;
  }
}
