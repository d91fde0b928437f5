package io.tallyhall.ledger.backup;

import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.PastChanges;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Cuts an unsplit account into the items that a restore loads.
 *
 * @param budgets has its limits' definitions and its windows
 */
record AccountItems(Account account, MergedBudgets budgets) {
  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private static final int ALERTS_PER_ITEM = 200;

  /** Adds the account, and then its periods. */
  void addTo(List<RestoreItem> items, List<PastChange> replayedChanges) {
    List<PastChange> all = new ArrayList<>(budgets.homes().changes());
    all.addAll(replayedChanges);
    List<PastChange> changes =
        all.subList(Math.max(0, all.size() - PastChanges.MOST_KEPT), all.size());
    LimitSet defined = budgets.limitSet();
    LimitSet limits =
        account.limitSet().with(defined.limits(), defined.settings(), defined.version());
    items.add(new RestoreItem.OfAccount(account.first(), account.name(), limits, changes));
    for (Limit limit : limits.limits()) {
      account.periods(limit.id()).all().forEach(each -> add(limit.id(), each, items));
    }
    addAlertsTo(items);
  }

  private void addAlertsTo(List<RestoreItem> items) {
    account.alerts().watches().stream()
        .map(watch -> watch.lookingAt(0))
        .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
        .forEach(
            some ->
                items.add(new RestoreItem.OfAlerts(account.name(), new Alerts(some, List.of()))));
    account.alerts().unsent().stream()
        .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
        .forEach(
            some ->
                items.add(new RestoreItem.OfAlerts(account.name(), new Alerts(List.of(), some))));
  }

  private void add(int limit, Allotment own, List<RestoreItem> items) {
    MergedBudget merged = budgets.periods().find(limit, own.period().middleMs());
    Pool pool = merged == null ? own.pool() : own.pool().with(merged.window.merged());
    BudgetCounters counted = own.counters();
    var counters =
        new BudgetCounters(
            counted.free(),
            counted.used() + own.repaid(),
            counted.held(),
            counted.openHolds(),
            counted.overage() - own.repaid(),
            counted.refunded());
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              account.name(), limit, own.period(), pool.withGrants(grants), counters));
    }
    if (own.mustStayGathered() && counters.openHolds() > 0) {
      items.add(new RestoreItem.OfDebt(account.first(), account.name(), limit, own.period()));
    }
  }
}
