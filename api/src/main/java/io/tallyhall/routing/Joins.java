package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import org.jspecify.annotations.Nullable;

/** When a resend may wait for an identical attempt's answer instead of travelling itself. */
final class Joins {
  private Joins() {}

  /** Only calls whose repeat is a replay. A finish-only resend always travels. */
  static boolean mayJoin(Request request) {
    return request instanceof Request.Decide decide
        && !decide.finishOnly()
        && switch (decide.op()) {
          case CHARGE, RESERVE, COMMIT, RELEASE, RECORD -> true;
          case EXTEND, CHECK, LOOKUP -> false;
        };
  }

  /** What the node would have told the attempt that joined; null if only asking it can tell. */
  static @Nullable Answer share(Answer answer, Attempt joined) {
    if (answer instanceof Answer.Allowed a) {
      // A hold's state is current, so it may have changed before a late attempt began.
      return a.hold() != null && joined.joinedLate
          ? null
          : new Answer.Allowed(a.decidedAtMs(), a.hold(), true);
    } else if (answer instanceof Answer.Denied a) {
      return new Answer.Denied(a.decidedAtMs(), a.limit(), a.resetsAtMs(), true);
    } else if (answer instanceof Answer.Committed a) {
      return new Answer.Committed(a.amounts(), a.shortfall(), true, a.decidedAtMs());
    }
    return answer instanceof Answer.Retry ? answer : null;
  }
}
