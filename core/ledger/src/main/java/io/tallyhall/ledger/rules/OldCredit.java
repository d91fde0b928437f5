package io.tallyhall.ledger.rules;

import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;

/**
 * Credit of cluster format 6, which is in no wallet. A ledger of any format may have some, from an
 * old image or backup, until a wallet takes it in. Without any, the calls on it do nothing.
 */
public interface OldCredit {
  Outcome settle(LedgerState ledger, Account account, CreditCommand command);

  /** For a limit that has no wallet. */
  void grant(LedgerState ledger, Account home, Limit live, Request.Grant grant);

  /** Before a hold's growth or end is judged. False if it cannot be judged yet. */
  boolean callBack(LedgerState ledger, Account account, Needs onHold, Evidence evidence);

  /** Whether new work may miss credit that has left its period since it was claimed. */
  boolean mayMiss(Account home, Claim claim, Verdict verdict, long nowMs);

  /** For a limit that is deleted. Only its periods that are over still roll over. */
  void stopRollover(Account home, Limit deleted, long nowMs);

  /** Makes all of it expire now. */
  void endAll(Account home, long nowMs);
}
