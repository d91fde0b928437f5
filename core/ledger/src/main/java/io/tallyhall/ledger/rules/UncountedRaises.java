package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Uncensused.ArmedBalance;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;

/**
 * A waiting change of a split workspace cannot wait for a census, since nothing is decided until it
 * is made. So each holder notes its work as it learns of a raise, and home judges the sum by the
 * old limit, however late it comes. From cluster format 8, in which a sole holder did the same.
 * {@link PastLooks} now serve wherever home knows the usage.
 */
final class UncountedRaises {
  private UncountedRaises() {}

  /** Away from home, which alone knows the period of the raise. */
  static void beforeAdopting(LedgerState ledger, Account holder, LimitSet newer) {
    if (!holder.hasAlerts() || newer.version() <= holder.limitSet().version()) {
      return;
    }
    for (Limit before : holder.limitSet().live()) {
      if (hidesAlerts(ledger, holder, before, newer.limit(before.id()))) {
        holder.periods(before.id()).all().reversed().stream()
            .filter(share -> share.work() > 0)
            .limit(Periods.READABLE)
            .forEach(share -> holder.touch(before.id(), share.period().startMs()).noteRaise());
      }
    }
  }

  /** At home. Any other change has had its census, and makes the holders' notes stale. */
  static void beforePutting(LedgerState ledger, Account home, Limit put) {
    long nowMs = ledger.timeMs();
    Limit before = home.limitSet().find(put.name(), put.spec());
    boolean hasWaited = home.changeDueAtMs() <= nowMs;
    if (!(home.isShared() || hasWaited)
        || before == null
        || !hidesAlerts(ledger, home, before, put)
        || !home.hasPeriod(put.id(), nowMs)) {
      return;
    }
    AlertWatch watch = AlertRules.watchOf(home, home.budgetAt(put.id(), nowMs));
    AlertWatch.Uncounted uncounted = null;
    ArmedBalance balance = null;
    if (hasWaited
        && !(ledger.usesFormat9() && home.wallets().knowsUsage(home.peek(put.id(), nowMs)))) {
      balance = watch.history().uncensused().balance();
      Allotment pool = home.touch(put.id(), nowMs);
      pool.noteRaise();
      uncounted =
          new AlertWatch.Uncounted(
              home.roomVersion() + 1, pool.pool().cap(), before.spec().extras().alertAt());
    }
    home.setAlerts(
        home.alerts()
            .plus(
                new Alerts(
                    List.of(
                        watch
                            .with(uncounted)
                            .with(watch.history().uncensused().withBeforeChange(balance))),
                    List.of())));
  }

  private static boolean hidesAlerts(
      LedgerState ledger, Account account, Limit before, Limit after) {
    long below = before.live() ? before.spec().extras().lowBalance() : 0;
    return hidesThresholds(before, after)
        || (ledger.usesFormat9()
            && account.limitSet().settings().scheduled() != null
            && below > 0
            && (after.size() != before.size() || after.spec().extras().lowBalance() < below));
  }

  private static boolean hidesThresholds(Limit before, Limit after) {
    return before.live()
        && before.hasAlerts()
        && (after.size() > before.size()
            || !after.spec().extras().alertAt().containsAll(before.spec().extras().alertAt()));
  }
}
