package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

class TimeWaitTest {
  private static final Request.Decide EXTEND =
      Request.Decide.extend("w", "k", 8_000).firstSentAt(1);
  private static final Answer EXTENDED = new Answer.Extended(1);

  private final RoutingFixture stage = RoutingFixture.ledByA();

  @Test
  void theAttemptsOfOneCallCountFromOneTimeAndTheNextCallReadsItsOwn() {
    call();
    assertThat(answer(new Answer.Time(5))).isEqualTo(EXTEND.askingTime());
    assertThat(answer(Router.unknown("lost"))).isEqualTo(EXTEND.countingFrom(5));
    assertThat(answer(EXTENDED)).isEqualTo(EXTEND.countingFrom(5));
    call();
    assertThat(answer(new Answer.Time(6))).isEqualTo(EXTEND.askingTime());
    assertThat(stage.answers).containsExactly(EXTENDED);
  }

  @Test
  void anOverdueReadGivesItsTimeToTheAttemptThatReplacedIt() {
    call();
    stage.pass(2_100);
    answer(new Answer.Time(5));
    assertThat(answer(new Answer.Time(6))).isEqualTo(EXTEND.askingTime());
    assertThat(stage.sent)
        .extracting(RoutingFixture.Sent::request)
        .containsExactly(EXTEND.countingFrom(5));
  }

  @Test
  void aLostReadLeavesNothingInDoubt() {
    call();
    stage.keepAnswering(Router.unknown("lost"), 10_100);
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }

  @Test
  void aClusterThatIsBeingUpgradedGetsAPlainExtension() {
    call();
    answer(new Answer.Time(0));
    assertThat(answer(EXTENDED)).isEqualTo(EXTEND);
  }

  private void call() {
    stage.givesTickets = false;
    stage.resender.send(EXTEND, 10_000, stage.answers::add);
  }

  private Request answer(Answer answer) {
    Request sent = stage.answerNext(answer).request();
    stage.pass(20);
    return sent;
  }
}
