package io.tallyhall.routing;

import static io.tallyhall.routing.RoutingFixture.ALLOWED;
import static io.tallyhall.routing.RoutingFixture.busy;
import static io.tallyhall.routing.RoutingFixture.moving;
import static io.tallyhall.routing.RoutingFixture.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResenderTest {
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "unknown", 0, null);
  private static final Answer NO_LIMIT = new Answer.Refused(Status.NO_LIMIT, "");
  private static final List<Status> REFUSALS =
      List.of(
          Status.NO_LIMIT,
          Status.NOT_FOUND,
          Status.TOO_OLD,
          Status.MISMATCH,
          Status.INVALID,
          Status.UNAUTHORIZED,
          Status.FORBIDDEN);

  private final RoutingFixture stage = RoutingFixture.ledByA();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallerThatSeemsGoneStillHearsWhatComesInTwoSeconds(boolean isDecided) {
    Request charge = RoutingFixture.charge("k");
    var halfClosed =
        new Resender.Listener() {
          @Override
          public void ended(Answer answer, boolean resent) {
            stage.answers.add(answer);
          }

          @Override
          public boolean isAwaited() {
            return false;
          }
        };
    stage.resender.forward(charge, charge.position(), 2_000, 100, halfClosed);
    stage.pass(1_900);
    assertThat(stage.sent).hasSize(1);
    assertThat(stage.answers).isEmpty();

    if (isDecided) {
      stage.answerNext(ALLOWED);
    }
    stage.pass(150);
    assertThat(stage.statuses()).containsExactly(isDecided ? Status.ALLOWED : Status.UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVING", "BUSY"})
  void aCallWhoseEveryAttemptWasRefusedSaysSo(Status status) {
    stage.call("k", 100);
    stage.keepAnswering(new Answer.Retry(status, "", 5, null), 200);
    assertThat(stage.statuses()).containsExactly(status);
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVING", "BUSY"})
  void afterALeaderLosesItsTermARefusalIsNotReported(Status status) {
    stage.call("k", 100);
    stage.answerNext(UNKNOWN);
    stage.keepAnswering(new Answer.Retry(status, "", 5, null), 200);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVING", "BUSY"})
  void aCallIsNotResentOnceThatIsUnwanted(Status status) {
    Request change = new Request.DeleteLimit("w", "tokens", null, 1);
    AtomicBoolean wanted = new AtomicBoolean(true);
    stage.resender.forward(
        change,
        change.position(),
        100,
        new Resender.Listener() {
          @Override
          public void ended(Answer answer, boolean resent) {
            stage.answers.add(answer);
          }

          @Override
          public boolean wantsResends() {
            return wanted.get();
          }
        });
    wanted.set(false);
    stage.keepAnswering(new Answer.Retry(status, "", 5, null), 200);
    assertThat(stage.statuses()).containsExactly(status);
    assertThat(stage.resender.resends()).isZero();
  }

  @Test
  void aSiblingThatIsKnownOnlyByItsParentsRouteDoesNotWaitForAMovingRange() {
    Position moving = RoutingFixture.charge("first").position();
    stage.call("first", 10_000);
    var child = new Route(7, new Bounds(moving, moving), 2, 1, "a", RoutingFixture.NODES);
    stage.answerNext(RoutingFixture.moving(6_000, child));

    stage.call("second", 10_000);

    assertThat(stage.sent).hasSize(1);
  }

  @Test
  void aCallWithNoRouteWaitsForNoOtherCallsRange() {
    stage.call("first", 10_000);
    stage.answerNext(RoutingFixture.moving(6_000, null));
    stage.router.forgetRoutes();
    stage.router.learn(new Route(8, new Bounds(Position.MIN, Position.MIN), 1, 1, "a", List.of()));
    stage.pass(50);
    stage.keepAnswering(RoutingFixture.moving(6_000, null), 1);

    stage.call("second", 10_000);
    stage.pass(50);

    assertThat(stage.sent).hasSize(1);
  }

  @Test
  void callsThatASplitLeftInAnotherRangeProbeThatAtOnce() {
    stage.call("first", 10_000);
    stage.answerNext(RoutingFixture.moving(6_000, null));
    stage.call("second", 10_000);
    stage.router.learn(new Route(8, Bounds.ALL, 2, 1, "a", RoutingFixture.NODES));
    stage.pass(50);
    assertThat(stage.sent).hasSize(1);
    stage.keepAnswering(RoutingFixture.ALLOWED, 1);
    assertThat(stage.statuses()).containsExactly(Status.ALLOWED, Status.ALLOWED);
  }

  @Test
  void aRefusedLookupDoesNotSayThatNothingWasCharged() {
    stage.resender.send(Request.Decide.lookup("w", "k"), 100, stage.answers::add);
    stage.keepAnswering(
        new Answer.Retry(Status.BUSY, Answer.Retry.nothingCharged("busy: why"), 5, null), 200);
    assertThat(stage.answers)
        .containsExactly(
            new Answer.Retry(Status.BUSY, "busy: why, so nothing could be read", 5, null));
  }

  @Test
  void aCallThatIsToldToWaitFarBeyondItsTimeoutEndsAtOnce() {
    stage.call("k", 2_000);
    stage.answerNext(busy(15_000));
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }

  @Test
  void afterABrokenConnectionARefusalIsNotReported() {
    stage.call("k", 100);
    stage.sent.remove();
    stage.router.broken("a");
    stage.keepAnswering(busy(5), 200);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void afterAnUnansweredAttemptARefusalIsNotReported() {
    stage.call("k", 3_000);
    stage.sent.remove();
    stage.keepAnswering(moving(5, null), 3_100);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void aRevokedTokenDoesNotHideAnAttemptInDoubt() {
    stage.call("k", 100);
    stage.answerNext(UNKNOWN);
    stage.keepAnswering(new Answer.Refused(Status.UNAUTHORIZED, ""), 10);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  static Stream<Arguments> changesAndRefusals() {
    Amounts amounts = Amounts.of("tokens", 1);
    return Stream.of(
            Request.Decide.charge("w", "k", amounts),
            Request.Decide.reserve("w", "k", amounts, 1_000),
            Request.Decide.commit("w", "k", amounts),
            Request.Decide.release("w", "k"),
            Request.Decide.extend("w", "k", 1_000),
            new Request.Grant("w", "tokens", "k", 1),
            new Request.PutLimit("w", "tokens", LimitSpec.of("tokens", PeriodKind.DAY), 1, 1L, 7),
            new Request.DeleteLimit("w", "tokens", null, 7))
        .flatMap(
            request ->
                Stream.concat(
                        REFUSALS.stream().map(status -> new Answer.Refused(status, "the cause")),
                        request instanceof Request.Decide
                            ? Stream.empty()
                            : Stream.of(new Answer.Conflict("the cause", null)))
                    .map(refusal -> Arguments.of(request, refusal)));
  }

  @ParameterizedTest
  @MethodSource("changesAndRefusals")
  void aRefusalIsReportedOnlyWithNoAttemptInDoubt(Request request, Answer refusal) {
    assertThat(outcome(request, busy(1), refusal)).isEqualTo(refusal);
    assertThat(outcome(request, UNKNOWN, refusal))
        .isInstanceOfSatisfying(
            Answer.Retry.class,
            retry -> {
              assertThat(retry.status()).isEqualTo(Status.UNKNOWN);
              assertThat(retry.message())
                  .containsIgnoringCase("(" + refusal.status() + ": the cause)");
            });
  }

  @Test
  void aReadAndAKeysConflictAreReportedAfterAnAttemptInDoubt() {
    Answer conflict = new Answer.Conflict("", HoldState.COMMITTED);
    assertThat(outcome(Request.Decide.release("w", "k"), UNKNOWN, conflict)).isEqualTo(conflict);
    assertThat(outcome(Request.Decide.lookup("w", "k"), UNKNOWN, NO_LIMIT)).isEqualTo(NO_LIMIT);
    assertThat(outcome(new Request.ListLimits("w"), UNKNOWN, NO_LIMIT)).isEqualTo(NO_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusalWaitsForTheOtherAttemptsAnswer(boolean ofTheOverdueOne) {
    for (Answer other : List.of(ALLOWED, NO_LIMIT, busy(1), UNKNOWN)) {
      RoutingFixture slow = RoutingFixture.ledByA();
      slow.call("k", 5_000);
      slow.pass(2_100);
      slow.answer(ofTheOverdueOne ? slow.sent.removeFirst() : slow.sent.removeLast(), NO_LIMIT);
      assertThat(slow.answers).isEmpty();
      slow.answerNext(other);
      assertThat(slow.statuses())
          .containsExactly(other.status() == Status.BUSY ? Status.NO_LIMIT : other.status());
    }
  }

  @Test
  void aRefusalBesideAnAttemptThatNeverAnswersEndsUnknownOnTime() {
    stage.call("k", 3_000);
    stage.sent.remove();
    stage.pass(2_100);
    stage.answerNext(NO_LIMIT);
    stage.pass(900);
    assertThat(stage.sent).isEmpty();
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void aRefusalDoesNotWaitOutALongTimeoutForALostAttempt() {
    stage.call("k", 60_000);
    stage.sent.remove();
    stage.pass(2_100);
    stage.answerNext(NO_LIMIT);
    stage.pass(2_200);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void aFarLeadersRefusalStillWaitsForItsOtherAnswers() {
    stage.call("k", 60_000);
    stage.pass(5_000);
    while (!stage.sent.isEmpty()) {
      stage.answerNext(NO_LIMIT);
      stage.pass(2_050);
    }
    assertThat(stage.statuses()).containsExactly(Status.NO_LIMIT);
  }

  @Test
  void soDoesThatOfALeaderThatServesAKeysAttemptsOneAfterAnother() {
    stage.call("k", 60_000);
    stage.pass(5_000);
    for (Answer answer : List.of(NO_LIMIT, busy(1), NO_LIMIT)) {
      stage.answerNext(answer);
      stage.pass(5_000);
    }
    assertThat(stage.statuses()).containsExactly(Status.NO_LIMIT);
  }

  @Test
  void aForwardedCallSaysWhetherAnotherAttemptIsInDoubt() {
    List<Boolean> flags = new ArrayList<>();
    Request request = RoutingFixture.charge("k");
    for (Answer first : List.of(ALLOWED, busy(1), UNKNOWN)) {
      stage.resender.forward(
          request, request.position(), 100, (answer, resent) -> flags.add(resent));
      stage.answerNext(first);
      stage.keepAnswering(ALLOWED, 10);
    }
    assertThat(flags).containsExactly(false, false, true);
  }

  @Test
  void aFinishOnlyResendStartsInDoubt() {
    stage.resender.finish(RoutingFixture.charge("k"), 100, stage.answers::add);
    assertThat(((Request.Decide) stage.sent.element().request()).finishOnly()).isTrue();
    stage.keepAnswering(busy(5), 200);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void whatWasInFlightOnABrokenConnectionIsResentAtOnceUnchanged() {
    stage.call("k", 1_000);
    Request first = stage.sent.remove().request();
    assertThat(first).isEqualTo(RoutingFixture.charge("k").firstSentAt(stage.wallMillis()));
    stage.pass(10);
    stage.router.broken("a");
    stage.pass(0);

    assertThat(stage.answerNext(ALLOWED).request()).isEqualTo(first);
    assertThat(stage.answers).containsExactly(ALLOWED);
  }

  @Test
  void aFrozenLeadersCallGoesElsewhereAndIsAnsweredOnce() {
    stage.responsive.remove("a");
    stage.call("k", 5_000);
    RoutingFixture.Sent frozen = stage.sent.remove();
    stage.pass(600);
    assertThat(stage.answerNext(ALLOWED).address()).isNotEqualTo("a");
    stage.answer(frozen, ALLOWED);
    assertThat(stage.answers).containsExactly(ALLOWED);
  }

  @Test
  void anOverdueAttemptsDecisionStillCounts() {
    stage.call("k", 5_000);
    stage.pass(2_100);
    assertThat(stage.sent).hasSize(2);
    stage.answerNext(ALLOWED);
    assertThat(stage.answers).containsExactly(ALLOWED);
  }

  @Test
  void aHintIsObeyed() {
    stage.call("k", 1_000);
    stage.answerNext(busy(300));
    stage.pass(299);
    assertThat(stage.sent).isEmpty();
    stage.pass(1);
    assertThat(stage.sent).hasSize(1);
  }

  @Test
  void aHintPastTheDeadlineDoesNotDelayTheAnswer() {
    stage.call("busy", 100);
    stage.answerNext(busy(60_000));
    stage.call("moving", 100);
    stage.answerNext(moving(60_000, null));
    stage.pass(125);
    assertThat(stage.statuses()).containsExactly(Status.BUSY, Status.MOVING);
  }

  @Test
  void aMovingRangeGetsOneProbeAtATimeAndThenARamp() {
    stage.call("first", 5_000);
    stage.answerNext(moving(50, route(1, "a")));
    for (int i = 0; i < 99; i++) {
      stage.call("k" + i, 5_000);
    }
    for (int probe = 0; probe < 5; probe++) {
      assertThat(stage.sent).isEmpty();
      stage.pass(50);
      assertThat(stage.sent).hasSize(1);
      stage.answerNext(moving(50, route(1, "a")));
    }
    stage.pass(50);

    List<Integer> waves = new ArrayList<>();
    while (!stage.sent.isEmpty()) {
      waves.add(stage.sent.size());
      IntStream.range(0, stage.sent.size()).forEach(i -> stage.answerNext(ALLOWED));
    }
    assertThat(waves).containsExactly(1, 2, 4, 8, 16, 32, 37);
    assertThat(stage.resender.callsTurnedAway()).isEqualTo(100);
    assertThat(stage.resender.resends()).isEqualTo(6);
    assertThat(stage.answers).hasSize(100).containsOnly(ALLOWED);
    stage.pass(100);
    assertThat(stage.hasTimers()).isFalse();
  }

  @Test
  void aMovingRangeDoesNotHoldUpItsNeighbours() {
    Request.Decide neighbour = Request.Decide.charge("other", "k", Amounts.of("tokens", 1));
    stage.router.learn(
        new Route(9, Bounds.ofWorkspace(neighbour.position()), 2, 1, "b", RoutingFixture.NODES));
    stage.call("k", 5_000);
    stage.answerNext(moving(1_000, null));
    stage.resender.send(neighbour, 5_000, stage.answers::add);
    assertThat(stage.sent).hasSize(1);
  }

  @Test
  void callsBeyondTheBoundAreBusyAndNotSent() {
    for (int i = 0; i <= 500; i++) {
      stage.call("k" + i, 1_000);
    }
    assertThat(stage.sent).hasSize(500);
    assertThat(stage.statuses()).containsExactly(Status.BUSY);
  }

  /** Whatever the network does, a call ends once, on time, and a refusal is true of all of it. */
  @Test
  void noRandomHistoryTurnsDoubtIntoARefusal() {
    for (int seed = 0; seed < 300; seed++) {
      RoutingFixture chaos = RoutingFixture.ledByA();
      Random random = new Random(seed);
      Set<String> maybeCharged = new TreeSet<>();
      Map<String, Status> ended = new TreeMap<>();
      for (int step = 0; step < 400; step++) {
        String key = "k" + step;
        chaos.resender.send(
            RoutingFixture.charge(key),
            1 + random.nextInt(300),
            answer -> assertThat(ended.put(key, answer.status())).isNull());
        while (!chaos.sent.isEmpty() && random.nextInt(8) > 0) {
          misbehave(chaos, random, maybeCharged);
        }
        chaos.pass(random.nextInt(5));
      }
      chaos.pass(330);
      chaos.sent.forEach(sent -> maybeCharged.add(((Request.Decide) sent.request()).key()));

      assertThat(ended).as("seed %d", seed).hasSize(400);
      assertThat(maybeCharged.stream().map(ended::get))
          .as("seed %d", seed)
          .doesNotContain(Status.MOVING, Status.BUSY, Status.NO_LIMIT);
    }
  }

  private static Answer outcome(Request request, Answer first, Answer later) {
    RoutingFixture stage = RoutingFixture.ledByA();
    stage.resender.send(request, 100, stage.answers::add);
    stage.answerNext(first);
    stage.keepAnswering(later, 10);
    assertThat(stage.answers).hasSize(1);
    return stage.answers.get(0);
  }

  private static void misbehave(RoutingFixture stage, Random random, Set<String> maybeCharged) {
    RoutingFixture.Sent sent = stage.sent.remove();
    int choice = random.nextInt(11);
    if (choice < 4) {
      maybeCharged.add(((Request.Decide) sent.request()).key());
    }
    switch (choice) {
      case 0 -> stage.answer(sent, ALLOWED);
      case 1 -> stage.answer(sent, UNKNOWN);
      case 2 -> stage.router.broken(sent.address());
      case 3 -> {}
      case 4, 5 -> stage.answer(sent, busy(random.nextInt(50)));
      case 10 -> stage.answer(sent, NO_LIMIT);
      default ->
          stage.answer(
              sent,
              moving(
                  random.nextInt(3) * 10L,
                  route(random.nextInt(9), RoutingFixture.NODES.get(random.nextInt(3)))));
    }
  }
}
