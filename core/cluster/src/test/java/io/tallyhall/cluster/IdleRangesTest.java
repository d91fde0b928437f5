package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Network;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Three nodes with many ranges that nobody calls. */
class IdleRangesTest {
  private static final int WAYS = 1_000;

  private final TestCluster cluster = new TestCluster().plan(3);

  @Test
  void moreOfThemAddNeitherTrafficNorWork() {
    // Nodes name a bounded number of sleeping ranges in turn, and these are enough to reach it.
    splitAndRest("first");
    splitAndRest("second");
    cluster.demand.set("busy", 100, 0);
    // Heartbeats grow while the load sets in, however many ranges there are.
    cluster.run(10_000);
    long bytes = growthOf(node -> node.bytes);
    long lookups = growthOf(node -> node.ranges.lookups);

    List.of("third", "fourth", "fifth", "sixth").forEach(this::splitAndRest);

    assertThat(growthOf(node -> node.bytes)).isLessThan(bytes * 11 / 10);
    assertThat(growthOf(node -> node.ranges.lookups)).isLessThan(lookups * 5 / 4);
  }

  @Test
  void threeTimesTheFirstThousandAddLessThanAQuarter() {
    splitAndRest("first");
    cluster.demand.set("busy", 100, 0);
    cluster.run(10_000);
    long bytes = growthOf(node -> node.bytes);
    long lookups = growthOf(node -> node.ranges.lookups);

    splitAndRest("second");
    splitAndRest("third");

    assertThat(growthOf(node -> node.bytes)).isLessThan(bytes * 5 / 4);
    assertThat(growthOf(node -> node.ranges.lookups)).isLessThan(lookups * 5 / 4);
  }

  @Test
  void allAreLedAgainSoonAfterANodeFallsSilentAndThenSleepBesideIt() {
    splitAndRest("idle");
    TestNode silent = cluster.node("n1");
    int groups = cluster.groups().size();

    cluster.cutOff.add(silent);

    List<TestNode> rest = cluster.nodes.subList(1, 3);
    cluster.await(
        "the others lead",
        1_000,
        () -> rest.stream().mapToInt(n -> n.cluster.replicas().led().size()).sum() == groups);
    cluster.await("they sleep", 10_000, () -> rest.stream().allMatch(IdleRangesTest::isAsleep));
  }

  @Test
  void aDeadNodesSleepingRangesElectAFewAtATime() {
    splitAndRest("first");
    splitAndRest("second");
    TestNode survivor = cluster.node("n2");
    int asleep = survivor.host.sleeping();

    cluster.node("n1").kill();
    survivor.input(
        () -> survivor.cluster.connectionLost(survivor.host, new Network.Loss("n1:1", false)));

    assertThat(asleep - survivor.host.sleeping()).isBetween(1, 256);
    int groups = survivor.host.views().size();
    cluster.await("all are led", 500, () -> cluster.groups().size() == groups);
  }

  @Test
  void afterAPowerCutTheyTakeTurnsAtElectingAndKeepTheirLeaders() {
    splitAndRest("idle");
    Map<Long, Long> leaders = leaders();
    cluster.nodes.forEach(TestNode::kill);

    cluster.node("n1").start();
    long bytesAlone = growthOf(node -> node.bytes);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::start);

    cluster.await("all are led", 5_000, () -> cluster.isWhole(3));
    assertThat(leaders()).isEqualTo(leaders);
    splitAndRest("more");
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    assertThat(growthOf(node -> node.bytes)).isLessThan(bytesAlone * 5 / 4);
  }

  @Test
  void theDirectoryKnowsTheSizeOfEach() {
    cluster.demand.set("idle", 0, 1L << 30);
    splitAndRest("idle");

    assertThat(cluster.ranges("idle"))
        .hasSize(WAYS)
        .allMatch(range -> range.bytes() > 0 && range.leader() != null);
  }

  private void splitAndRest(String workspace) {
    cluster.startAll();
    var split = new AdminRequest.Split(workspace, WAYS, null, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    cluster.run(15_000);
    cluster.await(
        "all sleep", 10_000, () -> cluster.nodes.stream().allMatch(IdleRangesTest::isAsleep));
  }

  private long growthOf(ToLongFunction<TestNode> counter) {
    long before = cluster.running().stream().mapToLong(counter).sum();
    cluster.run(10_000);
    return cluster.running().stream().mapToLong(counter).sum() - before;
  }

  private Map<Long, Long> leaders() {
    return cluster.groups().stream()
        .filter(range -> range.group() != Groups.DIRECTORY)
        .collect(Collectors.toMap(range -> range.group(), range -> range.leader()));
  }

  private static boolean isAsleep(TestNode node) {
    return node.host.sleeping() == node.cluster.replicas().all().size();
  }
}
