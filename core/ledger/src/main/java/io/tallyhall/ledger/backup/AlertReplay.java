package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.AlertRules;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Brings a workspace's alert watches up to the end of the logs. The new cluster then raises each
 * alert since the backup again, under the id that the old one gave it.
 */
record AlertReplay(MergedBudgets budgets) {
  /** One for each period that had alerts, and had not been told as final in the backup. */
  Collection<AlertWatch> watches() {
    Map<Budget, AlertWatch> watches = new LinkedHashMap<>();
    budgets.homes().alerts().watches().forEach(it -> watches.put(it.budget(), it.lookingAt(0)));
    for (MergedBudget each : budgets.periods().all()) {
      Limit atItsEnd = limitAt(each.period.endMs() - 1, each);
      Budget budget = new Budget(each.limit, each.period.startMs());
      boolean hasARow = atItsEnd.live() || each.work() > 0 || !each.roomGivenBack.isEmpty();
      if (each.period.endMs() > budgets.homes().timeMs()
          && ((hasARow && atItsEnd.hasAlerts()) || watches.containsKey(budget))) {
        AlertWatch watch = rearmed(watches.getOrDefault(budget, AlertWatch.of(budget, 0, 0)), each);
        boolean hasAnotherList =
            !watch.percentagesOf(atItsEnd).equals(watch.percentagesOf(limitAt(Answer.NEVER, each)));
        watches.put(budget, hasAnotherList ? watch.keepingTheListOf(atItsEnd) : watch);
      }
    }
    return watches.values();
  }

  /** As the last rise of the cap that armed a threshold again left it, since ids count those. */
  private AlertWatch rearmed(AlertWatch imaged, MergedBudget budget) {
    NavigableSet<Long> times = new TreeSet<>(budgets.limitOf(budget).timesOfChanges());
    times.addAll(budget.creditSince.keySet());
    long fromMs = Math.max(budgets.homes().timeMs(), budget.period.startMs());
    AlertWatch told = imaged.withCap(capAt(fromMs, budget), budgets.limitSet().version());
    AlertWatch armed = told;
    for (long timeMs : times.subSet(fromMs, false, budget.period.endMs(), false)) {
      if (limitAt(timeMs, budget).live()) {
        long work = budget.workBegunBy(timeMs - 1);
        told = AlertRules.toldAt(work, told, limitAt(timeMs - 1, budget));
        told = told.withCap(capAt(timeMs, budget), budgets.limitSet().version());
        told = AlertRules.toldAt(work, told, limitAt(timeMs, budget));
        armed = told.rearmings() > armed.rearmings() ? told : armed;
      }
    }
    return armed.withCap(told.cap(), budgets.limitSet().version());
  }

  private long capAt(long timeMs, MergedBudget budget) {
    NavigableMap<Long, Long> credit = budget.creditSince;
    long later =
        credit.lastEntry().getValue() - requireNonNull(credit.floorEntry(timeMs)).getValue();
    return Math.max(0, budgets.limitOf(budget).capAt(timeMs) - later);
  }

  /** The last version, for an instant before it was put. */
  private Limit limitAt(long timeMs, MergedBudget budget) {
    LimitSet then = budgets.history().setAt(timeMs);
    return (budget.limit < then.limits().size() ? then : budgets.limitSet()).limit(budget.limit);
  }
}
