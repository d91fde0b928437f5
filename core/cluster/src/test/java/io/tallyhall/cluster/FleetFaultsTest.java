package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.SplitPoints;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A third of the nodes found a cluster and the rest join. Under clients' load, a sixth of one zone
 * loses power, another zone is cut off for longer than a node takes to count as dead, and the
 * directory's leader is killed. With {@code -Dnodes} it gives the figures in core/cluster.md.
 */
class FleetFaultsTest {
  private static final int NODES = Integer.getInteger("nodes", 135);
  private static final int WORKSPACES = 16 * NODES;

  private final TestCluster cluster = new TestCluster().plan(NODES / 3).plan(NODES - NODES / 3);
  private RangeMessageTraffic traffic;
  private boolean swamped;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyWorkspaceIsReachableAfterwards(boolean directoryAnswers) {
    form();
    cluster.demand.setSkewed(WORKSPACES, 80 * NODES);
    cluster.demand.set(RangeMessageTraffic.HOT, 1_500, 0);
    traffic = new RangeMessageTraffic(cluster, NODES / 17, WORKSPACES);
    pass("load", 5);
    swamped = !directoryAnswers;
    cluster.ask(
        cluster.nodes.getLast(), new AdminRequest.Split(RangeMessageTraffic.HOT, 16, null, 0));
    pass("split", 10);

    TestNode leader = cluster.directoryLeader();
    List<String> otherZones =
        cluster.nodes.stream()
            .map(node -> node.zone)
            .distinct()
            .filter(zone -> !zone.equals(leader.zone))
            .toList();
    cutPower(otherZones.getFirst(), leader);
    pass("power cut", 20);
    cluster.cutOff.addAll(inZone(otherZones.getLast()));
    pass("partition", 32);
    cluster.cutOff.clear();
    pass("healed", 10);
    leader.kill();
    pass("leader killed", 10);
    traffic.stop();

    Set<String> unreachable = traffic.unreachable();
    Set<String> unknown = traffic.unreachableByANewClient();
    System.out.printf(
        "Of %d workspaces %d are unreachable, %d of them leaderless, and %d by a new client%n",
        WORKSPACES,
        unreachable.size(),
        unreachable.stream().filter(this::lacksALeader).count(),
        unknown.size());
    assertThat(unreachable).isEmpty();
    assertThat(unknown).isEmpty();
  }

  private void form() {
    cluster.latencyNanos = 5_000_000;
    int machines = NODES / 3;
    for (int i = 0; i < NODES; i++) {
      TestNode node = cluster.nodes.get(i);
      node.machine = "machine" + i % machines;
      node.zone = "zone" + i % machines % 3;
    }
    cluster.nodes.subList(0, machines).forEach(TestNode::start);
    cluster.await(
        "it is founded", 60_000, () -> cluster.running().stream().allMatch(TestNode::isReady));
    cluster.startAll().run(5_000);
  }

  /** The worst choice: the machines that share ranges with the node that is to be killed. */
  private void cutPower(String zone, TestNode doomed) {
    Set<Long> peers = doomed.cluster.replicas().peers();
    Set<String> machines =
        inZone(zone).stream()
            .sorted(Comparator.comparing(node -> !peers.contains(node.id())))
            .map(node -> node.machine)
            .distinct()
            .limit(NODES / 51)
            .collect(Collectors.toSet());
    inZone(zone).stream().filter(node -> machines.contains(node.machine)).forEach(TestNode::unplug);
  }

  private void pass(String phase, int seconds) {
    cluster.nodes.forEach(node -> node.served.clear());
    for (int second = 0; second < seconds; second++) {
      if (swamped) {
        cluster.directoryReplicas().forEach(TestNode::ignoreDirectoryCalls);
      }
      keepRangesMoving();
      cluster.run(1_000);
    }
    List<TestNode> replicas = cluster.directoryReplicas();
    System.out.printf(
        "%s: a directory replica has up to %d sockets and %d calls a second;"
            + " undecided so far: %s hot, %s others%n",
        phase,
        replicas.stream().mapToLong(cluster.connections::sockets).max().orElse(0),
        replicas.stream().mapToLong(TestNode::directoryCalls).max().orElse(0) / seconds,
        traffic.hot,
        traffic.others);
  }

  private boolean lacksALeader(String workspace) {
    return SplitPoints.spread(Position.home(workspace), 64).stream()
        .limit(64)
        .anyMatch(position -> cluster.leaderOf(position).isEmpty());
  }

  private void keepRangesMoving() {
    for (int i = 0; i < NODES / 40; i++) {
      cluster.demand.set("w" + cluster.random.nextInt(NODES), cluster.random.nextInt(60), 0);
    }
  }

  private List<TestNode> inZone(String zone) {
    return cluster.nodes.stream().filter(node -> node.zone.equals(zone)).toList();
  }
}
