package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.Locale;

/** Which answers are true of one attempt only, and so cannot end a call with another in doubt. */
final class Refusals {
  /** Overload never asks for such a wait, so it means that the cause will last. */
  static final long LONG_WAIT_MS = 10_000;

  private Refusals() {}

  /**
   * Whether the answer says that nothing changed, although another copy of the request could still
   * change something: its limit or its hold may appear before that copy arrives. A key's {@code
   * conflict} comes from a record that binds every copy, but a refund's lasts only until the key is
   * billed. {@code clients/conformance/doubts.csv} has every case.
   */
  static boolean speaksForOneAttempt(Request request, Answer answer) {
    if (answer instanceof Answer.Conflict && request instanceof Request.Decide decide) {
      return decide.op() == Op.REFUND;
    }
    boolean refuses = answer instanceof Answer.Refused || answer instanceof Answer.Conflict;
    return refuses && !onlyReads(request);
  }

  /** What a caller is told in place of such an answer. */
  static Answer.Retry inDoubtDespite(Answer refusal) {
    String message =
        refusal instanceof Answer.Conflict conflict
            ? conflict.message()
            : ((Answer.Refused) refusal).message();
    return Router.unknown(
        "an earlier attempt may still take effect, though a later one was refused (%s: %s)"
            .formatted(refusal.status().name().toLowerCase(Locale.ROOT), message));
  }

  /** The answer for an attempt that is {@link Attempt#inDoubt}. */
  static Answer afterDoubt(Request request, Answer answer) {
    if (answer instanceof Answer.Retry retry && retry.status() != Status.UNKNOWN) {
      String message =
          Router.unknown("a copy was under way, and the next was turned away").message();
      return new Answer.Retry(Status.UNKNOWN, message, retry.retryAfterMs(), null);
    }
    return speaksForOneAttempt(request, answer) ? inDoubtDespite(answer) : answer;
  }

  /** A temporary refusal, in words that fit the request. */
  static Answer.Retry worded(Request request, Answer.Retry retry) {
    return onlyReads(request)
        ? new Answer.Retry(
            retry.status(),
            Answer.Retry.forRead(retry.message()),
            retry.retryAfterMs(),
            retry.route())
        : retry;
  }

  private static boolean onlyReads(Request request) {
    if (request instanceof Request.Decide decide) {
      return decide.op() == Op.CHECK || decide.op() == Op.LOOKUP;
    }
    return request instanceof Request.ReadUsage
        || request instanceof Request.ListLimits
        || request instanceof Request.FindGrants
        || request instanceof Request.ListGrants
        || request instanceof Request.CustomerRead
        || request instanceof Request.ListHolds
        || request instanceof Request.SubjectRead
        || request instanceof Request.ReadAllotments
        || request instanceof Request.ListWorkspaces
        || request instanceof Request.LineItemRead
        || request instanceof Request.ConfirmHold
        || request instanceof Request.FindRoutes;
  }
}
