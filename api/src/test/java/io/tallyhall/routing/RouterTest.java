package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.moving;
import static io.tallyhall.routing.RoutingFixture.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterTest {
  private final RoutingFixture stage = RoutingFixture.ledByA();

  @Test
  void manyMissesShareOneLookUp() {
    RoutingFixture cold = new RoutingFixture();
    for (int i = 0; i < 50; i++) {
      cold.attempt("k" + i, 1_000);
    }
    assertThat(cold.questions).hasSize(1);
    assertThat(cold.sent).isEmpty();

    cold.answer(cold.questions.remove(), new Answer.Routes(List.of(route(1, "b"))));
    assertThat(cold.sent).hasSize(50).allMatch(sent -> sent.address().equals("b"));
  }

  @Test
  void aLeaderThatRefusesEvenPingsIsLeft() {
    stage.responsive.remove("a");
    refuseEverything();

    stage.attempt("k", 1_000);
    assertThat(stage.sent.remove().address()).isNotEqualTo("a");

    stage.responsive.add("a");
    stage.pass(1_000);
    stage.attempt("k2", 1_000);
    stage.pass(1);
    stage.attempt("k3", 1_000);
    assertThat(stage.sent.getLast().address()).isEqualTo("a");
  }

  @Test
  void aBusyLeaderThatAnswersPingsIsKept() {
    refuseEverything();

    stage.attempt("k", 1_000);
    assertThat(stage.sent.remove().address()).isEqualTo("a");
  }

  @Test
  void whenAllNodesRefuseEverythingTheCallerHearsTheirReason() {
    stage.responsive.clear();
    refuseEverything();

    assertThat(stage.answers).hasSize(100).containsOnly(RoutingFixture.busy(200));
  }

  private void refuseEverything() {
    for (int i = 0; i < 100; i++) {
      stage.attempt("refused", 1_000);
      stage.keepAnswering(RoutingFixture.busy(200), 100);
      while (!stage.questions.isEmpty()) {
        stage.answer(stage.questions.remove(), RoutingFixture.busy(200));
      }
    }
  }

  @Test
  void aNodeThatARouteNamedIsAskedWhenTheSeedsAreGone() {
    Router router = new Router(stage, stage, new SplittableRandom(1), List.of("a"), 10);
    Bounds elsewhere = new Bounds(Position.MAX, Position.MAX);
    router.learn(new Route(7, elsewhere, 1, 1, "a", List.of("a", "b")));
    router.unreachable("a", "refused");
    stage.responsive.clear();

    Request charge = RoutingFixture.charge("k");
    router.attempt(charge, charge.position(), 1_000, stage.answers::add);

    assertThat(stage.questions).extracting(RoutingFixture.Sent::address).containsExactly("b");
  }

  @Test
  void aLeadersRoundTripCountsOnlyWhileItIsSlow() {
    Request charge = RoutingFixture.charge("k");
    Position position = charge.position();
    stage.responsive.remove("a");
    stage.attempt("k", 2_000);
    stage.pass(3_150);
    assertThat(stage.router.allowanceMs(charge, position)).isZero();

    stage.answer(stage.questions.remove(), new Answer.Routes(List.of()));
    stage.responsive.add("a");
    assertThat(stage.router.allowanceMs(charge, position)).isEqualTo(3_000);
    stage.pass(1);
    assertThat(stage.router.allowanceMs(charge, position)).isZero();
  }

  @Test
  void aLeadersLateAnswersAreAllowedForUnlessItWasPaused() {
    Request charge = RoutingFixture.charge("k");
    for (long allowanceMs : List.of(0L, 16_000L)) {
      stage.responsive.remove("a");
      stage.attempt("one", 2_000);
      stage.attempt("another", 2_000);
      stage.pass(8_000);
      stage.keepAnswering(RoutingFixture.ALLOWED, 1);
      assertThat(stage.router.allowanceMs(charge, charge.position())).isEqualTo(allowanceMs);
    }
    stage.responsive.add("a");
    stage.pass(Router.LATE_ANSWER_MS + 10_000);
    stage.router.answered("a", Router.ANNOUNCEMENT, new Answer.Routes(List.of()));
    stage.attempt("one", 2_000);
    stage.pass(4_000);
    stage.keepAnswering(RoutingFixture.ALLOWED, 1);
    assertThat(stage.router.allowanceMs(charge, charge.position())).isBetween(7_900L, 8_100L);
    stage.pass(Router.LATE_ANSWER_MS);
    assertThat(stage.router.allowanceMs(charge, charge.position())).isZero();
  }

  @Test
  void theLateAnswersOfADeadLeadersSuccessorAreAllowedFor() {
    Request charge = RoutingFixture.charge("k");
    stage.responsive.remove("a");
    stage.router.unreachable("a", "refused");
    stage.attempt("one", 2_000);
    stage.pass(4_000);
    stage.keepAnswering(RoutingFixture.ALLOWED, 1);

    assertThat(stage.router.allowanceMs(charge, charge.position())).isBetween(7_900L, 8_100L);
  }

  @Test
  void withoutADirectoryAnyNodeIsAsked() {
    RoutingFixture cold = new RoutingFixture();
    cold.attempt("k", 1_000);
    cold.answer(cold.questions.remove(), new Answer.Routes(List.of()));
    cold.answerNext(ALLOWED);
    assertThat(cold.answers).containsExactly(ALLOWED);
  }

  @Test
  void aResendThatOvertakesASplitIsAimedAtTheChildAtOnce() {
    Position position = RoutingFixture.charge("k").position();
    Route child = new Route(8, new Bounds(position, Position.MAX), 2, 1, "c", RoutingFixture.NODES);
    stage.attempt("k", 1_000);
    stage.answerNext(moving(0, child));

    assertThat(stage.answerNext(ALLOWED).address()).isEqualTo("c");
    assertThat(stage.answers).containsExactly(ALLOWED);
    assertThat(stage.router.route(position.previous())).isEqualTo(route(1, "a"));
  }

  @Test
  void nodesThatPointAtEachOtherDoNotKeepAnAttemptForever() {
    stage.attempt("k", 1_000);
    int visits = 0;
    for (; !stage.sent.isEmpty(); visits++) {
      stage.answerNext(moving(0, route(1, visits % 2 == 0 ? "b" : "a")));
    }
    assertThat(visits).isEqualTo(5);
    assertThat(stage.statuses()).containsExactly(Status.MOVING);
  }

  @Test
  void twoFormerReplicasDoNotHideTheThird() {
    stage.attempt("k", 1_000);
    assertThat(stage.answerNext(moving(0, route(1, null))).address()).isEqualTo("a");
    assertThat(stage.answerNext(moving(0, route(1, "a"))).address()).isEqualTo("b");
    assertThat(stage.answerNext(moving(0, route(2, "d"))).address()).isEqualTo("c");
    assertThat(stage.answerNext(ALLOWED).address()).isEqualTo("d");
  }

  @Test
  void movingWithAHintIsForTheCallerToRetry() {
    stage.attempt("k", 1_000);
    stage.answerNext(moving(40, route(1, "a")));
    assertThat(stage.answers).containsExactly(moving(40, route(1, "a")));
    assertThat(stage.sent).isEmpty();
  }

  @Test
  void aLeadersOwnWordBeatsACacheThatLooksNewer() {
    stage.router.learn(route(99, "a"));
    stage.attempt("k", 1_000);
    stage.answerNext(moving(0, route(2, "c")));
    assertThat(stage.sent.remove().address()).isEqualTo("c");
  }

  @Test
  void anUnreachableLeaderLeavesNoDoubtAndAReplicaIsTried() {
    stage.attempt("k", 1_000);
    stage.sent.remove();
    stage.router.unreachable("a", "refused");

    assertThat(stage.answerNext(moving(0, route(2, "c"))).address()).isEqualTo("b");
    assertThat(stage.answerNext(ALLOWED).address()).isEqualTo("c");
    assertThat(stage.answers).containsExactly(ALLOWED);
  }

  @Test
  void withNoNodeInReachTheAnswerIsBusyAndNamesTheCause() {
    stage.attempt("k", 1_000);
    while (!stage.sent.isEmpty()) {
      stage.router.unreachable(stage.sent.remove().address(), "refused");
    }
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
    assertThat(stage.answers.toString()).contains("refused");
  }

  @Test
  void aBrokenConnectionMakesItsAttemptsUnknown() {
    stage.attempt("k", 1_000);
    stage.router.broken("a");
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void anAnswerLongAfterTheBudgetIsStillDelivered() {
    stage.attempt("k", 20);
    stage.pass(3_000);
    assertThat(stage.answers).isEmpty();
    stage.answerNext(ALLOWED);
    assertThat(stage.answers).containsExactly(ALLOWED);
  }

  @Test
  void aLostAnswerEndsAsUnknownAndLeavesNoTimer() {
    stage.attempt("k", 20);
    stage.pass(Router.LATE_ANSWER_MS + 1_000);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
    assertThat(stage.hasTimers()).isFalse();
  }

  @Test
  void aSlowNodeThatAnswersPingsIsNotTakenForGone() {
    stage.attempt("slow", 5_000);
    for (int i = 0; i < 30; i++) {
      stage.pass(700);
      stage.attempt("k" + i, 5_000);
      assertThat(stage.sent.getLast().address()).isEqualTo("a");
      stage.answer(stage.sent.getLast(), ALLOWED);
    }
  }

  @Test
  void aSilentLeaderIsAvoidedUntilItSpeaksAgain() {
    stage.responsive.remove("a");
    stage.attempt("first", 5_000);
    stage.pass(600);
    stage.attempt("second", 5_000);
    assertThat(stage.sent.getLast().address()).isNotEqualTo("a");

    stage.answerNext(ALLOWED);
    stage.attempt("third", 5_000);
    assertThat(stage.sent.getLast().address()).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource({"30, true", "180, false"})
  void aLeaderThatIsReplacedWhileQuietIsAvoidedAtOnce(int quietMs, boolean isAsked) {
    stage.responsive.remove("a");
    stage.attempt("first", 5_000);
    stage.pass(quietMs);

    stage.router.learn(route(2, "b"));
    stage.router.learn(route(3, "a"));
    stage.attempt("second", 5_000);

    assertThat(stage.sent.getLast().address().equals("a")).isEqualTo(isAsked);
  }

  @Test
  void attemptsBeyondTheBoundAreBusyAndNotSent() {
    for (int i = 0; i <= 1_000; i++) {
      stage.attempt("k" + i, 1_000);
    }
    assertThat(stage.sent).hasSize(1_000);
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }
}
