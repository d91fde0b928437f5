package io.tallyhall.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An outage must not look healthy. */
class OutageReportTest {
  @Test
  void theLastOfThreeNodesSaysThatNothingDecides() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode survivor = cluster.node("n1");
    cluster.demand.setSkewed(100, 150);
    cluster.admin(survivor, new AdminRequest.Split("hot", 128, true, 0), AdminReply.Ranges.class);
    cluster.run(3_000);
    assertThat(health(cluster, survivor).state()).isEqualTo("healthy");

    cluster.node("n2").kill();
    for (int step = 0; step < 50; step++) {
      cluster.run(100);
      assertThat(survivor.isReady()).isTrue();
    }
    assertThat(health(cluster, survivor).state()).isEqualTo("degraded");

    cluster.node("n3").kill();
    cluster.run(5_000);
    AdminReply.Health health = health(cluster, survivor);
    assertThat(survivor.isReady()).isFalse();
    assertThat(health.state()).isEqualTo("unavailable");
    assertThat(health.unavailableRanges()).isEqualTo(health.ranges()).isGreaterThan(128);
    AdminReply.Ranges listed = ranges(cluster, survivor);
    assertThat(listed.stale()).isTrue();
    assertThat(listed.ranges())
        .hasSize(health.ranges())
        .allMatch(range -> range.leader() == null && range.requestsPerS() == 0);

