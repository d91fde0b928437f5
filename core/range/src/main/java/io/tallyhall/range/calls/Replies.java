package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.KeyState;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.command.Progress;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/** Builds the answer to a call from the state of its key. */
final class Replies {
  /** Never marked as replayed: the key's record shows no earlier release. */
  private static final Answer NOTHING_TO_RELEASE = new Answer.Closed(Status.RELEASED, false);

  static final Answer RELEASED = new Answer.Closed(Status.RELEASED, false);

  /** Always marked: the hold ran out before this attempt, even if this one recorded that. */
  private static final Answer EXPIRED = new Answer.Closed(Status.EXPIRED, true);

  static final Answer RETAKEN =
      new Answer.Refused(
          Status.TOO_OLD,
          "first_sent_at is before a restore that lost keys here, and this key was used anew since");

  private Replies() {}

  /** The first answer to a commit that was charged all of its work. */
  static Answer committedWhole(Amounts work) {
    return new Answer.Committed(work, Amounts.NONE, false);
  }

  /**
   * {@code fresh} says that this very attempt brought the key to that state. A hold's end is taken
   * to have no additions.
   */
  static Answer to(
      Request.Decide request,
      KeyState state,
      @Nullable Details details,
      LimitSet limitSet,
      boolean fresh) {
    Party party = Details.partyOf(details);
    boolean repeats = !fresh && request.op().takesBudget();
    if (repeats && !(state instanceof KeyRecord.Voided) && !party.equals(request.party())) {
      return mismatch("this key was used with " + party);
    }
    LineItem item = Details.itemOf(details);
    if (repeats && item != null && !item.labels().equals(request.labels())) {
      return mismatch("this key was used with the labels " + item.labels());
    }
    return withDetails(to(request, state, limitSet, fresh), details);
  }

  private static Answer to(
      Request.Decide request, KeyState state, LimitSet limitSet, boolean fresh) {
    Op op = request.op();
    if (state instanceof KeyRecord record && readsAdditions(op) && EndedHold.takesReports(record)) {
      return toEnded(request, new EndedHold((KeyRecord.HoldEnd) record, null), limitSet, !fresh);
    }
    return switch (op) {
      case CHARGE, RESERVE, RECORD -> decision(request, state, limitSet, !fresh);
      case COMMIT, RELEASE, EXTEND, REPORT -> settlement(request, state, limitSet, !fresh);
      case LOOKUP -> found(state, limitSet);
      case REFUND -> nothingToRefund(state);
      case CHECK -> throw new AssertionError("a check has no key");
    };
  }

  static Answer.Refunded refunded(KeyRecord.Refund made, LimitSet limitSet, boolean replayed) {
    var answer = new Answer.Refunded(limitSet.amountsOf(made.cost()), made.decidedAtMs(), replayed);
    return made.returned() == null ? answer : answer.returning(made.returned().byName(limitSet));
  }

  static Answer nothingToRefund(KeyState state) {
    Answer.HoldView hold = holdOf(state);
    return new Answer.Conflict(
        state instanceof Hold
            ? "this key's hold is open; refund it once it has ended"
            : "this key has billed nothing",
        hold == null ? null : hold.state());
  }

  static Answer withDetails(Answer answer, @Nullable Details details) {
    return details != null && answer instanceof Answer.Found found
        ? found.by(details.party())
        : answer;
  }

  /** Whether the answer depends on the work that was billed after a hold's end. */
  static boolean readsAdditions(Op op) {
    return op == Op.COMMIT || op == Op.REPORT || op == Op.LOOKUP || op == Op.RELEASE;
  }

  /** For such a call, once it has nothing more to bill. */
  static Answer toEnded(
      Request.Decide request, EndedHold ended, LimitSet limitSet, boolean replayed) {
    KeyRecord.HoldEnd end = ended.end();
    boolean billsNothing = end.state() == HoldState.EXPIRED && !ended.hasReport();
    if (request.op() == Op.LOOKUP) {
      return billsNothing
          ? found(end, limitSet)
          : found(end, ended.billed(), ended.fit(), limitSet);
    } else if (request.op() == Op.COMMIT && billsNothing) {
      return EXPIRED;
    } else if (request.op() == Op.RELEASE) {
      return end.state() == HoldState.EXPIRED && !ended.billed().isZero()
          ? new Answer.Conflict("a report was billed after the hold had expired", end.state())
          : settlement(request, end, limitSet, replayed);
    } else if (ended.isReleased()) {
      return Answer.Conflict.RELEASED_AFTER_EXPIRY;
    }
    Cost asked = KeyCalls.askedOf(request, ended.size(), limitSet);
    if (request.op() == Op.COMMIT && !ended.hasReport() && !ended.billed().equals(asked)) {
      return mismatch(
          "this hold was committed with the amounts " + limitSet.amountsOf(ended.billed()));
    } else if (asked == null) {
      return otherMeters(end.cost(), limitSet);
    } else if (request.op() == Op.REPORT && !request.isFinal()) {
      return new Answer.Reported(
          limitSet.amountsOf(ended.billed()),
          new Answer.HoldView(end.state(), end.expiresAtMs()),
          request.growTo().isEmpty() ? null : false,
          ended.addedAtMs());
    }
    return committed(ended.billed(), ended.fit(), limitSet, replayed, ended.addedAtMs());
  }

