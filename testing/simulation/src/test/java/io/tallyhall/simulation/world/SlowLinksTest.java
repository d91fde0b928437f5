package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.node.admission.ConcurrencyLimiter;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three nodes is dead and another far away. The caller is as patient as a forwarder. */
class SlowLinksTest {
  private static final String SHOP = "shop";
  private static final long START_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final long FORWARDER_TIMEOUT_MS = 2_000;
  private static final long HOUR_MS = 3_600_000;
  private static final int MOST_ROUND_TRIPS = 40;

  private World world;
  private SimulatedCluster cluster;
  private SimulatedCaller caller;
  private long patienceNanos = 10 * SECOND;

  @ParameterizedTest
  @CsvSource({"300, 4", "1100, 1", "1100, 4", "2000, 4", "3000, 1", "3000, 4"})
  void everyKindOfCallIsDecided(long roundTripMs, int ways) {
    slowDown(roundTripMs, ways);

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    for (String key : List.of("a", "b", "c")) {
      expect(Decide.reserve(SHOP, key, tokens(300), HOUR_MS), Status.ALLOWED);
    }
    expect(Decide.extend(SHOP, "a", 2 * HOUR_MS), Status.EXTENDED);
    expect(Decide.check(SHOP, tokens(100)), Status.ALLOWED);
    for (String key : List.of("d", "e", "f")) {
      world.runFor(patienceNanos);
      expect(Decide.charge(SHOP, key, tokens(101)), Status.DENIED);
    }
    expect(Decide.commit(SHOP, "b", tokens(500)), Status.COMMITTED);
    expect(new Request.Grant(SHOP, "tokens", "gift", 1_000), Status.GRANTED);
    expect(put(5), Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"1100, 1", "3000, 1", "1100, 4", "3000, 4"})
  void soAreChangesAndDenialsWhileHoldsKeepExpiring(long roundTripMs, int ways) {
    slowDown(roundTripMs, ways);
    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    abandonHolds(0);
    world.runFor(30 * SECOND);

    expect(new Request.ReadUsage(SHOP, null), Status.OK);
    expect(put(2_000), Status.OK);
    expect(Decide.charge(SHOP, "large", tokens(2_001)), Status.DENIED);
  }

  /** A known issue: when the first call is no longer slow, this fails, and should demand that. */
  @Test
  void expectedToFailTheFirstReadTakesTwoRoundTripsLikeAnyOther() {
    slowDown(3_000, 1);
    patienceNanos = 2 * 3_000 * MILLI + SECOND;

    assertThatThrownBy(() -> expect(new Request.ReadUsage(SHOP, null), Status.OK))
        .isInstanceOf(AssertionError.class);
  }

  private void abandonHolds(int number) {
    Request reserve = Decide.reserve(SHOP, "abandoned" + number, tokens(1), 20_000);
    caller.call(reserve, true, FORWARDER_TIMEOUT_MS, _ -> {});
    world.after(500 * MILLI, () -> abandonHolds(number + 1));
  }

  private void slowDown(long roundTripMs, int ways) {
    start(ways);
    cluster.network().delay(cluster.machines().get(1), 0, roundTripMs * MILLI);
    world.runFor(3 * SECOND);
    cluster.machines().get(2).kill();
    world.runFor(40 * SECOND);
    patienceNanos = MOST_ROUND_TRIPS * roundTripMs * MILLI;
  }

  private void start(int ways) {
    world = new World(1, START_MS, 20_000_000, null);
    Tuning usual = Tuning.DEFAULTS;
    cluster =
        new SimulatedCluster(
            world,
            3,
            3,
            MILLI,
            (_, listener) ->
                new Tuning(
                    usual.storage(),
                    usual.replication(),
                    usual.placement(),
                    UnaryOperator.identity(),
                    listener));
    cluster.machines().forEach(machine -> machine.leastRoom = ConcurrencyLimiter.MOST_ROOM);
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, new History());
    expect(put(1_000), Status.OK);
    if (ways > 1) {
      List<Object> replies = new ArrayList<>();
      var split = new AdminRequest.Split(SHOP, ways, null, 0);
      cluster.machines().getFirst().input(node -> node.admin(split, replies::add));
      assertThat(world.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    }
    world.runFor(10 * SECOND);
  }

  private void expect(Request request, Status status) {
    List<Answer> answers = new ArrayList<>();
    resend(request, answers);
    world.runUntil(() -> !answers.isEmpty(), patienceNanos);
    assertThat(answers).as("%s", request).extracting(Answer::status).containsExactly(status);
  }

  private void resend(Request request, List<Answer> decided) {
    caller.call(
        request,
        true,
        FORWARDER_TIMEOUT_MS,
        answer -> {
          if (answer instanceof Answer.Retry) {
            world.after(200 * MILLI, () -> resend(request, decided));
          } else {
            decided.add(answer);
          }
        });
  }

  private static Request put(long size) {
    return new Request.PutLimit(
        SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MONTH), size, null, size);
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
