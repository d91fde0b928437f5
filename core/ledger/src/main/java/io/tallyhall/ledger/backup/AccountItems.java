package io.tallyhall.ledger.backup;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.PastChanges;
import io.tallyhall.ledger.budget.Pool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Cuts a workspace's merged account into the items that a restore loads. */
record AccountItems(String workspace, MergedBudgets budgets) {
  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private static final int ALERTS_PER_ITEM = 200;

  /** Adds the account, and then its periods. */
  void addTo(List<RestoreItem> items, List<PastChange> replayedChanges) {
    List<PastChange> all = new ArrayList<>(budgets.homes().changes());
    all.addAll(replayedChanges);
    List<PastChange> changes =
        all.subList(Math.max(0, all.size() - PastChanges.MOST_KEPT), all.size());
    items.add(
        new RestoreItem.OfAccount(
            Position.home(workspace), workspace, budgets.limitSet(), changes));
    budgets.periods().all().forEach(budget -> add(budget, items));
    addAlertsTo(items);
  }

  private void addAlertsTo(List<RestoreItem> items) {
    Alerts imagedAlerts = budgets.homes().alerts();
    new AlertReplay(budgets)
        .watches().stream()
            .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
            .forEach(
                some ->
                    items.add(new RestoreItem.OfAlerts(workspace, new Alerts(some, List.of()))));
    imagedAlerts.unsent().stream()
        .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
        .forEach(
            some -> items.add(new RestoreItem.OfAlerts(workspace, new Alerts(List.of(), some))));
  }

  private void add(MergedBudget budget, List<RestoreItem> items) {
    Pool pool = budget.pool(budgets.limitOf(budget));
    BudgetCounters counters = budget.counters(pool.cap());
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              workspace, budget.limit, budget.period, pool.withGrants(grants), counters));
    }
    boolean inArrears = !budget.isSoft() && (counters.overage() > 0 || pool.falls());
    if ((inArrears && counters.held() > 0)
        || (pool.credits().isLending() && counters.openHolds() > 0)) {
      items.add(
          new RestoreItem.OfDebt(Position.home(workspace), workspace, budget.limit, budget.period));
    }
  }
}