  private static Answer allowed(KeyState state, boolean replayed) {
    return new Answer.Allowed(state.decidedAtMs(), holdOf(state), replayed);
  }

  /**
   * Null if each meter has a limit, and the request names the subject and member that they need.
   */
  static @Nullable Answer refusalByLimits(Request.Decide request, LimitSet limitSet) {
    String meter = limitSet.uncappedMeter(request.amounts());
    if (meter != null) {
      return noLimit(meter);
    }
    Cost cost = requireNonNull(limitSet.costOf(request.amounts()));
    Limit concurrent = request.op() == Op.CHARGE ? limitSet.needingAHold(cost) : null;
    if (concurrent != null) {
      return new Answer.Refused(
          Status.INVALID,
          "amounts: the limit %s is concurrent, so %s must be reserved and not charged"
              .formatted(concurrent.name(), concurrent.spec().meter()));
    }
    Limit limit = limitSet.needingMoreThan(request.party(), cost);
    return limit == null
        ? null
        : new Answer.Refused(
            Status.INVALID,
            "%s is required, since the limit %s is per %s"
                .formatted(
                    request.party().isNone() ? Per.SUBJECT : Per.MEMBER,
                    limit.name(),
                    limit.spec().per()));
  }

  static Answer noLimit(String meter) {
    return new Answer.Refused(
        Status.NO_LIMIT, "the workspace has no limit on the meter " + meter, meter);
  }

  private static Answer decision(
      Request.Decide request, KeyState state, LimitSet limitSet, boolean replayed) {
    Cost cost = costOf(state);
    if (cost == null) {
      return new Answer.Closed(Status.VOIDED, replayed);
    } else if (replayed && callOf(state) != request.op()) {
      return mismatch(usedFor(callOf(state)));
    } else if (replayed && !cost.equals(limitSet.costOf(request.amounts()))) {
      return mismatch("this key was used with the amounts " + limitSet.amountsOf(cost));
    } else if (state instanceof Hold hold && !hold.owner().equals(request.owner())) {
      return new Answer.Conflict("the hold is open under another owner", HoldState.OPEN);
    } else if (state instanceof KeyRecord.Recorded record) {
      return committed(record.asked(), record.fit(), limitSet, replayed, record.decidedAtMs());
    } else if (state instanceof KeyRecord.Denied denied
        && denied.limit() == KeyRecord.Denied.SUSPENDED) {
      return Answer.Denied.bySuspension(denied.decidedAtMs(), replayed);
    }
    return state instanceof KeyRecord.Denied denied
        ? new Answer.Denied(
                denied.decidedAtMs(),
                limitSet.limit(denied.limit()).name(),
                denied.resetsAtMs(),
                replayed)
            .of(request.party(), limitSet.limit(denied.limit()).spec().per())
        : allowed(state, replayed);
  }

  private static Answer settlement(
      Request.Decide request, KeyState state, LimitSet limitSet, boolean replayed) {
    if (callOf(state) != Op.RESERVE) {
      return mismatch(usedFor(callOf(state)) + ", which has no hold");
    }
    boolean release = request.op() == Op.RELEASE;
    return switch (state) {
      case Hold hold ->
          request.op() == Op.EXTEND
              ? new Answer.Extended(hold.expiresAtMs())
              : otherMeters(hold.cost(), limitSet);
      case KeyRecord.Committed _ ->
          new Answer.Conflict("the hold was committed", HoldState.COMMITTED);
      case KeyRecord.Unused unused when unused.state() == HoldState.EXPIRED ->
          release ? NOTHING_TO_RELEASE : EXPIRED;
      case KeyRecord.Unused _ ->
          release
              ? new Answer.Closed(Status.RELEASED, replayed)
              : new Answer.Conflict("the hold was released", HoldState.RELEASED);
      case KeyRecord.Denied _, KeyRecord.Voided _, KeyRecord.Charged _, KeyRecord.Recorded _ ->
          release
              ? NOTHING_TO_RELEASE
              : new Answer.Conflict("no hold was granted under this key", null);
      case KeyRecord.Refund _, KeyRecord.LimitChange _, KeyRecord.Addition _, KeyRecord.Bound _ ->
          throw new AssertionError(state);
    };
  }

