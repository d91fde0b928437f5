package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.rules.PartyBudgets;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.range.leader.LeaderTerm;
import org.jspecify.annotations.Nullable;

/**
 * How many unsent alerts of subjects and members a workspace may have in a range. A receiver that
 * is prompt loses none, since the new keys that would raise more wait for it. Any other loses them.
 */
record PartyAlertRoom(LeaderTerm term) {
  static final long LEAST_BYTES = 64 << 10;

  private static final Answer BEHIND =
      new Answer.Retry(
          Status.BUSY,
          Answer.Retry.nothingCharged(
              "busy: this would raise an alert, and the workspace's earlier ones are still being sent"),
          100,
          null);

  /** What is beyond this is dropped. */
  long keptBytes() {
    long marginBytes = term.node().memory().marginForAlerts(term);
    if (term.node().alerts().isPrompt()) {
      return Math.max(LEAST_BYTES, 2 * marginBytes);
    }
    return term.node().memory().hasRoomForAlerts(term)
        ? marginBytes
        : Math.min(LEAST_BYTES, marginBytes);
  }

  /** The sweep after a change waits for a prompt receiver, and leaves half the room to calls. */
  boolean hasRoomForASweep(Account account) {
    return term.ledger().partyAlerts().bytesOf(account.slot()) <= bytesBeforeCallsWait() / 2;
  }

  /** Null if a new key of that party may go on, and otherwise the refusal. */
  @Nullable Answer admit(Account account, Party party, Cost cost) {
    long unsentBytes = term.ledger().partyAlerts().bytesOf(account.slot());
    if (unsentBytes == 0 || unsentBytes <= bytesBeforeCallsWait()) {
      return null;
    }
    var budgets = new PartyBudgets(term.ledger(), account, party);
    for (int limit : account.limitSet().limitsOn(cost)) {
      long work = account.limitSet().amountOn(limit, cost);
      if (budgets.alertBytesAhead(limit, term.time().nowMs(), work) > 0) {
        return BEHIND;
      }
    }
    return null;
  }

  /**
   * With a prompt receiver, that leaves room for the calls in the log and for commits. With
   * another, it is passed only until the excess has been dropped.
   */
  private long bytesBeforeCallsWait() {
    long marginBytes = term.node().memory().marginForAlerts(term);
    return term.node().alerts().isPrompt()
        ? Math.min(PartyAlerts.MOST_BYTES / 2, marginBytes)
        : 2 * marginBytes;
  }
}
