package io.tallyhall.range.calls;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.KeyState;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the answer to a call from the state of its key. */
final class Replies {
  /** Never marked as replayed: the key's record shows no earlier release. */
  private static final Answer NOTHING_TO_RELEASE = new Answer.Closed(Status.RELEASED, false);

  static final Answer RELEASED = new Answer.Closed(Status.RELEASED, false);

  static final Answer RETAKEN =
      new Answer.Refused(
          Status.TOO_OLD,
          "first_sent_at is before a restore that lost keys here, and this key was used anew since");

  private Replies() {}

  /** The first answer to a commit that was charged all of {@code asked}. */
  static Answer committedWhole(Request.Decide commit, Cost asked, LimitSet limitSet) {
    Amounts amounts = commit.amounts().isEmpty() ? limitSet.amountsOf(asked) : commit.amounts();
    return new Answer.Committed(amounts, Amounts.NONE, false);
  }

  /** {@code fresh} says that this very attempt brought the key to that state. */
  static Answer to(Request.Decide request, KeyState state, LimitSet limitSet, boolean fresh) {
    return switch (request.op()) {
      case CHARGE, RESERVE, RECORD -> decision(request, state, limitSet, !fresh);
      case COMMIT, RELEASE, EXTEND, REPORT -> settlement(request, state, limitSet, !fresh);
      case LOOKUP -> found(state, limitSet);
      case CHECK -> throw new AssertionError("a check has no key");
    };
  }

  private static Answer allowed(KeyState state, boolean replayed) {
    return new Answer.Allowed(state.decidedAtMs(), holdOf(state), replayed);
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
      return new Answer.Committed(
          limitSet.amountsOf(record.charged()),
          shortfall(record, limitSet),
          replayed,
          record.decidedAtMs());
    }
    return state instanceof KeyRecord.Denied denied
        ? new Answer.Denied(
            denied.decidedAtMs(),
            limitSet.limit(denied.limit()).name(),
            denied.resetsAtMs(),
            replayed)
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
              : mismatch(
                  "amounts must name the reserved meters, "
                      + limitSet.amountsOf(hold.cost()).toMap().keySet());
      case KeyRecord.Committed committed ->
          request.op() == Op.COMMIT
              ? committed(request, committed, limitSet, replayed)
              : new Answer.Conflict("the hold was committed", HoldState.COMMITTED);
      case KeyRecord.Unused unused when unused.state() == HoldState.EXPIRED ->
          // Always marked: the hold ran out before this attempt, even if this one recorded that.
          release ? NOTHING_TO_RELEASE : new Answer.Closed(Status.EXPIRED, true);
      case KeyRecord.Unused _ ->
          release
              ? new Answer.Closed(Status.RELEASED, replayed)
              : new Answer.Conflict("the hold was released", HoldState.RELEASED);
      case KeyRecord.Denied _, KeyRecord.Voided _, KeyRecord.Charged _, KeyRecord.Recorded _ ->
          release
              ? NOTHING_TO_RELEASE
              : new Answer.Conflict("no hold was granted under this key", null);
      case KeyRecord.LimitChange change -> throw new AssertionError(change);
    };
  }

  private static Answer committed(
      Request.Decide request, KeyRecord.Committed record, LimitSet limitSet, boolean replayed) {
    if (replayed
        && !record
            .asked()
            .equals(
                request.amounts().isEmpty() ? record.cost() : limitSet.costOf(request.amounts()))) {
      return mismatch(
          "this hold was committed with the amounts " + limitSet.amountsOf(record.asked()));
    }
    return new Answer.Committed(
        limitSet.amountsOf(record.charged()), shortfall(record, limitSet), replayed);
  }

  private static Amounts shortfall(KeyRecord.Reported record, LimitSet limitSet) {
    if (record.asked().equals(record.charged())) {
      return Amounts.NONE;
    }
    Amounts charged = limitSet.amountsOf(record.charged());
    Map<String, Long> shortfall = limitSet.amountsOf(record.asked()).toMap();
    shortfall.replaceAll((meter, asked) -> asked - charged.get(meter));
    shortfall.values().removeIf(missing -> missing == 0);
    return Amounts.of(shortfall);
  }

  private static Answer found(KeyState state, LimitSet limitSet) {
    Cost cost = costOf(state);
    Status decision =
        cost == null
            ? Status.VOIDED
            : state instanceof KeyRecord.Denied ? Status.DENIED : Status.ALLOWED;
    Amounts committed =
        state instanceof KeyRecord.Reported record
            ? limitSet.amountsOf(record.charged())
            : Amounts.NONE;
    return new Answer.Found(
        decision,
        cost == null ? Amounts.NONE : limitSet.amountsOf(cost),
        state.decidedAtMs(),
        holdOf(state),
        committed,
        state instanceof KeyRecord.Reported record ? shortfall(record, limitSet) : Amounts.NONE,
        deniedOrPassedLimit(state, limitSet));
  }

  private static @Nullable String deniedOrPassedLimit(KeyState state, LimitSet limitSet) {
    return switch (state) {
      case KeyRecord.Denied denied -> limitSet.limit(denied.limit()).name();
      case KeyRecord.Reported reported when reported.fit().namesLimit() ->
          limitSet.limit(reported.fit().passedLimit()).name();
      default -> null;
    };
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
      case Hold hold -> hold.cost();
      case KeyRecord.Committed committed -> committed.cost();
      case KeyRecord.Recorded recorded -> recorded.asked();
      case KeyRecord.Unused unused -> unused.cost();
      case KeyRecord.Denied denied -> denied.cost();
      case KeyRecord.Voided _ -> null;
      case KeyRecord.LimitChange change -> throw new AssertionError(change);
    };
  }

  private static Answer.@Nullable HoldView holdOf(KeyState state) {
    return switch (state) {
      case KeyRecord.Charged _, KeyRecord.Denied _, KeyRecord.Voided _, KeyRecord.Recorded _ ->
          null;
      case Hold hold -> new Answer.HoldView(HoldState.OPEN, hold.expiresAtMs());
      case KeyRecord.Committed committed ->
          new Answer.HoldView(HoldState.COMMITTED, committed.expiresAtMs());
      case KeyRecord.Unused unused -> new Answer.HoldView(unused.state(), unused.expiresAtMs());
      case KeyRecord.LimitChange change -> throw new AssertionError(change);
    };
  }

  private static Answer mismatch(String message) {
    return new Answer.Refused(Status.MISMATCH, message);
  }
}
