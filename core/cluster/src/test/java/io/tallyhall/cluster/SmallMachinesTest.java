package io.tallyhall.cluster;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * A large cluster in which frames and handshakes take time, and somebody asks for its status every
 * second. Trouble must not make work for the nodes that have it. With {@code -Dnodes=750} it gives
 * the figures in journal/control-plane-under-load.md.
 */
class SmallMachinesTest {
  private static final int NODES = Integer.getInteger("nodes", 135);
  private static final long SECOND_NANOS = 1_000_000_000;

  private final TestCluster cluster = new TestCluster().plan(NODES);
  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void statusStaysRightThroughStallsAPowerCutAndTheLossOfAZone() {
    form();
    watch("calm", 5, 0, 0);
    softly.assertThat(cluster.directoryLeader().workNanos).isLessThan(5 * SECOND_NANOS / 3);

    cluster.connections.work(relays().getFirst(), 2 * SECOND_NANOS);
    watch("a relay stalls", 8, 0, 24);

    cluster.directoryReplicas().forEach(node -> cluster.connections.work(node, 6 * SECOND_NANOS));
    watch("the directory stalls", 20, 16, 60);

    List<TestNode> directory = cluster.directoryReplicas();
    TestNode relay = relays().getFirst();
    relay.unplug();
    cluster.running().stream()
        .filter(node -> node.zone.equals(relay.zone) && !directory.contains(node))
        .limit(NODES / 20)
        .forEach(TestNode::unplug);
    watch("a twentieth lose power", 40, 10, 200);
    softly.assertThat(unrepaired()).as("ranges that are not repaired").isEmpty();

    String leaders = cluster.directoryLeader().zone;
    String lost = leaders.equals("zone0") ? "zone1" : "zone0";
    cluster.nodes.stream().filter(node -> node.zone.equals(lost)).forEach(cluster.cutOff::add);
    watch("a zone is cut off", 14, 10, 200);
    softly.assertAll();
  }

  @Test
  void theStallOfARelayWithManyCallersCostsFewHandshakes() {
    form();
    cluster.connections.work(busiestRelay(), 2 * SECOND_NANOS);
    watch("a busy relay stalls", 8, 0, 8);
    softly.assertAll();
  }

  /** With 75 s between the faults, and enough other work to fill the usual node by half. */
  @Test
  void onBusyMachinesTheDirectoryKeepsItsLeaderThroughARepairAndTheReturnOfAZone() {
    form();
    workForEachReplica();
    watch("busy", 5, 0, 200);
    TestNode leader = cluster.directoryLeader();
    long term = leader.host.view(Groups.DIRECTORY).term();

    cluster.connections.work(leader, 2 * SECOND_NANOS);
    watch("its leader stalls", 6, 0, 200);

    List<String> others = new ArrayList<>(List.of("zone0", "zone1", "zone2"));
    others.remove(leader.zone);
    // The directory loses a replica too.
    Stream.concat(cluster.directoryReplicas().stream(), cluster.running().stream())
        .filter(node -> node.zone.equals(others.getFirst()))
        .distinct()
        .limit(NODES / 20)
        .toList()
        .forEach(TestNode::unplug);
    watch("a twentieth lose power", 30, 10, 200);
    for (int second = 30; second < 75 && !unrepaired().isEmpty(); second += 5) {
      watch("the repair from second " + second, 5, 0, 200);
    }
    softly.assertThat(unrepaired()).as("ranges that are not repaired").isEmpty();

    cluster.running().stream()
        .filter(node -> node.zone.equals(others.getLast()))
        .forEach(cluster.cutOff::add);
    watch("a zone is cut off", 12, 10, 200);
    cluster.cutOff.clear();
    watch("the zone returns", 15, 10, 200);
    softly.assertThat(leader.host.view(Groups.DIRECTORY).term()).isEqualTo(term);
    softly.assertAll();
  }

