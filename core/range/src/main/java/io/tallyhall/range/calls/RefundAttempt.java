package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.KeyState;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.rules.PartyRefunds;
import io.tallyhall.ledger.rules.Refunds;
import io.tallyhall.ledger.state.RestoreState;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.leader.PeriodOpener;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import io.tallyhall.storage.KeyRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A refund of a key that has a record. It reads all that the key has billed, and then looks for an
 * earlier refund. Its answer waits until every holder knows of the new room.
 */
final class RefundAttempt extends KeyAttempt {
  private static final Answer MAY_BE_LOST =
      new Answer.Refused(
          Status.TOO_OLD,
          "this key is older than keys are remembered, or than a restore that lost keys, so it may have been refunded");
  private static final Answer LIMITS_FORGOTTEN =
      new Answer.Refused(
          Status.TOO_OLD,
          "limits have been put or deleted so often since this key that those which counted it are no longer known");

  private static final Answer ROW_WOULD_BE_PURGED =
      new Answer.Refused(
          Status.TOO_OLD,
          "the workspace is being purged, so this refund's line item would not be kept; end the purge first, by putting the workspace again");

  private static final Answer PAYERS_FORGOTTEN =
      new Answer.Refused(
          Status.TOO_OLD,
          "this key was decided so long ago that the grants which paid for it are no longer known");

  private static final Answer TOO_MANY_REPORTS =
      new Answer.Refused(
          Status.INVALID,
          "amounts would take back over %d late reports that different grants may have paid for; refund less, and give the rest as a grant"
              .formatted(RefundedBills.MOST_BILLS));

  private final KeyRecord original;
  private final long storedMs;
  private @Nullable Cost billed;
  private KeyRecord.@Nullable Addition lastReport;
  private boolean isCountedForAlerts;

  /** Null unless it waits only for its place in the log: a later leader may have billed more. */
  private @Nullable Answer refusal;

  RefundAttempt(
      KeyCalls calls,
      RangeAttempt attempt,
      KeyRecord original,
      @Nullable Details details,
      long storedMs) {
    super(calls, attempt);
    this.original = original;
    this.details = details;
    billed = original.billed();

    this.storedMs = storedMs;
  }

  void begin() {
    if (EndedHold.takesReports(original)) {
      new AdditionSearch(
              term.node().records(),
              attempt.position(),
              (KeyRecord.HoldEnd) original,
              this::searched)
          .goOn();
    } else {
      findEarlierRefund();
    }
  }

  private void searched(@Nullable EndedHold ended) {
    if (ended == null) {
      unavailable();
      return;
    }
    billed = ended.billed();
    lastReport = term.node().usesFormat7() ? ended.last() : null;

    findEarlierRefund();
  }

  private void findEarlierRefund() {
    term.node()
        .records()
        .find(KeyRecord.Refund.positionOf(attempt.position(), original.decidedAtMs()), this);
  }

  @Override
  public void found(KeyRecords.Stored stored) {
    if (stillOwned()) {
      answer(
          (KeyRecord.Refund) KeyRecord.read(stored.endedAtMs(), new ByteReader(stored.payload())),
          true);
    }
  }

  @Override
  public void absent() {
    withTheTime(this::decide);
  }

  private void decide() {
    if (!stillOwned()) {
      return;
    }
    Cost asked =
        request.amounts().isEmpty() ? billed : limitSet().costOf(request.amounts().withoutZeros());
    if (billed == null || billed.isZero()) {
      refuseInLogOrder(Replies.nothingToRefund(original));
    } else if (mayHaveLostRecordsSince(storedMs) || mayStandForALostRecord()) {
      refuseInLogOrder(MAY_BE_LOST);
    } else if (itsRowWouldBePurged()) {
      refuseInLogOrder(ROW_WOULD_BE_PURGED);
    } else if (asked == null || !billed.covers(asked)) {
      refuseInLogOrder(
          new Answer.Refused(
              Status.INVALID,
              "amounts exceeds what this key has billed, " + limitSet().amountsOf(billed)));
    } else {
      boolean whole = asked.covers(billed);
      new RefundedBills(
              term.node(),
              attempt.position(),
              original.decidedAtMs(),
              asked,
              bills -> refundIfItMay(bills, asked.withoutZeros(), whole))
          .readFrom(lastReport);
    }
  }

