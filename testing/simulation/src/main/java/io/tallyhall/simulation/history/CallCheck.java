package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;

/** P6 for a call that is resent: "nothing changed" must be true of each of its attempts. */
final class CallCheck {
  private CallCheck() {}

  static void check(Exchange call, Exchange attempt) {
    if (writes(call.request()) && saysNothingChanged(call) && !saysNothingChanged(attempt)) {
      call.require(false, "P6", "a caller was told that nothing changed, despite\n  " + attempt);
    }
  }

  private static boolean writes(Request request) {
    return switch (request) {
      case Request.Decide decide -> decide.op() != Op.CHECK && decide.op() != Op.LOOKUP;
      case Request.PutLimit _, Request.DeleteLimit _, Request.Grant _ -> true;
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
