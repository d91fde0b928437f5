package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * A waiting change of a split workspace cannot wait for a census, since nothing is decided until it
 * is made. So each holder notes its work as it learns of a raise, and home judges the sum by the
 * old limit, however late it comes. A sole holder does the same, since a late change may follow a
 * credit's expiry with no look in between. From cluster format 8.
 */
final class UncountedRaises {
  private UncountedRaises() {}

  /** Away from home, which alone knows the period of the raise. */
  static void beforeAdopting(Account holder, LimitSet newer) {
    if (!holder.hasAlerts() || newer.version() <= holder.limitSet().version()) {
      return;
    }
    for (Limit before : holder.limitSet().live()) {
      if (hidesThresholds(before, newer.limit(before.id()))) {
        holder.periods(before.id()).all().reversed().stream()
            .filter(share -> share.work() > 0)
            .limit(Periods.READABLE)
            .forEach(share -> holder.touch(before.id(), share.period().startMs()).noteRaise());
      }
    }
  }

  /** At home. Any other change has had its census, and makes the holders' notes stale. */
  static void beforePutting(Account home, Limit put, long nowMs) {
    Limit before = home.limitSet().find(put.name(), put.spec());
    boolean hasWaited = home.changeDueAtMs() <= nowMs;
    if (!(home.isShared() || hasWaited)
        || before == null
        || !hidesThresholds(before, put)
        || !home.hasPeriod(put.id(), nowMs)) {
      return;
    }
    AlertWatch watch = AlertRules.watchOf(home, home.budgetAt(put.id(), nowMs));
    AlertWatch.Uncounted uncounted = null;
    if (hasWaited) {
      Allotment pool = home.touch(put.id(), nowMs);
      pool.noteRaise();
      uncounted =
          new AlertWatch.Uncounted(
              home.roomVersion() + 1, pool.pool().cap(), before.spec().extras().alertAt());
    }
    home.setAlerts(home.alerts().plus(new Alerts(List.of(watch.with(uncounted)), List.of())));
  }

  private static boolean hidesThresholds(Limit before, Limit after) {
    return before.live()
        && before.hasAlerts()
        && (after.size() > before.size()
            || !after.spec().extras().alertAt().containsAll(before.spec().extras().alertAt()));
  }
}
