package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;

/**
 * Looks at a limit as of the instant at which an event applies, from cluster format 9. A review
 * sees only the present. But an event may hide what was true before it, and after an outage many
 * apply with no review between them. So each is met with a look at the one period that it changes.
 */
record PastLooks(LedgerState ledger) {
  /** Returns the account as it is afterwards. */
  Account atAll(Account account, long atMs) {
    Account home = account;
    if (applyTo(account)) {
      home = ledger.accounts().edit(account);
      for (Limit limit : home.limitSet().live()) {
        look(home, limit, atMs);
      }
    }
    return home;
  }

  /** At the live limit that has that one's name. The account must be ready to be changed. */
  void at(Account home, int namesake, long atMs) {
    if (applyTo(home)) {
      at(home, home.limitSet().limit(namesake).name(), atMs);
    }
  }

  void at(Account home, String name, long atMs) {
    Limit live = applyTo(home) ? home.limitSet().live(name) : null;
    if (live != null) {
      look(home, live, atMs);
    }
  }

  private boolean applyTo(Account account) {
    return account.hasAlerts() && account.isHome() && ledger.usesFormat9();
  }

  private void look(Account home, Limit live, long atMs) {
    if (!live.hasAlerts() || !home.hasPeriod(live.id(), atMs)) {
      return;
    }
    Allotment pool = home.peek(live.id(), atMs);
    AlertWatch watch = home.alerts().watchOf(live.id(), pool);
    boolean walletHasPassed =
        WholeAccount.isClosed(pool)
            || pool.pool().adjustments().paidBy() != null
            || (home.wallets().openFor(live) != null && home.wallets().timeOf(live.id()) > atMs);
    if (watch != null && !walletHasPassed && live.lastSwitchMs() <= atMs) {
      Alerts after = new AlertRules(ledger, home, atMs).lookAtOne(watch, live);
      if (!after.unsent().isEmpty() || !after.watches().contains(watch)) {
        home.setAlerts(home.alerts().plus(after));
        ledger.accounts().measure(home);
      }
    }
  }
}
