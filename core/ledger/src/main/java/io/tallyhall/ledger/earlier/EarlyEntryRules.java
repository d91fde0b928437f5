package io.tallyhall.ledger.earlier;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Blame;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.rules.LoneJudge;
import io.tallyhall.ledger.rules.Rulebook;
import io.tallyhall.ledger.state.LedgerState;

/**
 * Entries before version 5. These rules go by the entry's own version, whatever format the ledger
 * has reached.
 */
class EarlyEntryRules extends Rulebook {
  EarlyEntryRules() {
    super(new Format6Credit());
  }

  @Override
  public boolean allowsForOutages(LedgerState ledger) {
    return ledger.entryVersion() >= 5;
  }

  @Override
  public Blame blame(LedgerState ledger) {
    return ledger.entryVersion() >= 4 ? super.blame(ledger) : Blame.FIRST;
  }

  @Override
  public Cost workToJudge(
      LedgerState ledger,
      Account account,
      HoldTerms hold,
      Cost asked,
      Command.Commit.Form form,
      Proof proof) {
    return form == Command.Commit.Form.VERSION_1
        ? fittedAsVersion1(account, hold, asked, new LoneJudge(ledger).forWork(account, proof))
        : asked;
  }

  /** Version 1 cut a commit down to the least room that was known on each meter. */
  private static Cost fittedAsVersion1(Account account, HoldTerms hold, Cost work, Proof proof) {
    Cost fitted = work;
    for (int limit : hold.limits()) {
      Allotment own = account.peek(limit, hold.decidedAtMs());
      long room = Math.clamp(proof.room(account, limit, own), own.free(), Rules.MAX_AMOUNT);
      int meter = account.limitSet().limit(limit).meter();
      fitted = fitted.capped(meter, Math.min(work.on(meter), hold.cost().on(meter) + room));
    }
    return fitted;
  }
}