  private static Answer otherMeters(Cost reserved, LimitSet limitSet) {
    return mismatch(
        "amounts must name the reserved meters, " + limitSet.amountsOf(reserved).toMap().keySet());
  }

  private static Answer committed(
      Cost work, Fit fit, LimitSet limitSet, boolean replayed, @Nullable Long decidedAtMs) {
    return new Answer.Committed(
        limitSet.amountsOf(fit.charged()), shortfall(work, fit, limitSet), replayed, decidedAtMs);
  }

  private static Amounts shortfall(Cost work, Fit fit, LimitSet limitSet) {
    return work.equals(fit.charged())
        ? Amounts.NONE
        : limitSet.amountsOf(work.beyond(fit.charged()).withoutZeros());
  }

  private static String denyingLimit(KeyRecord.Denied denied, LimitSet limitSet) {
    return denied.limit() == KeyRecord.Denied.SUSPENDED
        ? ""
        : limitSet.limit(denied.limit()).name();
  }

  private static Answer found(KeyState state, LimitSet limitSet) {
    if (state instanceof KeyRecord.Work work) {
      return found(state, work.asked(), work.fit(), limitSet);
    }
    Cost cost = costOf(state);
    String limit = state instanceof KeyRecord.Denied denied ? denyingLimit(denied, limitSet) : null;
    Progress progress = state instanceof Hold hold ? hold.progress() : null;
    return new Answer.Found(
            cost == null ? Status.VOIDED : limit == null ? Status.ALLOWED : Status.DENIED,
            cost == null ? Amounts.NONE : limitSet.amountsOf(cost),
            state.decidedAtMs(),
            holdOf(state),
            Amounts.NONE,
            Amounts.NONE,
            limit)
        .reporting(progress == null ? Amounts.NONE : limitSet.amountsOf(progress.totals()));
  }

  private static Answer found(KeyState state, Cost work, Fit fit, LimitSet limitSet) {
    return new Answer.Found(
        Status.ALLOWED,
        limitSet.amountsOf(requireNonNull(costOf(state))),
        state.decidedAtMs(),
        holdOf(state),
        limitSet.amountsOf(fit.charged()),
        shortfall(work, fit, limitSet),
        fit.namesLimit() ? limitSet.limit(fit.passedLimit()).name() : null);
  }

  /** The call that used the key. A voided key is settled as a reservation's would be. */
  private static Op callOf(KeyState state) {
    return switch (state) {
      case KeyRecord.Charged _ -> Op.CHARGE;
      case KeyRecord.Denied denied when !denied.reservation() -> Op.CHARGE;
      case KeyRecord.Recorded _ -> Op.RECORD;
      default -> Op.RESERVE;
    };
  }

  private static String usedFor(Op op) {
    return "this key was used for a "
        + switch (op) {
          case CHARGE -> "charge";
          case RECORD -> "record";
          default -> "reservation";
        };
  }

  private static @Nullable Cost costOf(KeyState state) {
    return switch (state) {
      case KeyRecord.Charged charged -> charged.cost();
      case Hold hold -> hold.terms().reserved();
      case KeyRecord.HoldEnd end -> end.cost();
      case KeyRecord.Recorded recorded -> recorded.asked();
      case KeyRecord.Denied denied -> denied.cost();
      case KeyRecord.Voided _ -> null;
      case KeyRecord.Refund _, KeyRecord.LimitChange _, KeyRecord.Addition _, KeyRecord.Bound _ ->
          throw new AssertionError(state);
    };
  }

  private static Answer.@Nullable HoldView holdOf(KeyState state) {
    return switch (state) {
      case KeyRecord.Charged _, KeyRecord.Denied _, KeyRecord.Voided _, KeyRecord.Recorded _ ->
          null;
      case Hold hold -> new Answer.HoldView(HoldState.OPEN, hold.expiresAtMs());
      case KeyRecord.HoldEnd end -> new Answer.HoldView(end.state(), end.expiresAtMs());
      case KeyRecord.Refund _, KeyRecord.LimitChange _, KeyRecord.Addition _, KeyRecord.Bound _ ->
          throw new AssertionError(state);
    };
  }

  private static Answer mismatch(String message) {
    return new Answer.Refused(Status.MISMATCH, message);
  }
}
