package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Health;
import io.tallyhall.cluster.admin.AdminReply.NodeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import io.tallyhall.storage.StorageSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** A cluster with a charge under the key "k" in each of many workspaces. */
abstract class NodesWithLanes {
  static final int WORKSPACES = 40;

  final World world =
      new World(1, Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), 50_000_000, null);
  SimulatedCluster cluster;
  SimulatedCaller caller;
  int lanes = 2;

  /** Unless empty, each founder has its own number. */
  List<Integer> lanesOfFounders = List.of();

  /** With 0 they use all their lanes, whatever the load. */
  double callsPerLane;

  StorageSettings storage = StorageSettings.TINY;

  void start(int nodes) {
    cluster =
        new SimulatedCluster(
            world,
            nodes,
            3,
            MILLI,
            (_, listener) ->
                new Tuning(
                    storage,
                    ReplicationSettings.TINY,
                    Tuning.DEFAULTS.placement().withCallsPerLane(callsPerLane),
                    UnaryOperator.identity(),
                    listener));
    cluster.useLanes(() -> lanes);
    for (int i = 0; i < nodes; i++) {
      lanes = lanesOfFounders.isEmpty() ? lanes : lanesOfFounders.get(i);
      machine(i).start();
    }
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, new History());
    for (int i = 0; i < WORKSPACES; i++) {
      ask(new Request.PutLimit("w" + i, "t", LimitSpec.of("t", PeriodKind.YEAR), 10, null, 1));
      assertThat(charge(i, "k", world.epochMillis())).isEqualTo(Status.ALLOWED);
    }
    world.runFor(10 * SECOND);
  }

  Status charge(int workspace, String key, long firstSentAtMs) {
    return ask(
        Request.Decide.charge("w" + workspace, key, Amounts.of("t", 1)).firstSentAt(firstSentAtMs));
  }

  void restart(Machine machine) {
    machine.kill();
    machine.start();
    assertThat(world.runUntil(machine::isReady, 60 * SECOND)).as(cluster::describe).isTrue();
  }

  static void deleteLane(Machine machine) {
    machine.kill();
    machine.takeFiles(
        new MemoryDisk(new SplittableRandom(1)), filesOfTheSecondLane(machine.disk()));
  }

  static List<String> filesOfTheSecondLane(MemoryDisk disk) {
    return disk.list().stream().filter(name -> name.startsWith("lane-1/")).toList();
  }

  void assertHealthy(int nodes) {
    world.runFor(5 * SECOND);
    assertThat(status())
        .extracting(Health::state, Health::nodes, Health::nodesUp)
        .containsExactly("healthy", nodes, nodes);
    assertThat(nodes()).hasSize(nodes).allMatch(node -> node.state().equals("up"));
  }

  void assertKeysAreKnown() {
    for (int i = 0; i < WORKSPACES; i++) {
      assertThat(ask(Request.Decide.lookup("w" + i, "k"))).isEqualTo(Status.FOUND);
    }
  }

  Machine machine(int index) {
    return cluster.machines().get(index);
  }

  List<NodeInfo> nodes() {
    return admin(new AdminRequest.ListNodes(), AdminReply.Nodes.class).nodes();
  }

  Health status() {
    return admin(new AdminRequest.ReadStatus(), Health.class);
  }

  <T extends AdminReply> T admin(AdminRequest request, Class<T> expected) {
    List<AdminReply> replies = new ArrayList<>();
    machine(0).input(node -> node.admin(request, replies::add));
    assertThat(world.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    assertThat(replies.getFirst()).isInstanceOf(expected);
    return expected.cast(replies.getFirst());
  }

  Status ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    caller.call(request, true, 5_000, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 20 * SECOND)).isTrue();
    return answers.getFirst().status();
  }
}
