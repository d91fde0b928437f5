package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.busy;
import static io.tallyhall.routing.RoutingFixture.charge;
import static io.tallyhall.routing.RoutingFixture.moving;
import static io.tallyhall.routing.RoutingFixture.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);

  private final RoutingFixture client = RoutingFixture.ledByA();

  @Test
  void whatExceedsTheWindowWaitsAndSettlementsGoFirst() {
    client.router.resizeWindow("a", 2);
    List.of("1", "2", "3").forEach(key -> client.attempt(key, 100));
    attempt(decide(Op.COMMIT, "4", 0), 100);
    assertThat(keysSent()).containsExactly("1", "2");

    client.pass(10);
    client.answerNext(ALLOWED);
    assertThat(keysSent()).containsExactly("2", "4");
    assertThat(client.sent.getLast().timeoutMs()).as("what is left of its time").isEqualTo(90);
    client.router.resizeWindow("a", 3);
    assertThat(keysSent()).containsExactly("2", "4", "3");
  }

  @Test
  void aStalledWorkspaceDelaysNoOther() {
    client.router.resizeWindow("a", 4);
    for (int i = 0; i < 100; i++) {
      client.attempt("stalled" + i, 1_000);
    }
    attempt(Request.Decide.charge("neighbour", "quick", ONE), 1_000);
    assertThat(keysSent()).hasSize(5).endsWith("quick");
  }

  @Test
  void theOldestGoesFirstAndWhatRunsOutIsBusy() {
    client.router.resizeWindow("a", 1);
    client.attempt("sent", 1_000);
    client.attempt("old", 100);
    client.pass(45);
    attempt(firstSentAgo("a younger resend", 30), 100);
    client.attempt("new", 100);
    client.answerNext(ALLOWED);
    assertThat(keysSent()).containsExactly("old");
    client.pass(99);
    assertThat(client.statuses()).as("just before their timeouts").containsExactly(Status.ALLOWED);
    client.pass(26);
    assertThat(client.statuses()).containsExactly(Status.ALLOWED, Status.BUSY, Status.BUSY);
  }

  @Test
  void resendsGoAfterSettlementsAndBeforeNewCallsTheOldestFirst() {
    client.router.resizeWindow("a", 1);
    client.attempt("sent", 100);
    attempt(firstSentAgo("new", 0), 100);
    attempt(firstSentAgo("young", 100), 100);
    attempt(firstSentAgo("old", 61_000), 100);
    attempt(firstSentAgo("middling", 6_000), 100);
    attempt(firstSentAgo("elderly", 14_000), 100);
    attempt(decide(Op.COMMIT, "commit", 0), 100);
    client.pass(1);
    attempt(firstSentAgo("older, but no more for that", 140_000), 100);

    client.router.resizeWindow("a", 10);

    assertThat(keysSent())
        .containsExactly(
            "sent",
            "commit",
            "old",
            "older, but no more for that",
            "elderly",
            "middling",
            "young",
            "new");
  }

  @Test
  void aResendIsNeverSentWithLittleOfItsTimeLeft() {
    client.router.resizeWindow("a", 1);
    client.attempt("sent", 1_000);
    attempt(firstSentAgo("resend", 500), 100);
    attempt(firstSentAgo("new", 0), 200);
    client.pass(51);

    client.answerNext(ALLOWED);

    client.pass(48);
    assertThat(client.statuses()).as("just before its timeout").containsExactly(Status.ALLOWED);
    client.pass(2);
    assertThat(keysSent()).containsExactly("new");
    assertThat(client.statuses()).containsExactlyInAnyOrder(Status.ALLOWED, Status.BUSY);
  }

  @Test
  void aCallDroppedFromTheQueueIsUnknownIfAnEarlierTryWasSent() {
    client.call("k", 300);
    RoutingFixture.Sent first = client.sent.remove();
    client.attempt("blocker", 1_000);
    client.router.resizeWindow("a", 1);
    client.answer(first, Router.unknown("the leader resigned"));
    client.pass(400);
    assertThat(keysSent()).containsExactly("blocker");
    assertThat(client.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void aFullWindowHoldsUpNoPing() {
    client.router.resizeWindow("a", 1);
    client.attempt("slow", 5_000);
    client.attempt("next", 5_000);
    client.pass(900);
    assertThat(keysSent()).as("a is not taken for gone").containsExactly("slow");
    client.pass(200);
    assertThat(keysSent()).as("after a second the slot is free").containsExactly("slow", "next");
    assertThat(client.sent.getLast().address()).isEqualTo("a");
  }

  @Test
  void waitingAttemptsFollowANewLeaderAndAreNeverInDoubt() {
    client.router.resizeWindow("a", 1);
    List.of("1", "2", "3").forEach(key -> client.attempt(key, 100));
    client.answerNext(moving(0, route(2, "b")));
    assertThat(client.sent).extracting(RoutingFixture.Sent::address).containsExactly("b", "b", "b");

    client.sent.clear();
    client.router.resizeWindow("b", 3);
    client.attempt("4", 100);
    client.router.broken("b");
    assertThat(client.statuses()).containsOnly(Status.UNKNOWN).hasSize(3);
    assertThat(keysSent()).containsExactly("4");
  }

  @Test
  void anAnnouncementFreesWaitingAttemptsFromAFullWindow() {
    client.router.resizeWindow("a", 1);
    List.of("1", "2", "3").forEach(key -> client.attempt(key, 100));

    announce(route(2, "b"));

    assertThat(client.sent).extracting(RoutingFixture.Sent::address).containsExactly("a", "b", "b");
    assertThat(keysSent()).containsExactly("1", "2", "3");
  }

  @Test
  void aResendJoinsItsOriginalAndHearsAReplay() {
    client.attempt("k", 100);
    client.pass(110);
    client.attempt("k", 100);
    client.answerNext(ALLOWED);
    assertThat(client.sent).isEmpty();
    assertThat(client.answers).containsExactly(ALLOWED, new Answer.Allowed(1, null, true));
  }

  @Test
  void aJoinedResendInheritsDoubtAndRefusals() {
    for (Answer answer : List.of(Router.unknown("lost"), busy(7))) {
      client.answers.clear();
      client.attempt("k", 100);
      client.attempt("k", 100);
      client.answerNext(answer);
      assertThat(client.answers).containsExactly(answer, answer);
    }
  }

  @Test
  void anAnswerThatMayHaveChangedIsNotSharedWithALaterResend() {
    Answer open = new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 9), false);
    for (Answer answer : List.of(open, new Answer.Refused(Status.NO_LIMIT, "none"))) {
      client.answers.clear();
      for (int i = 0; i < 3; i++) {
        attempt(decide(Op.RESERVE, "k", 1_000), 100);
      }
      client.answerNext(answer);
      assertThat(client.answers).containsExactly(answer);
      assertThat(client.sent).as("the two resends travel as one").hasSize(1);
      client.answerNext(busy(5));
    }
  }

  @Test
  void onlyAnIdenticalRequestJoins() {
    client.attempt("k", 100);
    attempt(Request.Decide.charge("quillbyte", "k", Amounts.of("tokens", 2)), 100);
    attempt(charge("k").asFinishOnly(), 100);
    attempt(charge("k").asFinishOnly(), 100);
    attempt(Request.Decide.lookup("quillbyte", "k"), 100);
    attempt(Request.Decide.lookup("quillbyte", "k"), 100);
    assertThat(client.sent).hasSize(6);
  }

  @Test
  void aResendStopsWaitingForAnOriginalThatIsNeverAnswered() {
    client.attempt("k", 100);
    client.attempt("k", 2_000);
    client.pass(1_100);
    assertThat(keysSent()).containsExactly("k", "k");
  }

  @Test
  void aFinishOnlyResendWithdrawsAnUnsentOriginal() {
    client.router.resizeWindow("a", 1);
    client.attempt("blocker", 100);
    client.attempt("k", 100);
    attempt(charge("k").asFinishOnly(), 100);
    assertThat(client.statuses()).containsExactly(Status.BUSY);
    client.answerNext(ALLOWED);
    assertThat(client.answerNext(new Answer.Closed(Status.VOIDED, false)).request())
        .isEqualTo(charge("k").asFinishOnly());
    client.pass(200);
    assertThat(client.sent).isEmpty();
    assertThat(client.answers).hasSize(3);
  }

  private void announce(Route route) {
    client.router.answered("a", Router.ANNOUNCEMENT, new Answer.Routes(List.of(route)));
  }

  private Request firstSentAgo(String key, long millis) {
    return charge(key).firstSentAt(client.wallMillis() - millis);
  }

  private void attempt(Request request, long timeoutMs) {
    client.router.attemptForCall(request, request.position(), timeoutMs, 0, client.answers::add);
  }

  private List<String> keysSent() {
    return client.sent.stream().map(sent -> ((Request.Decide) sent.request()).key()).toList();
  }

  private static Request.Decide decide(Op op, String key, long ttlMs) {
    return new Request.Decide(op, "quillbyte", key, ONE, ttlMs, false, 0);
  }
}
