package io.tallyhall.range.calls;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.range.leader.LeaderTerm;

/** How many unsent alerts of subjects and members a workspace may have. No call waits for room. */
record PartyAlertRoom(LeaderTerm term) {
  private static final long LEAST_BYTES = 64 << 10;

  /** What is beyond this is dropped. */
  long keptBytes() {
    if (term.node().alerts().isPrompt()) {
      return Math.max(LEAST_BYTES, term.node().memory().roomForPromptAlerts(term));
    }
    long marginBytes = term.node().memory().marginForAlerts(term);
    return term.node().memory().hasRoomForAlerts(term)
        ? marginBytes
        : Math.min(LEAST_BYTES, marginBytes);
  }

  /** The sweep after a change waits for a prompt receiver, and leaves most of the room to calls. */
  boolean hasRoomForASweep(Account account) {
    return term.ledger().partyAlerts().bytesOf(account.slot())
        <= (term.node().alerts().isPrompt()
            ? Math.min(PartyAlerts.MOST_BYTES, keptBytes()) / 4
            : term.node().memory().marginForAlerts(term));
  }
}
