package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * When a resend may wait for an identical attempt's answer instead of travelling itself. The cases
 * that every client must pass are in {@code clients/conformance/joins.csv}.
 */
final class Joins {
  private Joins() {}

  /** Only calls whose repeat is a replay. A finish-only resend always travels. */
  static boolean mayJoin(Request request) {
    return request instanceof Request.Decide decide
        && !decide.finishOnly()
        && switch (decide.op()) {
          case CHARGE, RESERVE, COMMIT, RECORD -> true;
          case RELEASE, EXTEND, REPORT, REFUND, CHECK, LOOKUP -> false;
        };
  }

  /** Equal, apart from when each was first sent. */
  static boolean areIdentical(Request original, Request resend) {
    return original instanceof Request.Decide first
        && resend instanceof Request.Decide second
        && first.equals(second.firstSentAt(first.firstSentAtMs()));
  }

  /**
   * What the node would have told the attempt that joined; null if only asking it can tell. For one
   * that joined late it holds only if it {@link #lasts}.
   */
  static @Nullable Answer share(Answer answer, Attempt original, Attempt joined) {
    if (answer instanceof Answer.Retry) {
      return answer;
    } else if (joined.joinedLate) {
      return replay(answer);
    }
    Answer replay = replay(answer);
    boolean isAboutAnotherAge =
        answer.status() == Status.TOO_OLD && !original.request.equals(joined.request);
    return replay != null || isAboutAnotherAge ? replay : answer;
  }

  /**
   * Whether a resend would be told the same however late it began. A hold's state is current, and a
   * report may bill more after a commit.
   */
  static boolean lasts(Request request, Answer decision) {
    return !request.settles() && openHold(decision) == null;
  }

  /** Whether every decision on this call {@link #lasts}. */
  static boolean isDecidedForGood(Request request) {
    return request instanceof Request.Decide call
        && (call.op() == Op.CHARGE || call.op() == Op.RECORD);
  }

  static Answer.@Nullable HoldView openHold(Answer answer) {
    Answer.HoldView hold = answer instanceof Answer.Allowed allowed ? allowed.hold() : null;
    return hold != null && hold.state() == HoldState.OPEN ? hold : null;
  }

  /** Null unless it is a key's decision. */
  static @Nullable Answer replay(Answer answer) {
    if (answer instanceof Answer.Allowed a) {
      return new Answer.Allowed(a.decidedAtMs(), a.hold(), true);
    } else if (answer instanceof Answer.Denied a) {
      return a.asReplay();
    } else if (answer instanceof Answer.Committed a) {
      return new Answer.Committed(a.amounts(), a.shortfall(), true, a.decidedAtMs());
    }
    return answer instanceof Answer.Closed a ? new Answer.Closed(a.status(), true) : null;
  }
}
