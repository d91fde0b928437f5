package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.node.admission.Admission;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.simulation.backup.SimulatedAccess;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.load.SimulatedCaller;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.storage.StorageSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** One workspace on three nodes with default settings, and a caller as patient as a forwarder. */
abstract class ShopOnThreeNodes {
  static final String SHOP = "shop";
  private static final long START_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  static final long FORWARDER_TIMEOUT_MS = 2_000;
  private static final int MOST_ROUND_TRIPS = 40;

  World world;
  SimulatedCluster cluster;
  SimulatedCaller caller;
  StorageSettings storage = Tuning.DEFAULTS.storage();
  PlacementSettings placement = Tuning.DEFAULTS.placement();
  BiFunction<Machine, StateMachine.Factory, StateMachine.Factory> around = (_, ranges) -> ranges;
  int room = Admission.MOST_ROOM;
  long patienceNanos = 10 * SECOND;

  /** For each allowed charge, how far its stamp was ahead of the true time of its answer. */
  final List<Long> leadsMs = new ArrayList<>();

  void slowDown(long roundTripMs, int ways) {
    start(ways);
    cluster.network().delay(cluster.machines().get(1), 0, roundTripMs * MILLI);
    world.runFor(3 * SECOND);
    cluster.machines().get(2).kill();
    world.runFor(40 * SECOND);
    patienceNanos = MOST_ROUND_TRIPS * roundTripMs * MILLI;
  }

  void start(int ways) {
    startAmong(3, ways);
  }

  /** The cluster has that many nodes, and each range lies on three. */
  void startAmong(int nodes, int ways) {
    found(nodes, START_MS);
    expect(put(1_000), Status.OK);
    if (ways > 1) {
      List<Object> replies = new ArrayList<>();
      var split = new AdminRequest.Split(SHOP, ways, null, 0);
      cluster.machines().getFirst().input(node -> node.admin(split, replies::add));
      assertThat(world.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    }
    world.runFor(10 * SECOND);
  }

  /** An empty cluster in a new world. */
  void found(int nodes, long startMs) {
    world = new World(1, startMs, 20_000_000, null);
    Tuning usual = Tuning.DEFAULTS;
    cluster =
        new SimulatedCluster(
            world,
            nodes,
            3,
            MILLI,
            (machine, listener) ->
                new Tuning(
                    storage,
                    usual.replication(),
                    placement,
                    ranges -> around.apply(machine, ranges),
                    listener));
    cluster.machines().forEach(machine -> machine.leastRoom = machine.mostRoom = room);
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, new History());
  }

  /** Before the start. Only a watched replica meets a planted bug. */
  void watchReplicas() {
    ReplicaWatch[] watch = {null};
    around =
        (machine, ranges) -> {
          watch[0] = watch[0] == null ? new ReplicaWatch(world, new LoggedPeriods()) : watch[0];
          return watch[0].watch(machine, ranges);
        };
  }

  void runCommand(SimulatedAccess.Command<?> command) {
    var access = new SimulatedAccess(world, cluster);
    assertThat(access.run("the command", command)).as(access::failure).isPresent();
  }

  Machine homeLeader() {
    return cluster.machines().stream()
        .filter(
            machine ->
                machine.replicas().stream()
                    .filter(replica -> replica.serving() && replica.group() != Groups.DIRECTORY)
                    .anyMatch(replica -> replica.bounds().contains(Position.home(SHOP))))
        .findAny()
        .orElseThrow();
  }

  void expect(Request request, Status status) {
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

  void assertNoStampWasAhead() {
    assertThat(leadsMs).hasSizeGreaterThan(100);
    assertThat(leadsMs.stream().max(Long::compare).orElseThrow()).isLessThan(1_000);
  }

  void keepCharging(int number) {
    caller.call(
        Request.Decide.charge(SHOP, "key" + number, tokens(1)),
        true,
        10_000,
        answer -> {
          if (answer instanceof Answer.Allowed allowed) {
            leadsMs.add(allowed.decidedAtMs() - world.epochMillis());
          }
        });
    world.after(50 * MILLI, () -> keepCharging(number + 1));
  }

  static Request put(long size) {
    return new Request.PutLimit(
        SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MONTH), size, null, size);
  }

  static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