  private void refundIfItMay(@Nullable RefundedBills bills, Cost cost, boolean whole) {
    if (!stillOwned()) {
      return;
    }
    Account account = requireNonNull(account());
    if (bills == null) {
      unavailable();
    } else if (bills.mayHaveMetForgottenLimits(account)) {
      refuseInLogOrder(LIMITS_FORGOTTEN);
    } else if (!term.time().isKnown()) {
      refuse(RangeRefusals.NO_TIME);
    } else if (!term.hasRoomFor(attempt.position())) {
      refuse(KeyCalls.NO_ROOM);
    } else if (account.isShared() && account.hasAlerts() && !isCountedForAlerts) {
      // The refund would hide a threshold that its work has reached since the last census.
      isCountedForAlerts = true;
      attempt.stepAside();
      calls
          .escrow
          .holder(account)
          .afterCensus(
              List.of(),
              () -> refundIfItMay(bills, cost, whole),
              () -> refuse(CensusWaiter.SILENT_RANGE));
    } else {
      refund(account, cost, bills.in(account, term.time().nowMs()), whole);
    }
  }

  private boolean itsRowWouldBePurged() {
    long keptUntilMs = term.time().nowMs() + term.node().records().retentionMs();
    return Details.itemOf(details) != null
        && limitSet().settings().life().isForgottenBefore(keptUntilMs);
  }

  /** A restore stores a logged key under its own time, though the key's refund may be older. */
  private boolean mayStandForALostRecord() {
    RestoreState restore = term.ledger().restoreState();
    return storedMs <= restore.finishedAtMs()
        && original.decidedAtMs() <= LostKeys.throughMsAt(restore.lostKeys(), attempt.position());
  }

  private void refund(Account account, Cost cost, List<Claim.Bill> bills, boolean whole) {
    if (bills.size() > RefundedBills.MOST_BILLS) {
      refuseInLogOrder(TOO_MANY_REPORTS);
      return;
    }
    List<Integer> limits = bills.stream().flatMap(it -> it.limits().stream()).distinct().toList();
    List<Integer> needed = PartyRefunds.withHeirs(account.limitSet(), limits, term.time().nowMs());
    if (account.isHome()) {
      for (int limit : needed) {
        String unknownZone = term.periods().openCurrent(account, limit, PeriodOpener.AHEAD_MS);
        if (unknownZone != null) {
          refuse(unknownZone);
          return;
        }
      }
    } else if (!Refunds.hasPeriods(account, needed, term.time().nowMs())) {
      // A census brings them, even those of a deleted limit.
      attempt.stepAside();
      calls
          .escrow
          .holder(account)
          .afterCensus(needed, this::startOver, () -> refuse(CensusWaiter.SILENT_RANGE));
      return;
    }
    long billedAtMs = original.decidedAtMs();
    boolean isOneBill = bills.size() == 1 && bills.getFirst().timeMs() == billedAtMs;
    var work = new Claim.Refund(cost, billedAtMs, isOneBill ? List.of() : bills);
    var command =
        new Command.Refund(
            attempt.position(),
            account.rank(),
            work,
            whole,
            term.node().usesFormat7(),
            limits,
            details);
    if (account.isShared()) {
      claim(account, command, term.time().nowMs());
    } else {
      propose(new Command.MayClaim(command, DenialGrounds.NONE));
    }
  }

  private void refuseInLogOrder(Answer answer) {
    refusal = answer;
    propose(null);
  }

  @Override
  public void applied(Outcome outcome) {
    if (outcome instanceof Outcome.Judged(_, Verdict verdict) && verdict.equals(Verdict.AGAIN)) {
      tryAgainAlone(requireNonNull(account()));
    } else if (outcome instanceof Outcome.Judged(PendingClaim claim, Verdict verdict)) {
      KeyState state = claim.stateAfter(verdict, limitSet());
      applied(state == null ? Outcome.Plain.NOT_GROWN : state);
    } else if (outcome == Outcome.Plain.NOT_GROWN) {
      reply(PAYERS_FORGOTTEN);
    } else if (refusal == null) {
      super.applied(outcome);
    } else if (stillOwned()) {
      reply(refusal);
    }
  }

  @Override
  void reached(KeyState state) {
    answer((KeyRecord.Refund) state, false);
  }

  private void answer(KeyRecord.Refund made, boolean replayed) {
    Account account = requireNonNull(account());
    Answer.Refunded refunded = Replies.refunded(made, account.limitSet(), replayed);
    Amounts amounts = refunded.amounts();
    if (request.amounts().isEmpty()
        ? !made.whole()
        : !request.amounts().withoutZeros().equals(amounts)) {
      reply(new Answer.Refused(Status.MISMATCH, "this key has had its one refund, of " + amounts));
    } else if (account.isShared()) {
      attempt.stepAside();
      calls
          .escrow
          .holder(account)
          .afterCensus(List.of(), () -> reply(refunded), this::giveUpInDoubt);
    } else {
      reply(refunded);
    }
  }
}
