package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Completes the account of a replay, and cuts it into the items that a restore loads.
 *
 * @param wholeAfterMs see {@link MergedWindow#merged}
 */
record AccountItems(Account account, MergedBudgets budgets, long wholeAfterMs, long lastLoggedMs) {
  void addTo(List<RestoreItem> items, List<PastChange> replayedChanges) {
    for (MergedBudget budget : budgets.periods().all()) {
      if (account.kind(budget.limit).windowMs() > 0) {
        account.open(budget.limit, budget.period, budgets.startMs());
        WholeAccount.setWindow(
            account,
            budget.limit,
            budget.period.middleMs(),
            budget.window.merged(wholeAfterMs, lastLoggedMs));
      }
    }
    LimitSet defined = budgets.limitSet();
    long version = Math.max(defined.version(), account.roomVersion() + 1);
    account.adopt(account.limitSet().with(defined.limits(), defined.settings(), version));
    if (budgets.formats().at(Answer.NEVER) >= 7 && !account.order().isAnnounced()) {
      // Otherwise alerts could be raised for the time after a logged change that waits.
      account.order().announce();
    }
    account.remember(budgets.homes().changes());
    account.remember(replayedChanges);
    Alerts alerts = account.alerts();
    account.setAlerts(new Alerts(dueAtOnce(alerts.watches()), alerts.unsent()));
    items.addAll(RestoreItem.OfAccountPiece.cut(account));
  }

  /**
   * One due watch brings a look at all. An ended period that only waits for its holds stays as it
   * is, or it would seem to have just ended, and those after it would be told again.
   */
  private static List<AlertWatch> dueAtOnce(List<AlertWatch> watches) {
    boolean anyIsAhead = watches.stream().anyMatch(it -> it.lookAtMs() != Answer.NEVER);
    return watches.stream()
        .map(it -> anyIsAhead && it.lookAtMs() == Answer.NEVER ? it : it.lookingAt(0))
        .toList();
  }
}
