package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.KeyState;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.rules.PartyBudgets;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import org.jspecify.annotations.Nullable;

/**
 * A commit, report, release or look-up on a hold that has expired or was committed. A report bills
 * what exceeds the key's work so far, and a release closes a key that has billed nothing. An answer
 * that bills nothing takes a place in the log all the same, since a later leader may have billed
 * more.
 */
final class EndedHoldAttempt extends KeyAttempt {
  private static final Answer ADDITIONS_LOST =
      new Answer.Refused(
          Status.TOO_OLD,
          "this key's last bill is older than keys are remembered, or than a restore that lost keys, so this work may have been billed");

  private final long endedAtMs;
  private EndedHold ended;

  /** Null unless it waits only for its place in the log. */
  private @Nullable Answer unchanged;

  EndedHoldAttempt(
      KeyCalls calls,
      RangeAttempt attempt,
      KeyRecord.HoldEnd end,
      @Nullable Details details,
      long endedAtMs) {
    super(calls, attempt);
    this.details = details;
    this.endedAtMs = endedAtMs;
    ended = new EndedHold(end, null);
  }

  void begin() {
    new AdditionSearch(term.node().records(), attempt.position(), ended.end(), this::searched)
        .goOn();
  }

  private void searched(@Nullable EndedHold found) {
    if (found == null) {
      unavailable();
      return;
    }
    ended = found;
    if (lastStoredMs() <= term.node().records().forgottenThroughMs(term.node().millis())) {
      // A later addition may have expired with another file, so the key counts as forgotten.
      withTheTime(new KeyAttempt(calls, attempt)::absent);
    } else if (reports() || closesTheKey()) {
      withTheTime(this::decide);
    } else {
      decide();
    }
  }

  private boolean reports() {
    return request.op() == Op.REPORT || (request.op() == Op.COMMIT && ended.hasReport());
  }

  /** Or else a report that is on its way would be billed after the release was answered. */
  private boolean closesTheKey() {
    return request.op() == Op.RELEASE
        && ended.end().state() == HoldState.EXPIRED
        && ended.billed().isZero()
        && !ended.isReleased()
        && term.node().usesFormat7();
  }

  private void decide() {
    if (!stillOwned()) {
      return;
    } else if (closesTheKey()) {
      close();
      return;
    }
    Cost totals =
        reports() && !ended.isReleased()
            ? KeyCalls.askedOf(request, ended.size(), limitSet())
            : null;
    if (totals != null && !(ended.hasReport() && ended.billed().covers(totals))) {
      add(totals.beyond(ended.billed()).withoutZeros());
      return;
    }
    Answer answer = Replies.withDetails(Replies.toEnded(request, ended, limitSet(), true), details);
    if (!reports() && answer instanceof Answer.Committed) {
      // The replay of a plain commit, which any leader may give.
      reply(answer);
    } else if (answer instanceof Answer.Found found) {
      new RefundSearch(calls, attempt, found).begin();
    } else {
      replyInLogOrder(answer);
    }
  }

  private void close() {
    if (mayHaveLostRecordsSince(lastStoredMs())) {
      replyInLogOrder(ADDITIONS_LOST);
    } else {
      propose(
          new Command.RecordWork(
              attempt.position(),
              requireNonNull(account()).rank(),
              ended.billed().withoutZeros(),
              Proof.NONE,
              ended.nextLink(true).asRelease(),
              details));
    }
  }

  private void add(Cost excess) {
    String uncapped =
        excess.isZero()
            ? null
            : PartyBudgets.uncountedMeter(limitSet(), Details.partyOf(details), excess);
    if (mayHaveLostRecordsSince(lastStoredMs())) {
      replyInLogOrder(ADDITIONS_LOST);
    } else if (uncapped != null && awaitsAChange()) {
      refuse(CHANGE_IS_DUE);
    } else if (uncapped != null) {
      replyInLogOrder(Replies.noLimit(uncapped));
    } else if (!term.time().isKnown()) {
      refuse(RangeRefusals.NO_TIME);
    } else {
      calls.refreshFacts();
      bill(excess, calls.factsOf(attempt.position(), request));
    }
  }

  private long lastStoredMs() {
    return Math.max(endedAtMs, ended.last() == null ? 0 : ended.last().decidedAtMs());
  }

  private void bill(Cost excess, WorkspaceFacts known) {
    Account account = requireNonNull(known.account);
    var work =
        new Command.RecordWork(
            attempt.position(),
            account.rank(),
            excess,
            known.proof,
            ended.nextLink(term.node().usesFormat7()),
            details);
    String refusal = KeyCalls.refusalToSpend(known, account, excess);
    if (refusal != null) {
      refuse(refusal);
    } else if (work.onlyNotesAReport()) {
      propose(work);
    } else {
      spend(account, work);
    }
  }

  private void replyInLogOrder(Answer answer) {
    unchanged = answer;
    propose(null);
  }

  @Override
  void reached(KeyState state) {
    KeyRecord.Addition added = (KeyRecord.Addition) state;
    EndedHold now = new EndedHold(ended.end(), added);
    reply(Replies.toEnded(request, now, limitSet(), added.asked().isZero()));
  }

  @Override
  public void applied(Outcome outcome) {
    if (outcome == Outcome.Plain.NO_LIMIT || outcome == Outcome.Plain.NEEDS_A_PARTY) {
      startOver();
    } else if (unchanged == null) {
      super.applied(outcome);
    } else if (stillOwned()) {
      reply(unchanged);
    }
  }
}
