package io.tallyhall.ledger.rules;

import io.tallyhall.api.Party;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.state.LedgerState;

/**
 * Charges what calls on keys do for alerts to the entry's allowance, from cluster format 9. A byte
 * of a subject's alert counts as a visit, so that also bounds what one entry adds to the heap.
 */
record AlertWork(LedgerState ledger, Account account) {
  /** A review works out each watched period's row, which is far more than a wallet does for it. */
  private static final int VISITS_PER_WATCH = 32;

  void review() {
    charge(visitsOfAReview());
    AlertRules.review(ledger, account);
  }

  /**
   * One entry may open a period or move budget for each limit, and cannot put that off. But their
   * reviews can be left to the leader's next look or census.
   */
  void reviewAfter(Command.OnAccount command) {
    long visits = ledger.usesFormat9() ? visitsOfAReview() : 0;
    if (visits == 0) {
      AlertRules.review(ledger, account);
    } else if (!ledger.reviewAllowance().isSpentBy(account) || !mayGoUnreviewed(command)) {
      ledger.reviewAllowance().charge(account, visits);
      AlertRules.review(ledger, account);
    } else if (command instanceof Command.Open open
        && account.limitSet().limit(open.limit()).hasAlerts()) {
      Account home = ledger.accounts().edit(account);
      AlertRules.watchUnreviewed(home, home.budgetAt(open.limit(), open.period().middleMs()));
      ledger.accounts().measure(home);
    }
  }

  private boolean mayGoUnreviewed(Command.OnAccount command) {
    return command instanceof Command.Open
        || (command instanceof Command.OfEscrow && account.isShared());
  }

  private long visitsOfAReview() {
    return account.isHome() && account.hasAlerts()
        ? account.wallets().weight() + (long) VISITS_PER_WATCH * account.alerts().watches().size()
        : 0;
  }

  void charge(long visits) {
    if (visits > 0 && ledger.usesFormat9()) {
      ledger.callAllowance().charge(account, visits);
    }
  }

  /** If not, no call waits. */
  boolean isSpent() {
    return ledger.usesFormat9() && ledger.callAllowance().isSpentByItOrAll(account);
  }

  /** Whether the allowance is spent, and the call would need more of it if it were granted. */
  boolean awaitsTheNextEntry(Needs call, Party party) {
    return isSpent()
        && (needsAReview(call)
            || new PartyBudgets(ledger, account, party).alertBytesAhead(call) > 0);
  }

  private boolean needsAReview(Needs call) {
    for (int line = 0; account.hasAlerts() && line < call.lineCount(); line++) {
      Allotment share = call.share(account, line);
      long work = call.use().holds() ? 0 : call.asked(account, line);
      int ending = call.use() == Use.END_HOLD ? 1 : 0;
      if (share != null
          && AlertRules.needsAReview(ledger, account, call.limit(line), share, work, ending)) {
        return true;
      }
    }
    return false;
  }
}
