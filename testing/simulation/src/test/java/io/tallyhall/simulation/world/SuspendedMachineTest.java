package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.node.Tuning;
import io.tallyhall.replication.Groups;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A minority of the machines, with default settings, stops with both clocks while a minute ends.
 */
class SuspendedMachineTest {
  private static final String SHOP = "shop";
  private static final long START_MS = Instant.parse("2030-01-01T00:00:30Z").toEpochMilli();
  private static final long MINUTE_END_MS = START_MS + 30_000;
  private static final long TTL_MS = 15_000;
  private static final int SEEDS = 3;

  enum Case {
    LEADER,
    LEADER_BESIDE_A_DEAD_FOLLOWER,
    LEADER_WHOSE_ONE_FOLLOWER_IS_SLOW,
    LEADER_THAT_CRASHES_ON_WAKING,
    FOLLOWER_WHOSE_LEADER_THEN_DIES
  }

  private World world;
  private SimulatedCluster cluster;
  private SimulatedCaller caller;

  static Stream<Arguments> cases() {
    return Stream.of(Case.values())
        .flatMap(each -> Stream.of(Arguments.of(each, false), Arguments.of(each, true)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void decidesInThePresentOnWaking(Case who, boolean losesPackets) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      start(seed, 3);
      suspendAndWake(who, losesPackets);
      assertDecidesInThePresent(seed);
    }
  }

  /** If the follower that slept took anything, it has the best log, and may lead next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoTwoOfFiveThatSleptTogether(boolean leaderDies) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      start(seed, 5);
      ask(Request.Decide.lookup(SHOP, "fill"));
      List<Machine> leaderFirst =
          cluster.machines().stream().sorted(comparing(m -> !leadsTheShop(m))).toList();
      List<Machine> sleepers = leaderFirst.subList(0, 2);
      List<Runnable> wakes = sleepers.stream().map(Machine::suspend).toList();
      List<Runnable> reconnects =
          leaderFirst.stream().skip(sleepers.size()).map(cluster::isolate).toList();
      world.runFor(20 * SECOND);
      wakes.forEach(Runnable::run);
      world.runFor(10 * MILLI);
      if (leaderDies) {
        world.after(100 * MILLI, leaderFirst.getFirst()::kill);
      }
      world.after(1_500 * MILLI, () -> reconnects.forEach(Runnable::run));
      world.after(5 * SECOND, () -> sleepers.forEach(sleeper -> sleeper.setClockJump(0)));
      assertDecidesInThePresent(seed);
    }
  }

  /** By its own clock the new leader finds a hold due, and no call has to arrive for that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFollowerThatLeaptAheadAndIsElectedStampsNothingByThatTime(int follower) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      start(seed, 3);
      assertThat(ask(decide(Op.RESERVE, "h", "roomy", 1, 1_000)).status())
          .isEqualTo(Status.ALLOWED);
      List<Machine> leaderLast =
          cluster.machines().stream().sorted(comparing(this::leadsTheShop)).toList();
      Machine leaper = leaderLast.get(follower);
      world.runFor(10 * MILLI);
      // The leap fires its timers, and answers to those would put it right at once.
      Runnable reconnect = cluster.isolate(leaper);
      leaper.leap(1_800);
      world.runFor(10 * MILLI);
      reconnect.run();
      leaderLast.getLast().kill();
      world.after(300 * MILLI, () -> leaper.setClockJump(0));

      Answer.Allowed charge = (Answer.Allowed) ask(decide(Op.CHARGE, "a", "roomy", 1, 0));

      assertThat(charge.decidedAtMs()).as("seed %d", seed).isLessThan(world.epochMillis() + 1_000);
    }
  }

  private void assertDecidesInThePresent(long seed) {
    long sentMs = world.epochMillis();
    List<Answer> inEmptyPeriod = send(decide(Op.CHARGE, "a", "full", 1, 0));
    List<Answer> charge = send(decide(Op.CHARGE, "b", "roomy", 1, 0));
    List<Answer> hold = send(decide(Op.RESERVE, "c", "roomy", 1, TTL_MS));

    for (List<Answer> answers : List.of(inEmptyPeriod, charge, hold)) {
      assertThat(await(answers))
          .as("seed %d", seed)
          .isInstanceOfSatisfying(
              Answer.Allowed.class,
              allowed -> assertThat(allowed.decidedAtMs()).isGreaterThan(sentMs - 1_000));
    }
    assertThat(ask(decide(Op.COMMIT, "c", "roomy", 1, 0)).status()).isEqualTo(Status.COMMITTED);
    Answer.Usage ended = (Answer.Usage) ask(new Request.ReadUsage(SHOP, MINUTE_END_MS - 1));
    assertThat(ended.limits()).extracting(row -> row.used()).containsExactly(10L, 0L);
  }

  private void start(long seed, int replicas) {
    world = new World(seed, START_MS, 20_000_000, null);
    Tuning usual = Tuning.DEFAULTS;
    cluster =
        new SimulatedCluster(
            world,
            replicas,
            replicas,
            MILLI,
            (_, listener) ->
                new Tuning(
                    usual.storage(),
                    usual.replication(),
                    usual.placement(),
                    UnaryOperator.identity(),
                    listener));
    cluster.machines().forEach(m -> world.after(world.newRandom().between(0, SECOND), m::start));
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, new History());
    ask(new Request.PutLimit(SHOP, "full", LimitSpec.of("full", PeriodKind.MINUTE), 10, null, 1));
    ask(new Request.PutLimit(SHOP, "roomy", LimitSpec.of("roomy", PeriodKind.MINUTE), 99, null, 2));
    assertThat(ask(decide(Op.CHARGE, "fill", "full", 10, 0)).status()).isEqualTo(Status.ALLOWED);
    world.runFor((MINUTE_END_MS - 10_000 - world.epochMillis()) * MILLI);
  }

  private void suspendAndWake(Case who, boolean losesPackets) {
    Machine leader = cluster.machines().stream().filter(this::leadsTheShop).findAny().orElseThrow();
    List<Machine> followers = cluster.machines().stream().filter(m -> !m.equals(leader)).toList();
    Machine sleeper = who == Case.FOLLOWER_WHOSE_LEADER_THEN_DIES ? followers.getFirst() : leader;
    // The caller keeps its route and its connection.
    ask(Request.Decide.lookup(SHOP, "fill"));
    if (who != Case.LEADER && sleeper.equals(leader)) {
      // Too late for the leader to notice, and in time to prevent an election.
      followers.getFirst().kill();
    }
    Runnable wake = sleeper.suspend();
    Runnable reconnect = losesPackets ? cluster.isolate(sleeper) : () -> {};
    world.runFor(20 * SECOND);
    if (who == Case.LEADER_WHOSE_ONE_FOLLOWER_IS_SLOW) {
      world.after(10 * SECOND, cluster.network().delay(followers.getLast(), SECOND, SECOND));
    }
    reconnect.run();
    wake.run();
    world.runFor(10 * MILLI);
    world.after(2 * SECOND, () -> sleeper.setClockJump(0));
    if (who == Case.FOLLOWER_WHOSE_LEADER_THEN_DIES) {
      leader.kill();
    } else if (who == Case.LEADER_THAT_CRASHES_ON_WAKING) {
      world.after(20 * MILLI, leader::kill);
      world.after(30 * MILLI, () -> cluster.machines().forEach(Machine::start));
    }
  }

  private boolean leadsTheShop(Machine machine) {
    return machine.replicas().stream()
        .filter(replica -> replica.serving() && replica.group() != Groups.DIRECTORY)
        .anyMatch(replica -> replica.bounds().contains(Position.home(SHOP)));
  }

  private Request.Decide decide(Op op, String key, String meter, long amount, long ttlMs) {
    return new Request.Decide(
        op, SHOP, key, Amounts.of(meter, amount), ttlMs, false, world.epochMillis());
  }

  private List<Answer> send(Request request) {
    List<Answer> answers = new ArrayList<>();
    caller.call(request, true, 30_000, answers::add);
    return answers;
  }

  private Answer await(List<Answer> answers) {
    assertThat(world.runUntil(() -> !answers.isEmpty(), 40 * SECOND)).isTrue();
    return answers.getFirst();
  }

  private Answer ask(Request request) {
    return await(send(request));
  }
}
