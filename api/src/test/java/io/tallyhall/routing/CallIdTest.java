package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import org.junit.jupiter.api.Test;

/** How the resender marks the attempts at one extension. */
class CallIdTest {
  private static final Request EXTEND = Request.Decide.extend("w", "k", 8_000);
  private static final Answer EXTENDED = new Answer.Extended(1);

  private final RoutingFixture stage = RoutingFixture.ledByA();

  @Test
  void theAttemptsOfOneCallShareAnIdThatTheNextCallLacks() {
    call();
    long first = answer(Router.unknown("lost"));
    assertThat(answer(EXTENDED)).isEqualTo(first).isNotZero();

    call();
    assertThat(answer(EXTENDED)).isNotIn(first, 0L);
  }

  private void call() {
    stage.resender.send(EXTEND, 10_000, stage.answers::add);
  }

  private long answer(Answer answer) {
    Request sent = stage.answerNext(answer).request();
    stage.pass(20);
    return ((Request.Decide) sent).callId();
  }
}
