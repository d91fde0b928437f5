package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.simulation.world.Violation;
import java.util.List;

/** P6 for a call that is resent: "nothing changed" must be true of each of its attempts. */
final class CallCheck {
  private CallCheck() {}

  static void check(Exchange call, Exchange attempt) {
    if (call.request() instanceof Request.Decide extend
        && attempt.answer() instanceof Answer.Extended extended
        && History.SETTINGS.latestAt(extended.expiresAtMs() - extend.ttlMs()) < call.start()) {
      throw new Violation("P2", "an extension counts from before its call\n  " + attempt);
    }
    if (writes(call.request()) && saysNothingChanged(call) && !saysNothingChanged(attempt)) {
      throw new Violation(
          "P6", "a caller was told that nothing changed\n  " + call + "\n  despite " + attempt);
    }
  }

  /** A router passes on only what a node said, and never hides an attempt in doubt. */
  static void check(KeyOutcome key, List<Exchange> calls) {
    boolean inDoubt = calls.isEmpty();
    for (Exchange call : calls) {
      Answer answer = call.answer();
      if (answer != null
          && !(answer instanceof Answer.Retry)
          && key.attempts.stream()
              .noneMatch(attempt -> repeats(answer, call, attempt) && !calls.contains(attempt))) {
        throw new Violation("router", "no node gave this answer\n  " + call);
      }
      inDoubt |=
          KeyOutcome.usesAKey(call.op()) && call.start() < key.askedAt && !call.wasTurnedAway();
    }
    if (!inDoubt && key.decision == Status.ALLOWED) {
      throw new Violation("P6", "charged, though every caller was told moving or busy" + key);
    }
  }

  /** A call that joined an identical attempt hears that attempt's decision as a replay. */
  private static boolean repeats(Answer answer, Exchange call, Exchange attempt) {
    return answer.equals(attempt.answer())
        || (call.request().equals(attempt.request())
            && answer.equals(
                switch (attempt.answer()) {
                  case Answer.Allowed a -> new Answer.Allowed(a.decidedAtMs(), a.hold(), true);
                  case Answer.Denied a -> a.asReplay();
                  case Answer.Committed a ->
                      new Answer.Committed(a.amounts(), a.shortfall(), true, a.decidedAtMs());
                  case null, default -> null;
                }));
  }

  private static boolean writes(Request request) {
    return switch (request) {
      case Request.Decide decide -> decide.op() != Op.CHECK && decide.op() != Op.LOOKUP;
      case Request.LimitChange _, Request.Grant _ -> true;
      default -> false;
    };
  }

  private static boolean saysNothingChanged(Exchange exchange) {
    return exchange.wasTurnedAway()
        || exchange.answer() instanceof Answer.Refused
        || (exchange.status() == Status.CONFLICT
            && !(exchange.request() instanceof Request.Decide));
  }
}
