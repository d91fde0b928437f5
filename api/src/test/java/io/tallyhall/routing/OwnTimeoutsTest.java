package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.busy;
import static io.tallyhall.routing.RoutingFixture.charge;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Callers that give each attempt 100 ms, and resend by themselves. */
class OwnTimeoutsTest {
  private static final Answer REPLAY = new Answer.Allowed(1, null, true);
  private static final Answer OPEN =
      new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 9), false);
  private static final Request RESERVE =
      new Request.Decide(Op.RESERVE, "quillbyte", "r", Amounts.of("tokens", 1), 1_000, false, 0);

  private final RoutingFixture client = RoutingFixture.ledByA();

  @Test
  void aTimedOutChargeStaysQueuedAndItsResendIsAnsweredHere() {
    fillTheWindow();
    Heard first = attempt(charge("k"));
    client.pass(300);
    assertThat(first.overdue).isTrue();
    assertThat(first.answers).isEmpty();

    client.answerNext(ALLOWED);
    assertThat(client.answerNext(ALLOWED).timeoutMs()).isEqualTo(500);
    client.pass(900);

    assertThat(attempt(charge("k")).answers).containsExactly(REPLAY);
    assertThat(client.sent).isEmpty();
  }

  @Test
  void onlyARepeatableCallStaysQueuedAndItEndsUnknown() {
    fillTheWindow();
    Request.Decide dated = charge("k").firstSentAt(client.wallMillis());
    client.resender.sendRepeatable(dated, dated.position(), 100, client.answers::add);
    client.call("plain", 100);
    client.pass(130);
    assertThat(client.statuses()).containsExactlyInAnyOrder(Status.UNKNOWN, Status.BUSY);

    client.answerNext(ALLOWED);
    assertThat(client.answerNext(ALLOWED).request()).isEqualTo(dated);
    client.answers.clear();
    client.resender.sendRepeatable(dated, dated.position(), 100, client.answers::add);

    assertThat(client.answers).containsExactly(REPLAY);
    assertThat(client.sent).isEmpty();
  }

  @Test
  void callersThatStillWaitGoBeforeThoseThatMayHaveLeft() {
    fillTheWindow();
    attempt(charge("left"));
    client.pass(130);
    attempt(charge("waits"));

    client.answerNext(ALLOWED);

    assertThat(client.answerNext(ALLOWED).request()).isEqualTo(charge("waits"));
    assertThat(client.answerNext(ALLOWED).request()).isEqualTo(charge("left"));
  }

  @Test
  void aResendTakesThePlaceOfItsUnsentOriginal() {
    fillTheWindow();
    Heard first = attempt(charge("k"));
    client.pass(101);
    Heard second = attempt(charge("k"));

    client.keepAnswering(ALLOWED, 1);

    assertThat(first.statuses()).containsExactly(Status.BUSY);
    assertThat(second.answers).containsExactly(ALLOWED);
  }

  @Test
  void aFinishOnlyResendWithdrawsATimedOutCharge() {
    fillTheWindow();
    Heard first = attempt(charge("k"));
    client.pass(200);
    attempt(charge("k").asFinishOnly());

    client.router.resizeWindow("a", 100);

    assertThat(first.statuses()).containsExactly(Status.BUSY);
    assertThat(client.sent)
        .extracting(RoutingFixture.Sent::request)
        .containsExactly(charge("blocker"), charge("k").asFinishOnly());
  }

  @Test
  void aQueuedCallIsDroppedASecondAfterItsTimeout() {
    client.router.resizeWindow("a", 1);
    for (int i = 0; i < 5; i++) {
      // These keep the window full, also once one has lapsed.
      client.attempt("blocker" + i, 10_000);
    }
    Heard charge = attempt(charge("k"));
    Heard reserve = attempt(RESERVE);
    client.pass(1_030);
    assertThat(charge.answers).isEmpty();
    assertThat(reserve.answers).isEmpty();
    client.pass(100);
    assertThat(charge.statuses()).containsExactly(Status.BUSY);
    assertThat(reserve.statuses()).containsExactly(Status.BUSY);
  }

  @Test
  void whileAnswersAreLateTheResendOfADecidedCommitAsksAgainBehindAllOthers() {
    Request commit = Request.Decide.commit("quillbyte", "r", Amounts.NONE);
    Answer committed = new Answer.Committed(Amounts.of("tokens", 1), Amounts.NONE, false);
    IntStream.range(0, 32).forEach(i -> attempt(charge("late" + i)));
    attempt(commit);
    client.pass(150);
    while (client.sent.size() > 1) {
      client.answerNext(ALLOWED);
    }
    client.answerNext(committed);
    fillTheWindow();

    Heard crowded = attempt(commit);
    attempt(charge("k"));
    client.answerNext(ALLOWED);
    assertThat(client.answerNext(ALLOWED).request()).isEqualTo(charge("k"));

    assertThat(crowded.answers).isEmpty();
    assertThat(client.sent).extracting(RoutingFixture.Sent::request).containsExactly(commit);
  }

  @Test
  void anAnswerIsKeptOnlyForAnIdenticalCallAndForTwoSeconds() {
    attempt(charge("k"));
    client.pass(200);
    client.answerNext(ALLOWED);

    attempt(Request.Decide.charge("quillbyte", "k", Amounts.of("tokens", 2)));
    client.answerNext(busy(1));
    client.pass(2_100);
    attempt(charge("k"));

    assertThat(client.sent).hasSize(1);
  }

  @Test
  void anOpenHoldGoesToNoResendOnTheStrengthOfAnEarlierAnswerAlone() {
    attempt(RESERVE);
    client.pass(101);
    Heard second = attempt(RESERVE);
    client.answerNext(OPEN);
    assertThat(second.answers).isEmpty();
    client.pass(101);
    client.answerNext(OPEN);
    assertThat(second.answers).containsExactly(OPEN);

    assertThat(attempt(RESERVE).answers).isEmpty();
    assertThat(client.sent).hasSize(1);
  }

  @Test
  void aCopyThatHadJoinedAnAllowedReserveIsNeverToldBusy() {
    attempt(RESERVE);
    Heard copy = attempt(RESERVE);
    client.answerNext(OPEN);

    client.answerNext(busy(5));

    assertThat(copy.statuses()).containsExactly(Status.UNKNOWN);
  }

  private void fillTheWindow() {
    client.router.resizeWindow("a", 1);
    client.attempt("blocker", 10_000);
  }

  private Heard attempt(Request request) {
    Heard heard = new Heard();
    client.router.attempt(request, request.position(), 100, heard);
    return heard;
  }

  private static final class Heard implements AttemptListener {
    final List<Answer> answers = new ArrayList<>();
    boolean overdue;

    @Override
    public void answered(Answer answer) {
      answers.add(answer);
    }

    @Override
    public void overdue() {
      overdue = true;
    }

    List<Status> statuses() {
      return answers.stream().map(Answer::status).toList();
    }
  }
}
