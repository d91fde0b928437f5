package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.range.leader.LeaderTerm;

/** A workspace's time between two recounts. A {@link Holder} or {@link Home} serves only one. */
record Epoch(LeaderTerm term, Position home, String workspace, long number) {
  /** For one that is made during a recount, and so is over at once. */
  private static final long NONE = -1;

  static Epoch of(LeaderTerm term, Position home, String workspace) {
    Account account = term.ledger().accounts().find(home, workspace);
    long number = account == null ? 0 : account.fence().epoch();
    return new Epoch(term, home, workspace, term.isFenced(home) ? NONE : number);
  }

  boolean lastsFor(Account account) {
    return account.fence().epoch() == number && !term.isFenced(home);
  }

  boolean isOver() {
    Account account = term.ledger().accounts().find(home, workspace);
    return account != null && !lastsFor(account);
  }
}
