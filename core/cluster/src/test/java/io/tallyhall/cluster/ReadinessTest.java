package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a restarted node is ready, the next may be taken away. */
class ReadinessTest {
  private static final PlacementSettings NO_BALANCING =
      new PlacementSettings(4, 200, 2L << 30, 30_000, false);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aNodeWaitsForRangesThatItsDiskKnowsNothingOf(int seed) {
    TestCluster cluster = new TestCluster(seed).plan(3).startAll();
    TestNode node = cluster.node("n3");
    cluster.run(2_000);
    MemoryDisk beforeTheSplit = node.disk.copy();
    var split = new AdminRequest.Split("wide", 2, true, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    cluster.run(5_000);
    List<Long> groups = cluster.groups().stream().map(RangeDescriptor::group).toList();

    node.kill();
    node.disk = beforeTheSplit;
    node.start();
    cluster.await("it is ready", 30_000, node::isReady);

    assertThat(node.host.views())
        .allMatch(view -> view.bounds() != null)
        .extracting(ReplicaView::group)
        .containsAll(groups);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void soDoesOneThatHasForgottenThemAllAndIsReachedLate(int seed) {
    TestCluster cluster = new TestCluster(seed);
    RangeDescriptor range = forgetTheOnlyRangeOfN4(cluster);
    TestNode node = cluster.node("n4");

    cluster.cutOff.add(node);
    node.start();
    cluster.run(3_000 + 130L * seed);
    cluster.cutOff.clear();
    cluster.await("it is ready", 30_000, node::isReady);

    assertThat(node.host.machine(range.group())).isNotNull();
  }

  @Test
  void soDoesOneThatCannotReachSuchARangesLeader() {
    TestCluster cluster = new TestCluster();
    RangeDescriptor range = forgetTheOnlyRangeOfN4(cluster);
    TestNode node = cluster.node("n4");
    TestNode leader = nodeWhere(cluster, id -> id == range.leader());

    cluster.severed.add(List.of(node.address, leader.address));
    node.start();
    cluster.run(20_000);
    assertThat(leader.host.view(range.group()).voters()).contains(node.id());
    assertThat(node.isReady()).isFalse();

    cluster.severed.clear();
    cluster.await("it is ready", 20_000, node::isReady);
    assertThat(node.host.machine(range.group())).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatHasHeardOnlyFromNodesOutsideThatRange(boolean directoryIsSilent) {
    TestCluster cluster = new TestCluster();
    RangeDescriptor range = forgetTheOnlyRangeOfN4(cluster, 2);
    TestNode node = cluster.node("n4");
    cluster.nodes.stream()
        .filter(other -> !other.equals(node) && range.voters().contains(other.id()))
        .forEach(voter -> cluster.severed.add(List.of(node.address, voter.address)));
    if (directoryIsSilent) {
      cluster.nodes.forEach(each -> each.lostCalls.add("directory.find-seats"));
    }
    node.start();
    cluster.run(20_000);
    assertThat(node.isReady()).isFalse();

    cluster.severed.clear();
    cluster.await("it is ready", 20_000, node::isReady);
    assertThat(node.host.machine(range.group())).isNotNull();
  }

  @Test
  void soDoesOneWhoseWitnessesFallSilent() {
    TestCluster cluster = new TestCluster();
    cluster.placement = NO_BALANCING;
    TestNode node = cluster.plan(3).startAll().plan(1).startAll().node("n4");
    MemoryDisk withoutTheRange = node.disk.copy();
    // So the directory knows as little as it may just after a split.
    cluster.nodes.forEach(each -> each.lostCalls.add("directory.change"));
    RangeDescriptor range = giveOneRangeTo(cluster, node);
    node.kill();
    node.disk = withoutTheRange;
    TestNode leader = nodeWhere(cluster, id -> id == range.leader());
    cluster.severed.add(List.of(node.address, leader.address));
    node.start();
    cluster.run(10_000);
    assertThat(node.isReady()).isFalse();

    cluster.nodes.stream()
        .filter(other -> range.voters().contains(other.id()))
        .forEach(voter -> voter.lostCalls.add("votes-in"));
    cluster.run(10_000);
    assertThat(node.isReady()).isFalse();

    cluster.severed.clear();
    cluster.await("it is ready", 20_000, node::isReady);
    assertThat(node.host.machine(range.group())).isNotNull();
  }

  @Test
  void soDoesOneThatHearsNoPeerAtAll() {
    TestCluster cluster = new TestCluster();
    cluster.placement = NO_BALANCING;
    TestNode node = cluster.plan(3).startAll().plan(1).startAll().node("n4");
    MemoryDisk withoutTheRange = node.disk.copy();
    cluster.nodes.forEach(each -> each.lostCalls.addAll(List.of("directory.change", "votes-in")));
    RangeDescriptor range = giveOneRangeTo(cluster, node);
    node.kill();
    node.disk = withoutTheRange;
    TestNode leader = nodeWhere(cluster, id -> id == range.leader());
    cluster.severed.add(List.of(node.address, leader.address));

    node.start();
    cluster.run(10_000);

    assertThat(node.isReady()).as("ready without its range").isFalse();
  }

  @Test
  void soDoesOneWhoseDiskIsFromBeforeItWasFirstReady() {
    TestCluster cluster = new TestCluster();
    cluster.placement = NO_BALANCING;
    TestNode node = cluster.plan(3).startAll().plan(1).node("n4");
    node.start();
    cluster.await("its admission", 10_000, () -> node.id() != 0);
    MemoryDisk justAdmitted = node.disk.copy();
    cluster.await("it is ready", 20_000, node::isReady);
    RangeDescriptor range = giveOneRangeTo(cluster, node);
    node.kill();
    node.disk = justAdmitted;

    TestNode leader = nodeWhere(cluster, id -> id == range.leader());
    cluster.severed.add(List.of(node.address, leader.address));
    node.start();
    cluster.run(20_000);
    assertThat(node.isReady()).isFalse();

    cluster.severed.clear();
    cluster.await("it is ready", 20_000, node::isReady);
    assertThat(node.host.machine(range.group())).isNotNull();
  }

  @Test
  void aPeerThatMissedAMoveDoesNotKeepTheFormerVoterUnready() {
    TestCluster cluster = TestCluster.ready(4);
    RangeDescriptor range = cluster.groups().getLast();
    TestNode leader = nodeWhere(cluster, id -> id == range.leader());
    TestNode former = nodeWhere(cluster, id -> range.voters().contains(id) && id != leader.id());
    TestNode stale =
        nodeWhere(
            cluster, id -> range.voters().contains(id) && id != leader.id() && id != former.id());
    TestNode taker = nodeWhere(cluster, id -> !range.voters().contains(id));
    stale.disk.setCapacity(stale.disk.usedBytes());
    cluster.run(3_000);
    var move = new AdminRequest.Move(range.group(), former.name, taker.name, 0, false);
    cluster.admin(leader, move, AdminReply.class);
    cluster.await("the move", 10_000, () -> former.host.view(range.group()) == null);

    former.kill();
    former.start();

    cluster.await("it is ready", 10_000, former::isReady);
    assertThat(stale.host.view(range.group()).voters()).contains(former.id());
  }

  @Test
  void aNodeDoesNotWaitForAWitnessThatHasLeftTheCluster() {
    TestCluster cluster = new TestCluster();
    TestNode node = restartBesideAFalseWitness(cluster);
    cluster.node("n3").wipe();
    cluster.run(5_000);
    assertThat(node.isReady()).isFalse();

    cluster.node("n3").start();
    cluster.await("it is ready", 60_000, node::isReady);
  }

  @Test
  void norForOneThatIsDownAndWhoseReplicasAreReplaced() {
    TestCluster cluster = new TestCluster();
    TestNode node = restartBesideAFalseWitness(cluster);
    cluster.node("n3").kill();
    cluster.run(60_000);
    assertThat(node.isReady()).isFalse();

    cluster.plan(1).node("n4").start();
    cluster.await("it is ready", 120_000, node::isReady);
  }

  /** Returns n1, to which n3 has just named a range that has merged away. */
  private static TestNode restartBesideAFalseWitness(TestCluster cluster) {
    cluster.placement = PlacementSettings.DEFAULTS.mergingAfter(10_000);
    TestNode node = cluster.plan(3).startAll().node("n1");
    TestNode witness = cluster.node("n3");
    cluster.admin(node, new AdminRequest.Split("wide", 2, true, 0), AdminReply.Ranges.class);
    cluster.run(5_000);
    MemoryDisk beforeTheMerge = witness.disk.copy();
    int ranges = cluster.groups().size();
    cluster.admin(node, new AdminRequest.Split("wide", 1, false, 0), AdminReply.Ranges.class);
    cluster.await("a merge", 120_000, () -> cluster.groups().size() < ranges);
    cluster.run(60_000);

    witness.kill();
    witness.disk = beforeTheMerge;
    witness.served.clear();
    cluster.severed.add(List.of(witness.address, cluster.node("n2").address));
    node.kill();
    witness.start();
    node.start();
    cluster.await("the question", 20_000, () -> witness.served.containsKey("votes-in"));
    cluster.run(10);
    cluster.severed.clear();
    return node;
  }

  private static RangeDescriptor forgetTheOnlyRangeOfN4(TestCluster cluster) {
    return forgetTheOnlyRangeOfN4(cluster, 1);
  }

  /** It is no founder, since those make their first ranges again. */
  private static RangeDescriptor forgetTheOnlyRangeOfN4(TestCluster cluster, int joiners) {
    cluster.placement = NO_BALANCING;
    TestNode node = cluster.plan(3).startAll().plan(joiners).startAll().node("n4");
    long group = giveOneRangeTo(cluster, node).group();
    node.kill();
    node.disk.list().stream()
        .filter(name -> name.equals("checkpoint") || name.startsWith("log-"))
        .forEach(node.disk::delete);
    cluster.run(5_000);
    return describe(cluster, group);
  }

  private static RangeDescriptor giveOneRangeTo(TestCluster cluster, TestNode node) {
    TestNode directoryLeader = cluster.directoryLeader();
    long group =
        cluster.groups().stream()
            .filter(range -> range.leader() != directoryLeader.id())
            .findFirst()
            .orElseThrow()
            .group();
    var move = new AdminRequest.Move(group, directoryLeader.name, node.name, 0, false);
    cluster.admin(directoryLeader, move, AdminReply.class);
    cluster.run(20_000);
    assertThat(node.host.views()).hasSize(1);
    return describe(cluster, group);
  }

  private static RangeDescriptor describe(TestCluster cluster, long group) {
    return cluster.groups().stream()
        .filter(range -> range.group() == group)
        .findFirst()
        .orElseThrow();
  }

  private static TestNode nodeWhere(TestCluster cluster, LongPredicate id) {
    return cluster.nodes.stream().filter(node -> id.test(node.id())).findFirst().orElseThrow();
  }
}
