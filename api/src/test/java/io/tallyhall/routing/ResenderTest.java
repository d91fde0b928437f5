package io.tallyhall.routing;

import static io.tallyhall.routing.Stage.ALLOWED;
import static io.tallyhall.routing.Stage.busy;
import static io.tallyhall.routing.Stage.moving;
import static io.tallyhall.routing.Stage.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResenderTest {
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "unknown", 0, null);

  private final Stage stage = Stage.ledByA();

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

  @Test
  void aFinishOnlyResendStartsInDoubt() {
    stage.resender.finish(Stage.charge("k"), 100, stage.answers::add);
    assertThat(((Request.Decide) stage.sent.element().request()).finishOnly()).isTrue();
    stage.keepAnswering(busy(5), 200);
    assertThat(stage.statuses()).containsExactly(Status.UNKNOWN);
  }

  @Test
  void whatWasInFlightOnABrokenConnectionIsResentAtOnceUnchanged() {
    stage.call("k", 1_000);
    Request first = stage.sent.remove().request();
    assertThat(first).isEqualTo(Stage.charge("k").firstSentAt(stage.wallMillis()));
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
    Stage.Sent frozen = stage.sent.remove();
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
        new Route(9, Bounds.ofWorkspace(neighbour.position()), 2, 1, "b", Stage.NODES));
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
      Stage chaos = Stage.ledByA();
      Random random = new Random(seed);
      Set<String> maybeCharged = new TreeSet<>();
      Map<String, Status> ended = new TreeMap<>();
      for (int step = 0; step < 400; step++) {
        String key = "k" + step;
        chaos.resender.send(
            Stage.charge(key),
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
          .doesNotContain(Status.MOVING, Status.BUSY);
    }
  }

  private static void misbehave(Stage stage, Random random, Set<String> maybeCharged) {
    Stage.Sent sent = stage.sent.remove();
    int choice = random.nextInt(10);
    if (choice < 4) {
      maybeCharged.add(((Request.Decide) sent.request()).key());
    }
    switch (choice) {
      case 0 -> stage.answer(sent, ALLOWED);
      case 1 -> stage.answer(sent, UNKNOWN);
      case 2 -> stage.router.broken(sent.address());
      case 3 -> {}
      case 4, 5 -> stage.answer(sent, busy(random.nextInt(50)));
      default ->
          stage.answer(
              sent,
              moving(
                  random.nextInt(3) * 10L,
                  route(random.nextInt(9), Stage.NODES.get(random.nextInt(3)))));
    }
  }
}