  private void workForEachReplica() {
    for (TestNode node : cluster.running()) {
      Load load = node.cluster.load();
      cluster.connections.work(node, (load.replicas() + load.leaders()) * 2_000_000L);
    }
    cluster.at(cluster.nanos() + SECOND_NANOS / 10, this::workForEachReplica);
  }

  private List<RangeDescriptor> unrepaired() {
    Set<Long> running = cluster.running().stream().map(TestNode::id).collect(toSet());
    return cluster.groups().stream()
        .filter(group -> group.voters().size() < 3 || !running.containsAll(group.voters()))
        .toList();
  }

  /** The costs are about those of a node with a fifth of a core. */
  private void form() {
    for (int i = 0; i < NODES; i++) {
      cluster.nodes.get(i).machine = "machine" + i / 3;
      cluster.nodes.get(i).zone = "zone" + i / 3 % 3;
    }
    cluster.startAll();
    cluster.await(
        "the directory's replicas have given their ranges away",
        30_000,
        () -> cluster.directoryReplicas().stream().allMatch(node -> node.host.views().size() == 1));
    cluster.run(2_000);
    lookUpARoute();
    cluster.run(Math.max(4_000, 30L * NODES));
    assertThat(cluster.isWhole(3)).isTrue();
    cluster.connections.handshakeNanos = 50_000_000;
    cluster.connections.frameNanos = bytes -> 750_000 + 200L * bytes;
  }

  private void watch(String phase, int seconds, int rightAfter, int mostHandshakes) {
    for (TestNode node : cluster.nodes) {
      node.handshakes = 0;
      node.workNanos = 0;
    }
    List<TestNode> up =
        cluster.running().stream().filter(node -> !cluster.cutOff.contains(node)).toList();
    List<List<AdminReply>> reads = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      TestNode asked = up.get(cluster.random.nextInt(up.size()));
      List<AdminReply> read = cluster.ask(asked, new AdminRequest.ReadStatus());
      reads.add(read);
      cluster.at(
          cluster.nanos() + 5 * SECOND_NANOS,
          () -> softly.assertThat(read).as("%s: a read within 5 s", phase).isNotEmpty());
      lookUpARoute();
      cluster.run(1_000);
    }
    long work = up.stream().mapToLong(node -> node.workNanos).max().orElseThrow();
    cluster.await("all are answered", 60_000, () -> reads.stream().noneMatch(List::isEmpty));
    List<Integer> wrong = new ArrayList<>();
    int stale = 0;
    for (int second = 0; second < seconds; second++) {
      var health = (AdminReply.Health) reads.get(second).getFirst();
      stale += health.stale() ? 1 : 0;
      if (health.nodes() != NODES || health.nodesUp() != up.size()) {
        wrong.add(second);
      }
    }
    long handshakes = up.stream().mapToLong(node -> node.handshakes).max().orElseThrow();
    System.out.printf(
        "%s: wrong at %s, %d of %d stale; the most on a node: %d handshakes, %d%% busy%n",
        phase, wrong, stale, seconds, handshakes, 100 * work / (seconds * SECOND_NANOS));
    softly.assertThat(wrong).as("%s: wrong reads", phase).allMatch(at -> at < rightAfter);
    softly.assertThat(handshakes).as("%s: handshakes", phase).isLessThanOrEqualTo(mostHandshakes);
  }

  private void lookUpARoute() {
    cluster.nodes.forEach(
        node -> node.input(() -> node.cluster.finder().route(Position.home("w"))));
  }

  /** The last relay has only a few callers, whose handshakes would show nothing. */
  private TestNode busiestRelay() {
    return Collections.max(relays(), Comparator.comparingLong(this::callersOf));
  }

  private long callersOf(TestNode relay) {
    return cluster.running().stream()
        .filter(node -> node.cluster.base().directory.relays().indexOf(relay.id()) == 0)
        .count();
  }

  private List<TestNode> relays() {
    return cluster.running().stream()
        .filter(node -> node.cluster.base().directory.relays().indexOf(node.id()) == 0)
        .toList();
  }
}
