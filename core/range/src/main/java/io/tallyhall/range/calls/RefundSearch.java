package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.storage.KeyRecords;

/**
 * Adds any refund to the look-up of a billed key. The answer takes a place in the log, since a
 * later leader may have billed or refunded more.
 */
final class RefundSearch extends KeyAttempt {
  private Answer.Found answer;

  RefundSearch(KeyCalls calls, RangeAttempt attempt, Answer.Found withoutRefund) {
    super(calls, attempt);
    answer = withoutRefund;
  }

  void begin() {
    term.node()
        .records()
        .find(KeyRecord.Refund.positionOf(attempt.position(), answer.decidedAtMs()), this);
  }

  @Override
  public void found(KeyRecords.Stored stored) {
    if (stillOwned()) {
      var refund =
          (KeyRecord.Refund) KeyRecord.read(stored.endedAtMs(), new ByteReader(stored.payload()));
      answer = answer.with(Replies.refunded(refund, limitSet(), false));
      propose(null);
    }
  }

  @Override
  public void absent() {
    if (stillOwned()) {
      propose(null);
    }
  }

  @Override
  public void applied(Outcome outcome) {
    if (stillOwned()) {
      reply(answer);
    }
  }
}