    cluster.startAll().run(3_000);
    assertThat(health(cluster, survivor).unavailableRanges()).isZero();
  }

  @Test
  void aRangeElsewhereThatHasLostItsMajorityIsListedWithoutALeader() {
    TestCluster cluster = TestCluster.ready(9);
    TestNode asked = cluster.directoryLeader();
    List<String> directory = cluster.directoryReplicas().stream().map(node -> node.name).toList();
    AdminReply.RangeInfo victim =
        ranges(cluster, asked).ranges().stream()
            .filter(range -> range.replicas().stream().noneMatch(directory::contains))
            .findFirst()
            .orElseThrow();
    victim.replicas().stream()
        .filter(name -> !name.equals(victim.leader()))
        .forEach(name -> cluster.node(name).kill());
    cluster.run(5_000);

    assertThat(asked.isReady()).isTrue();
    assertThat(health(cluster, asked).state()).isEqualTo("partly_unavailable");
    AdminReply.Ranges listed = ranges(cluster, asked);
    assertThat(listed.stale()).isFalse();
    assertThat(listed.ranges())
        .filteredOn(range -> range.leader() == null)
        .hasSize(health(cluster, asked).unavailableRanges())
        .anyMatch(range -> range.id() == victim.id());
  }

  @Test
  void aDirectoryReplicaThatIsFarBehindDoesNotAnswerForALeaderThatIsGone() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode leader = cluster.directoryLeader();
    TestNode asked =
        cluster.running().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    RangeDescriptor known = requireNonNull(asked.cluster.base().routes.get(Groups.DIRECTORY));
    var newer =
        new RangeDescriptor(
            known.group(),
            known.bounds(),
            known.generation() + 1,
            known.term(),
            leader.id(),
            known.voters(),
            List.of());
    asked.cluster.base().routes.learn(new RangePage(List.of(newer), List.of()));
    cluster.running().stream().filter(node -> !node.equals(asked)).forEach(TestNode::kill);
    cluster.run(5_000);

    AdminReply.Health health = health(cluster, asked);

    assertThat(health.stale()).isTrue();
    assertThat(health.directoryLeader()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "5, 3", "9, 2", "9, 3", "20, 3"})
  void everySurvivorCountsTheWholeOutageThoughTheDirectoryIsLostToo(int size, int lostOfDirectory) {
    TestCluster cluster = new TestCluster();
    // Asking every survivor takes over 30 s, and a repair meanwhile would change the outage.
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 600_000, true);
    cluster.plan(size).startAll();
    cluster.run(15_000);
    int ranges = health(cluster, cluster.node("n1")).ranges();
    List<RangeDescriptor> all = cluster.groups();
    cluster.directoryReplicas().stream().limit(lostOfDirectory).forEach(TestNode::kill);
    cluster.running().getLast().kill();
    cluster.run(5_000);
    List<Long> up = cluster.running().stream().map(TestNode::id).toList();
    boolean mayHaveSplitUnheard =
        all.stream()
            .filter(group -> group.group() != Groups.DIRECTORY)
            .anyMatch(group -> group.voters().stream().filter(up::contains).count() < 2);

    List<Long> led = cluster.groups().stream().map(RangeDescriptor::group).toList();
    for (TestNode asked : cluster.running()) {
      AdminReply.Health health = health(cluster, asked);
      assertThat(health.stale()).isTrue();
      assertThat(health.partial()).isEqualTo(mayHaveSplitUnheard);
      assertThat(health.nodes()).isEqualTo(size);
      assertThat(health.nodesUp()).isEqualTo(cluster.running().size());
      assertThat(health.ranges()).isEqualTo(ranges);
      assertThat(health.unavailableRanges()).isEqualTo(ranges - led.size()).isPositive();
      assertThat(ranges(cluster, asked).ranges())
          .hasSize(ranges)
          .allMatch(
              range ->
                  led.contains(range.id())
                      ? range.leader() != null && cluster.node(range.leader()).isUp()
                      : range.leader() == null);
      assertThat(nodes(cluster, asked))
          .hasSize(size)
          .allMatch(node -> node.state().equals(cluster.node(node.name()).isUp() ? "up" : "down"));
    }
  }

  @ParameterizedTest
  @CsvSource({"5", "12"})
  void aNodeThatRestartsWithoutTheDirectoryLearnsTheOutageFromItsPeers(int size) {
    TestCluster cluster = TestCluster.ready(size);
    cluster.run(15_000);
    cluster.directoryReplicas().forEach(TestNode::kill);
    cluster.run(5_000);
    TestNode asked = cluster.running().getFirst();
    AdminReply.Health before = health(cluster, asked);

    restart(List.of(asked));
    cluster.run(5_000);
    AdminReply.Ranges listed = ranges(cluster, asked);
    assertThat(listed.partial()).as("the directory's nodes had ranges to themselves").isTrue();
    assertThat(listed.ranges())
        .hasSize(before.ranges())
        .filteredOn(range -> range.leader() == null)
        .hasSizeGreaterThanOrEqualTo(before.unavailableRanges());

    restart(List.of(asked));
    cluster.run(5_000);
    AdminReply.Health after = health(cluster, asked);
    assertThat(after.partial()).isTrue();
    assertThat(after.nodes()).isEqualTo(size);
    assertThat(after.ranges()).isEqualTo(before.ranges());
    assertThat(after.unavailableRanges()).isGreaterThanOrEqualTo(before.unavailableRanges());
  }

  @Test
  void rangesThatDiedJustAfterASplitAreCountedOrSaidToBeMissing() {
    TestCluster cluster = TestCluster.ready(9);
    cluster.run(15_000);
    List<TestNode> directory = cluster.directoryReplicas();
    for (int workspace = 0; workspace < 6; workspace++) {
      var split = new AdminRequest.Split("w" + workspace, 8, true, 0);
      cluster.admin(cluster.directoryLeader(), split, AdminReply.Ranges.class);
    }
    int ranges = cluster.groups().size() - 1;
    directory.forEach(TestNode::kill);
    cluster.run(5_000);

    for (TestNode asked : cluster.running()) {
      AdminReply.Health health = health(cluster, asked);
      assertThat(health.partial() || health.ranges() == ranges).as(asked.name).isTrue();
      AdminReply.Ranges listed = ranges(cluster, asked);
      assertThat(listed.partial() || listed.ranges().size() == ranges).as(asked.name).isTrue();
    }
  }

  @Test
  void aDeadNodeThatWasReplacedIsNotDroppedFromTheCountUnsaid() {
    TestCluster cluster = TestCluster.ready(9);
    List<TestNode> directory = cluster.directoryReplicas();
    cluster.running().stream()
        .filter(node -> !directory.contains(node))
        .findFirst()
        .orElseThrow()
        .kill();
    cluster.await("the repair", 90_000, () -> cluster.isWhole(3));
    cluster.run(30_000);
    cluster.directoryReplicas().forEach(TestNode::kill);
    cluster.run(5_000);

    for (TestNode asked : cluster.running()) {
      AdminReply.Health health = health(cluster, asked);
      assertThat(health.partial() || health.nodes() == 9).as(asked.name).isTrue();
    }
  }

  @Test
  void aNodeThatKnowsOnlyPartOfTheClusterSaysSo() {
    TestCluster cluster = TestCluster.ready(12);
    List<TestNode> directory = cluster.directoryReplicas();
    TestNode asked =
        cluster.running().stream()
            .filter(node -> !directory.contains(node))
            .findFirst()
            .orElseThrow();
    directory.forEach(TestNode::kill);
    restart(cluster.running());
    cluster.run(2_000);

    AdminReply.Health health = health(cluster, asked);
    assertThat(health.partial()).isTrue();
    assertThat(ranges(cluster, asked).partial()).isTrue();
    assertThat(health.state()).isIn("partly_unavailable", "unavailable");
  }

  @Test
  void aNodeThatKnowsNoRangeDoesNotCallAnOutageHealthy() {
    TestCluster cluster = TestCluster.ready(3);
    List<TestNode> all = cluster.running();
    TestNode asked = all.getFirst();
    var first = asked.disk;
    asked.wipe();
    restart(all);
    cluster.run(2_000);
    var secondWithoutReplicas = asked.disk;
    // The first disk ends the outage, and is replaced by one that the second has not heard of.
    asked.kill();
    asked.disk = first;
    asked.start();
    cluster.run(5_000);
    asked.wipe();
    asked.start();
    cluster.await("the repair", 90_000, () -> cluster.isWhole(3));
    all.forEach(TestNode::kill);
    asked.disk = secondWithoutReplicas;
    for (TestNode node : all) {
      node.start();
      node.ignoreDirectoryCalls();
      node.cluster.base().rpc.serve(DirectoryProtocol.HEALTH, (_, _, _) -> {});
    }
    cluster.run(500);

    AdminReply.Health health = health(cluster, asked);

    assertThat(health.state()).as("%s", health).isEqualTo("unavailable");
    assertThat(health.partial()).isTrue();
    assertThat(health.unavailable()).map(AdminReply.Wait::range).containsExactly(Groups.DIRECTORY);
  }

  @Test
  void rangesThatCannotElectMayHaveASplitInTheirLogs() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n3").kill();
    restart(cluster.running());
    cluster.run(5_000);

    AdminReply.Health health = health(cluster, cluster.node("n1"));
    assertThat(health.state()).isEqualTo("unavailable");
    assertThat(health.partial()).isTrue();
  }

  @Test
  void aNewDirectoryLeaderDoesNotBringADeadNodeBackToLife() {
    TestCluster cluster = TestCluster.ready(9);
    List<TestNode> directory = cluster.directoryReplicas();
    TestNode dead =
        cluster.running().stream()
            .filter(node -> !directory.contains(node))
            .findFirst()
            .orElseThrow();
    dead.kill();
    cluster.run(4_000);
    cluster.directoryLeader().kill();

    TestNode asked = cluster.running().getLast();
    for (int step = 0; step < 10; step++) {
      assertThat(health(cluster, asked).nodesUp()).isEqualTo(7);
      assertThat(nodes(cluster, asked)).filteredOn(node -> node.state().equals("down")).hasSize(2);
      assertThat(ranges(cluster, asked).ranges())
          .noneMatch(range -> dead.name.equals(range.leader()));
    }
  }

  @Test
  void theDirectoryIsNotCountedAmongTheRangesThatAreShortOfReplicas() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n2").kill();
    cluster.run(5_000);

    AdminReply.Health health = health(cluster, cluster.node("n1"));
    assertThat(health.underReplicated()).isEqualTo(health.ranges());
    assertThat(health.directoryUnderReplicated()).isTrue();
  }

  @Test
  void nodesThatAnswerCountAsUpThoughThereAreTooManyToAskAndTheDirectoryHearsNone() {
    TestCluster cluster = new TestCluster().plan(45).plan(90);
    cluster
        .startAll()
        .await(
            "all are ready", 60_000, () -> cluster.running().stream().allMatch(TestNode::isReady));
    for (int second = 0; second < 8; second++) {
      cluster.directoryReplicas().forEach(TestNode::ignoreDirectoryCalls);
      cluster.run(1_000);
    }
    TestNode asked = cluster.directoryLeader();

    AdminReply.Health health = health(cluster, asked);

    assertThat(health.partial()).isTrue();
    assertThat(health.nodesUp()).isGreaterThan(asked.cluster.replicas().peers().size());
  }

  private static void restart(List<TestNode> nodes) {
    nodes.forEach(TestNode::kill);
    nodes.forEach(TestNode::start);
  }

  private static List<AdminReply.NodeInfo> nodes(TestCluster cluster, TestNode asked) {
    return cluster.admin(asked, new AdminRequest.ListNodes(), AdminReply.Nodes.class).nodes();
  }

  private static AdminReply.Health health(TestCluster cluster, TestNode asked) {
    return cluster.admin(asked, new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }

  private static AdminReply.Ranges ranges(TestCluster cluster, TestNode asked) {
    return cluster.admin(asked, new AdminRequest.ListRanges(null), AdminReply.Ranges.class);
  }
}
