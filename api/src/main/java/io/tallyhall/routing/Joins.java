package io.tallyhall.routing;

import io.tallyhall.api.Answer;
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

  /** What the node would have told the attempt that joined; null if only asking it can tell. */
  static @Nullable Answer share(Answer answer, Attempt original, Attempt joined) {
    if (joined.joinedLate
        && joined.request instanceof Request.Decide decide
        && decide.op() == Op.COMMIT) {
      // A report may have billed more before a late attempt began.
      return answer instanceof Answer.Retry ? answer : null;
    } else if (answer instanceof Answer.Allowed a) {
      // A hold's state is current, so it may have changed before a late attempt began.
      return a.hold() != null && joined.joinedLate
          ? null
          : new Answer.Allowed(a.decidedAtMs(), a.hold(), true);
    } else if (answer instanceof Answer.Denied a) {
      return a.asReplay();
    } else if (answer instanceof Answer.Committed a) {
      return new Answer.Committed(a.amounts(), a.shortfall(), true, a.decidedAtMs());
    } else if (answer instanceof Answer.Closed a) {
      return new Answer.Closed(a.status(), true);
    } else if (answer instanceof Answer.Retry) {
      return answer;
    }
    boolean isAboutAnotherAge =
        answer.status() == Status.TOO_OLD && !original.request.equals(joined.request);
    return joined.joinedLate || isAboutAnotherAge ? null : answer;
  }
}
