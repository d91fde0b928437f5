package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.state.Holds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums over holders that tile a workspace, each read linearizably, though not at one instant.
 *
 * @param earliestMs the least logged time among the holders
 * @param latestMs the greatest
 * @param holdsEndedThroughMs no hold that it counts ends by then
 */
public record Census(long earliestMs, long latestMs, long holdsEndedThroughMs, List<Total> totals) {
  /**
   * One budget over the whole workspace.
   *
   * @param awaitsRepayment whether budget that would cover more may still lie outside home
   */
  public record Total(
      Budget budget, Standing standing, BudgetCounters sum, boolean awaitsRepayment) {
    static Total of(Account home, Budget budget, BudgetCounters sum, boolean awaitsRepayment) {
      Standing standing = UsageRows.standing(home, budget, sum);
      return new Total(budget, standing, sum, awaitsRepayment);
    }
  }

  /** The census of a workspace that lies inside one range. */
  public static Census local(Account account, List<Budget> budgets, long timeMs) {
    List<Total> totals = new ArrayList<>();
    for (Budget budget : budgets) {
      totals.add(Total.of(account, budget, account.peek(budget).counters(), false));
    }
    return new Census(timeMs, timeMs, timeMs - Holds.GRACE_MS, totals);
  }

  /** Whether those counters can no longer change. */
  public boolean closes(Account home, Total total) {
    return earliestMs >= home.peek(total.budget()).period().endMs() && total.sum().openHolds() == 0;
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
