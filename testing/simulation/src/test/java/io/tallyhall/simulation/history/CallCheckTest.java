package io.tallyhall.simulation.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.simulation.world.Violation;
import org.junit.jupiter.api.Test;

class CallCheckTest {
  private static final Request CHARGE = Request.Decide.charge("w", "k", Amounts.of("tokens", 1));
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "", 0, null);
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "", 1, null);
  private static final Answer NOT_FOUND = new Answer.Refused(Status.NOT_FOUND, "");

  @Test
  void catchesARefusalThatHidesAnAttemptWhichMayHaveActed() {
    assertBroken(
        CHARGE, new Answer.Refused(Status.NO_LIMIT, ""), new Answer.Allowed(1, null, false));
    assertBroken(CHARGE, BUSY, UNKNOWN);
    assertBroken(Request.Decide.commit("w", "k", Amounts.NONE), NOT_FOUND, UNKNOWN);
    assertBroken(new Request.Grant("w", "tokens", "k", 1), NOT_FOUND, UNKNOWN);
    assertBroken(new Request.DeleteLimit("w", "t", 1L, 7), new Answer.Conflict("", null), UNKNOWN);
  }

  @Test
  void acceptsRefusedAttemptsReadsAndAdmittedDoubt() {
    assertThatCode(
            () -> {
              check(CHARGE, NOT_FOUND, BUSY);
              check(CHARGE, UNKNOWN, new Answer.Allowed(1, null, false));
              check(Request.Decide.lookup("w", "k"), NOT_FOUND, UNKNOWN);
            })
        .doesNotThrowAnyException();
  }

  private static void assertBroken(Request request, Answer ofCall, Answer ofAttempt) {
    assertThatThrownBy(() -> check(request, ofCall, ofAttempt))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("P6");
  }

  private static void check(Request request, Answer ofCall, Answer ofAttempt) {
    Exchange call = new Exchange(request, 1);
    Exchange attempt = new Exchange(request, 2);
    attempt.finish(ofAttempt, 3);
    call.finish(ofCall, 4);
    CallCheck.check(call, attempt);
  }
}
