package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.storage.KeyRecords;

/**
 * A report or commit of a key that has no record. A caller that hears {@code not_found} records all
 * its work anew, so it must not hear that while the key's late bills are recent.
 */
final class TraceSearch extends KeyAttempt {
  private static final Answer HOLD_FORGOTTEN =
      new Answer.Refused(
          Status.TOO_OLD,
          "this key's hold ended longer ago than keys are remembered; its answered reports are billed, so record only the rest, under another key");

  TraceSearch(KeyCalls calls, RangeAttempt attempt) {
    super(calls, attempt);
  }

  void begin() {
    term.node().records().find(EndedHold.traceOf(attempt.position()), this);
  }

  @Override
  public void found(KeyRecords.Stored stored) {
    if (hasEnded(term, new KeyRecord.Voided(stored.endedAtMs()), account())) {
      absent();
    } else if (stillOwned()) {
      reply(HOLD_FORGOTTEN);
    }
  }

  @Override
  public void absent() {
    if (stillOwned()) {
      propose(null);
    }
  }
}
