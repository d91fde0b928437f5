package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BootstrapTest {
  @ParameterizedTest
  @CsvSource({"1,3,1", "2,3,1", "3,3,3", "4,5,3", "7,5,5"})
  void foundersShareTheKeyspaceAndItsLeadership(int size, int configured, int voters) {
    TestCluster cluster = new TestCluster();
    cluster.replicas = configured;
    cluster.plan(size).startAll().run(2_000);

    assertThat(cluster.isWhole(voters)).isTrue();
    assertThat(cluster.ranges(null)).hasSize(4 * size);
    assertThat(cluster.listedNodes()).hasSize(size).allMatch(node -> node.leaders() == 4);
  }

  @Test
  void replicasLieInDifferentZonesAndEachNodeHasFewPeers() {
    TestCluster cluster = new TestCluster().plan(36);
    for (int i = 0; i < 36; i++) {
      cluster.nodes.get(i).zone = "zone" + i / 12;
      cluster.nodes.get(i).machine = "machine" + i / 3;
    }
    cluster.startAll();

    assertThat(cluster.ranges(null))
        .allMatch(
            range ->
                range.replicas().stream().map(n -> cluster.node(n).zone).distinct().count() == 3);
    assertThat(cluster.nodes).allMatch(node -> node.cluster.replicas().peers().size() <= 4);
  }

  @Test
  void aCopyOfAFolderThatHasNotJoinedGetsAnIdentityOfItsOwn() {
    TestCluster cluster = new TestCluster().plan(3);
    cluster.node("n2").start();
    cluster.node("n3").disk = cluster.node("n2").disk.copy();

    assertThat(cluster.startAll().nodes).map(TestNode::id).doesNotHaveDuplicates();
  }

  @Test
  void nothingIsFoundedWhileASeedIsSilent() {
    TestCluster cluster = new TestCluster().plan(3).plan(1);
    Stream.of("n1", "n2", "n4").map(cluster::node).forEach(TestNode::start);
    cluster.run(20_000);
    assertThat(cluster.groups()).isEmpty();

    assertThat(cluster.startAll().listedNodes()).hasSize(4);
  }

  @Test
  void aNodeThatWasCutOffForLongSoonFindsTheOneSeedThatIsLeft() {
    TestCluster cluster = TestCluster.ready(6);
    for (String seed : List.of("n2", "n3")) {
      cluster.node(seed).kill();
      cluster.run(120_000);
    }
    for (int joiner = 7; joiner < 13; joiner++) {
      TestNode node = cluster.plan(1).node("n" + joiner);
      cluster.cutOff.add(node);
      node.start();
      cluster.run(100_000);
      cluster.cutOff.remove(node);
      cluster.await(node.name + " has joined", 45_000, node::isReady);
    }
  }

  @Test
  void foundingSurvivesAPowerCutAtAnyMoment() {
    for (int millis = 0; millis < 260; millis += 7) {
      TestCluster cluster = new TestCluster().plan(3);
      cluster.nodes.forEach(TestNode::start);
      cluster.run(millis);
      cluster.nodes.stream().filter(_ -> cluster.random.nextInt(3) > 0).forEach(TestNode::kill);
      cluster.run(millis % 3 * 400);

      cluster.startAll().await("the cluster is whole", 5_000, () -> cluster.isWhole(3));
      assertThat(cluster.ranges(null)).hasSize(12);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWipedFirstSeedRejoinsAndIsReadyOnlyOnceItsReplicasAreRebuilt(int seeds) {
    TestCluster cluster = new TestCluster();
    cluster.seeds = seeds;
    cluster.plan(3).startAll();
    List<Long> before = cluster.ranges(null).stream().map(AdminReply.RangeInfo::id).toList();
    TestNode wiped = cluster.node("n1");
    wiped.wipe();
    wiped.start();

    cluster.await("it is ready", 10_000, wiped::isReady);
    assertThat(cluster.groups())
        .noneMatch(group -> group.voters().size() != 3 && group.learners().isEmpty());
    assertThat(cluster.groups()).allMatch(group -> group.voters().contains(wiped.id()));
    assertThat(cluster.ranges(null)).map(AdminReply.RangeInfo::id).isEqualTo(before);
    assertThat(cluster.listedNodes())
        .map(AdminReply.NodeInfo::name)
        .containsExactly("n1", "n2", "n3");
  }

  @Test
  void aNodeThatIsWipedAgainWaitsForTheReplicasOfBothItsFormerDisks() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.admin(cluster.node("n1"), new AdminRequest.Split("w", 64, null, 0), AdminReply.class);
    TestNode wiped = cluster.node("n3");
    wiped.wipe();
    wiped.start();
    cluster.await("it has a replica", 10_000, () -> !wiped.cluster.replicas().all().isEmpty());
    wiped.wipe();
    wiped.start();
    cluster.await("it is ready", 120_000, wiped::isReady);
    assertThat(cluster.groups()).allMatch(group -> group.nodes().contains(wiped.id()));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 9, 70})
  void aFounderThatNeverReportedIsListedAndItsHeirWaitsForItsReplicas(int founders) {
    TestCluster cluster = new TestCluster().plan(founders);
    TestNode lost = cluster.nodes.get(founders == 3 ? 2 : founders - 2);
    cluster.nodes.forEach(TestNode::start);
    cluster.await("it is told", 60_000, () -> lost.cluster.id() != 0);
    long former = lost.id();
    lost.wipe();
    cluster.await(
        "the rest are ready", 60_000, () -> cluster.running().stream().allMatch(TestNode::isReady));
    cluster.run(5_000);
    List<AdminReply.NodeInfo> listed = cluster.listedNodes();

    lost.start();
    cluster.await("it is ready", 15_000, lost::isReady);

    assertThat(cluster.groups()).noneMatch(group -> group.nodes().contains(former));
    assertThat(listed)
        .filteredOn(node -> node.state().equals("down"))
        .map(AdminReply.NodeInfo::name)
        .containsExactly(lost.name);
  }

  @Test
  void statusSaysThatAFoundingLacksRangesWhoseFoundersNeverReported() {
    TestCluster cluster = new TestCluster().plan(6);
    cluster.nodes.forEach(TestNode::start);
    for (int step = 0; step < 5_000; step++) {
      cluster.run(1);
      cluster.nodes.subList(3, 6).stream()
          .filter(node -> node.isUp() && node.cluster.id() != 0)
          .forEach(TestNode::kill);
    }
    cluster.run(10_000);
    var ask = new AdminRequest.ReadStatus();

    AdminReply.Health half = cluster.admin(cluster.node("n1"), ask, AdminReply.Health.class);
    assertThat(half.state()).isEqualTo("partly_unavailable");
    assertThat(half.partial()).isTrue();
    assertThat(half.unavailable()).anyMatch(wait -> wait.waitsFor().endsWith("every founder"));

    cluster.startAll().run(5_000);
    assertThat(cluster.admin(cluster.node("n1"), ask, AdminReply.Health.class).state())
        .isEqualTo("healthy");
  }

  @Test
  void aFoundingWaitsUntilAllFoundersRunOneRelease() {
    TestCluster cluster = new TestCluster().plan(3);
    TestNode older = cluster.node("n3");
    older.format = ClusterFormat.NEWEST - 1;
    older.sendDelayNanos = 100_000_000;
    cluster.nodes.forEach(TestNode::start);
    cluster.run(30_000);
    assertThat(cluster.nodes).allMatch(node -> node.cluster.id() == 0);
    assertThat(
            cluster.admin(older, new AdminRequest.ListNodes(), AdminReply.Failed.class).message())
        .contains("all founders must run the same");

    older.kill();
    older.format = ClusterFormat.NEWEST;
    cluster.startAll().await("its upgrade lets it in", 60_000, () -> cluster.isWhole(3));
  }

  @Test
  void aReplacedIdentityMayReturnFromItsOldDisk() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode node = cluster.node("n2");
    MemoryDisk copy = node.disk.copy();
    node.wipe();
    cluster.startAll();
    node.kill();
    node.disk = copy;

    cluster.startAll().await("the cluster is whole", 20_000, () -> cluster.isWhole(3));
    assertThat(cluster.listedNodes()).hasSize(3).allMatch(listed -> listed.state().equals("up"));
  }

  @Test
  void aSecondNodeCannotTakeARunningNodesName() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode twin = new TestNode(cluster, "n2", cluster.node("n2").bootstrap);
    twin.address = "elsewhere:1";
    twin.start();
    cluster.run(10_000);

    assertThat(twin.isReady()).isFalse();
    assertThat(cluster.listedNodes())
        .map(AdminReply.NodeInfo::peer)
        .containsExactly("n1:1", "n2:1", "n3:1");
  }

  @Test
  void aFoundingEndsThoughTheFirstSeedLosesItsDiskHalfWay() {
    TestCluster cluster = new TestCluster().plan(3);
    cluster.node("n1").start();
    cluster.node("n2").start();
    cluster.run(2_000);
    cluster.cutOff.add(cluster.node("n2"));
    cluster.node("n3").start();
    cluster.await("one founder is told", 5_000, () -> cluster.node("n3").cluster.id() != 0);
    cluster.node("n1").wipe();
    cluster.cutOff.clear();

    cluster.startAll().await("the cluster is whole", 60_000, () -> cluster.isWhole(3));
  }

  @ParameterizedTest
  @CsvSource({"5, n3", "5, n5", "9, n3", "9, n9", "20, n3", "20, n20"})
  void soDoesOneWithMoreFoundersThanReplicas(int founders, String last) throws IOException {
    TestCluster cluster = new TestCluster().plan(founders);
    List<TestNode> early = cluster.nodes.stream().filter(node -> !node.name.equals(last)).toList();
    early.forEach(TestNode::start);
    cluster.run(20_000);
    cluster.cutOff.addAll(early.subList(1, early.size()));
    startBesideTheFirstSeed(cluster.node(last));
    cluster.run(3_000);
    assertThat(cluster.node("n1").disk.list()).contains("charter");
    cluster.node("n1").wipe();
    cluster.cutOff.clear();

    cluster.startAll().await("the cluster is whole", 60_000, () -> cluster.isWhole(3));
    assertThat(cluster.nodes.stream().map(node -> node.cluster.id()).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9, 20})
  void aFoundingEndsWheneverItsOnlySeedLosesItsDisk(int founders) {
    for (int millis = 0; millis < 400; millis += 1 + millis) {
      TestCluster cluster = new TestCluster();
      cluster.seeds = 1;
      cluster.plan(founders).nodes.forEach(TestNode::start);
      TestNode seed = cluster.node("n1");
      cluster.await("it has a plan", 5_000, () -> hasCharter(seed));
      cluster.run(millis);
      seed.wipe();

      cluster.startAll().await("the cluster is whole", 90_000, () -> cluster.isWhole(3));
      assertThat(cluster.nodes.stream().map(node -> node.cluster.id()).distinct()).hasSize(1);
    }
  }

  @Test
  void nobodyIsAdmittedUntilAMajorityOfFoundersHasThePlan() {
    TestCluster cluster = new TestCluster();
    cluster.seeds = 1;
    cluster.plan(5).nodes.subList(0, 4).forEach(TestNode::start);
    cluster.run(3_000);
    cluster.cutOff.addAll(cluster.nodes.subList(1, 4));
    cluster.node("n5").start();
    cluster.run(30_000);
    assertThat(cluster.nodes).filteredOn(BootstrapTest::hasCharter).hasSize(2);
    assertThat(cluster.nodes).allMatch(node -> node.cluster.id() == 0);

    cluster.node("n1").wipe();
    cluster.cutOff.clear();
    cluster.await(
        "the rest are ready", 20_000, () -> cluster.running().stream().allMatch(TestNode::isReady));
  }

  private static boolean hasCharter(TestNode node) {
    return node.disk.list().contains("charter");
  }

  @Test
  void aFoundingEndsThoughTheOtherSeedFallsSilentBeforeItHasThePlan() {
    TestCluster cluster = new TestCluster();
    cluster.seeds = 2;
    cluster.plan(5).nodes.subList(0, 4).forEach(TestNode::start);
    cluster.run(3_000);
    cluster.cutOff.add(cluster.node("n2"));
    startBesideTheFirstSeed(cluster.node("n5"));

    cluster.await("the first seed is ready", 40_000, cluster.node("n1")::isReady);
  }

  /** A founder that is no seed would otherwise pick one at random, which may be cut off. */
  private static void startBesideTheFirstSeed(TestNode node) {
    if (!node.bootstrap.seeds().contains(node.address)) {
      node.bootstrap = new BootstrapSettings(List.of("n1:1"), node.bootstrap.founders(), 3, 4);
    }
    node.start();
  }

  @Test
  void nodesFindEachOtherWhenAllButOneSeedChangeAddress() {
    TestCluster cluster = TestCluster.ready(6);
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    for (TestNode node : cluster.nodes.subList(1, 6)) {
      node.address = node.name + ":9";
      node.start();
      cluster.run(1_000);
      cluster.admin(node, new AdminRequest.Vouch(node.name), AdminReply.Vouched.class);
    }

    cluster.startAll().await("the cluster is whole", 10_000, () -> cluster.isWhole(3));
  }

  @Test
  void oneDamagedCopyOfTheIdentityIsRepairedAndTwoAreRefused() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode node = cluster.node("n3");
    long identity = node.id();
    node.kill();
    node.disk.rot("node-1", 20);
    cluster.startAll();
    assertThat(node.id()).isEqualTo(identity);

    node.kill();
    node.disk.rot("node-1", 20);
    node.disk.rot("node-2", 20);
    assertThatThrownBy(node::start).hasMessageContaining("keep this folder and start on a new one");
  }

  @Test
  void aNodeWhoseOldDiskKnowsOnlyDeadNodesIsFoundByTheDirectory() {
    TestCluster cluster = TestCluster.ready(3).plan(1).startAll();
    TestNode orphan = cluster.node("n4");
    orphan.kill();
    cluster.plan(3).nodes.subList(4, 7).forEach(TestNode::start);
    cluster.run(5_000);
    for (String name : List.of("n1", "n2", "n3")) {
      cluster.admin(cluster.node("n7"), new AdminRequest.Drain(name, false), AdminReply.Done.class);
    }
    cluster.run(45_000);
    cluster.nodes.subList(0, 3).forEach(TestNode::kill);

    orphan.start();
    cluster.await(
        "it reports again", 15_000, () -> cluster.listedNodes().get(3).state().equals("up"));
  }
}
