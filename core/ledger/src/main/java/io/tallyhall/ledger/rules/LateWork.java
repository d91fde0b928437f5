package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * A split workspace's last census of a period comes after its end, or after its limit's deletion.
 * So each holder notes the work of holds that ended later, which was unspent while the period ran.
 * From cluster format 9.
 */
final class LateWork {
  private LateWork() {}

  /** Once the hold's end is counted, and before the hold is removed. */
  static void note(LedgerState ledger, Account account, HoldTerms hold, @Nullable Cost work) {
    if (mayMatter(ledger, account)) {
      for (int limit : hold.limits()) {
        note(ledger, account, hold, limit, account.limitSet().amountOn(limit, work));
      }
    }
  }

  /** The same, for a claim that home has granted. */
  static void note(LedgerState ledger, Account account, PendingClaim pending) {
    Claim claim = pending.claim();
    boolean endsAHold = mayMatter(ledger, account) && claim.use() == Use.END_HOLD;
    for (int i = 0; endsAHold && i < claim.lineCount(); i++) {
      if (account.limitSet().limit(claim.limit(i)).tellsItsBalance()) {
        HoldTerms hold = ledger.holds().terms(pending.position());
        if (hold != null) {
          note(ledger, account, hold, claim.limit(i), claim.asked(account, i));
        }
      }
    }
  }

  private static boolean mayMatter(LedgerState ledger, Account account) {
    return account.isShared() && ledger.usesFormat9();
  }

  private static void note(
      LedgerState ledger, Account account, HoldTerms hold, int limit, long work) {
    Limit own = account.limitSet().limit(limit);
    if (own.tellsItsBalance()) {
      Allotment share = account.touch(limit, hold.decidedAtMs());
      boolean outlastsItsLimit = !own.live() && own.liveUntilMs() < hold.expiresAtMs();
      if (outlastsItsLimit
          || share.period().endMs() < ledger.holds().endOf(hold, ledger.timeMs())) {
        share.noteLateWork(work);
      }
    }
  }
}
