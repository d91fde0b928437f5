package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.identity.DisplacedException;
import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FolderCopiesTest {
  private TestCluster cluster;

  @ParameterizedTest
  @CsvSource({
    "1,1,true",
    "2,1,true",
    "2,2,true",
    "3,1,false",
    "3,2,true",
    "3,3,true",
    "3,3,false",
    "6,3,true"
  })
  void copiesKeepOutEvenWhileTheirOriginalsRestart(int size, int copied, boolean ownSeeds) {
    List<TestNode> copies = copiesOfANewCluster(size, copied, ownSeeds);
    copies.forEach(TestNode::start);
    cluster.run(15_000);
    assertOnlyTheOriginalsCount(copies);

    cluster.nodes.forEach(TestNode::kill);
    copies.forEach(TestNode::kill);
    copies.forEach(TestNode::start);
    cluster.run(60_000);
    cluster.startAll();
    assertOnlyTheOriginalsCount(copies);
  }

  @Test
  void aCopyThatHasSeenItsOriginalKeepsOutOnceThatIsOutvoted() {
    TestNode copy = copiesOfANewCluster(3, 1, false).getFirst();
    copy.start();
    cluster.run(15_000);
    cluster.node("n1").kill();
    copy.kill();
    copy.start();
    cluster.run(20_000);

    assertThat(copy.isReady()).isFalse();
    cluster.startAll();
    assertOnlyTheOriginalsCount(List.of(copy));
  }

  @Test
  void theCopyOfAStoppedNodeKeepsOutIfItsSeedsAreCopies() {
    List<TestNode> copies = copiesOfANewCluster(3, 3, true);
    cluster.node("n1").kill();
    copies.forEach(TestNode::start);
    cluster.run(20_000);

    cluster.startAll();
    assertOnlyTheOriginalsCount(copies);
  }

  @Test
  void aCopyThatNeverHearsOfItsOriginalIsStillRefused() {
    List<TestNode> copies = copiesOfANewCluster(3, 1, false);
    cluster.severed.add(List.of("n1:1", "n1-copy:1"));
    copies.forEach(TestNode::start);
    cluster.run(90_000);

    assertOnlyTheOriginalsCount(copies);
  }

  @Test
  void copiesThatRanAsAClusterNeverEnterTheOriginalOne() {
    List<TestNode> copies = copiesOfANewCluster(3, 3, true);
    cluster.cutOff.addAll(copies);
    cluster.run(15_000);
    adopt(copies, "trial");
    cluster.await("the copies run", 60_000, () -> copies.stream().allMatch(TestNode::isReady));
    cluster.run(3_000);
    copies.forEach(TestNode::kill);
    cluster.cutOff.clear();

    cluster.node("n1").kill();
    TestNode stray = copies.getFirst();
    stray.bootstrap = cluster.node("n1").bootstrap;
    cluster.node("n2").kill();
    cluster.node("n2").start();
    stray.start();
    cluster.run(60_000);
    cluster.startAll();
    assertOnlyTheOriginalsCount(List.of(stray));
  }

  @Test
  void anOriginalWaitsWhileItsCopyHasItsPlaceAndThenReturns() {
    TestNode copy = copiesOfANewCluster(3, 1, false).getFirst();
    TestNode original = cluster.node("n1");
    original.kill();
    copy.start();
    cluster.await("the copy has moved in", 20_000, copy::isReady);
    cluster.run(2_000);
    original.start();
    cluster.run(60_000);
    assertThat(copy.isReady()).isTrue();
    assertThat(original.isReady()).isFalse();

    copy.kill();
    cluster.await("the original is back", 10_000, original::isReady);
    cluster.run(3_000);
    assertOnlyTheOriginalsCount(List.of(copy));
  }

  @Test
  void anOriginalThatReturnsDuringAClaimIsKeptOrWaits() {
    int downMillis = 6_130;
    for (boolean kept = true; kept; downMillis += 170) {
      assertThat(downMillis).as("the copy moves in at last").isLessThan(30_000);
      TestNode copy = copiesOfANewCluster(3, 1, false).getFirst();
      TestNode original = cluster.node("n1");
      original.kill();
      // The original can then return between a round's question and the copy's answer.
      copy.sendDelayNanos = 400_000_000;
      copy.start();
      cluster.run(downMillis);
      original.start();
      cluster.run(15_000);

      kept = original.isReady();
      assertThat(copy.isReady()).isNotEqualTo(kept);
    }
  }

  @Test
  void aRunThatWasReplacedWhileCutOffStopsEvenIfItsPeersHaveRestarted() {
    TestNode copy = copiesOfANewCluster(3, 1, false).getFirst();
    cluster.cutOff.add(cluster.node("n1"));
    copy.start();
    cluster.await("the copy has moved in", 20_000, copy::isReady);
    copy.kill();
    for (String name : List.of("n2", "n3")) {
      cluster.node(name).kill();
      cluster.node(name).start();
    }

    cluster.cutOff.clear();
    assertThatThrownBy(() -> cluster.run(5_000)).isInstanceOf(DisplacedException.class);
    cluster.node("n1").kill();
    cluster.startAll().run(3_000);
    assertOnlyTheOriginalsCount(List.of(copy));
  }

  @ParameterizedTest
  @CsvSource({
    "1,false",
    "1,true",
    "2,false",
    "2,true",
    "3,false",
    "3,true",
    "7,false",
    "7,true",
    "20,false"
  })
  void aWholeClusterMoves(int size, boolean oldAddressesAreSilent) {
    cluster = TestCluster.ready(size);
    for (String port : List.of(":8", ":9")) {
      cluster.run(3_000);
      for (TestNode node : cluster.nodes) {
        node.kill();
        if (oldAddressesAreSilent) {
          cluster.silent.add(node.address);
        }
        node.address = node.name + port;
      }
      useAsSeeds(cluster.nodes, cluster.nodes);
      cluster.nodes.forEach(TestNode::start);
      cluster.run(120_000);
      assertThat(cluster.groups()).isEmpty();
      assertThat(refusalOfVouchFor(cluster.node("n1"))).contains("tallyhall adopt");
      adopt(cluster.nodes, "move" + port.substring(1));
      cluster.startAll().await("it is whole", 10_000, () -> cluster.isWhole(size < 3 ? 1 : 3));
    }
    cluster.run(3_000);
    assertOnlyTheOriginalsCount(List.of());
  }

  @Test
  void nodesMoveOneAtATimeAndSwapAddresses() {
    cluster = TestCluster.ready(3);
    cluster.run(2_000);
    String free = "spare:1";
    for (TestNode node : cluster.nodes) {
      node.kill();
      String vacated = node.address;
      node.address = free;
      free = vacated;
      cluster.startAll().run(3_000);
    }
    assertOnlyTheOriginalsCount(List.of());
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,2", "3,3", "6,4"})
  void silenceHandsNoMajorityToCopies(int size, int copied) {
    List<TestNode> copies = copiesOfANewCluster(size, copied, true);
    cluster.cutOff.addAll(cluster.nodes.subList(0, copied));
    copies.forEach(TestNode::start);
    cluster.run(90_000);
    assertThat(copies).allMatch(copy -> copy.cluster.replicas().led().isEmpty());
    assertThat(
            cluster
                .admin(copies.getFirst(), new AdminRequest.ReadStatus(), AdminReply.Failed.class)
                .message())
        .contains(copied >= Math.min(size, 3) ? "tallyhall adopt" : "tallyhall vouch n1");
    cluster.cutOff.clear();
    cluster.run(15_000);
    assertOnlyTheOriginalsCount(copies);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,2", "3,3", "6,4"})
  void refusedConnectionsHandNoMajorityToCopies(int size, int copied) {
    List<TestNode> copies = copiesOfANewCluster(size, copied, true);
    cluster.firewalled = true;
    cluster.cutOff.addAll(cluster.nodes.subList(0, copied));
    copies.forEach(TestNode::start);
    cluster.run(90_000);
    assertThat(copies).allMatch(copy -> copy.cluster.replicas().led().isEmpty());
    cluster.cutOff.clear();
    cluster.run(15_000);
    assertOnlyTheOriginalsCount(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void foldersThatWereLeftBehindOneAtATimeFormNoCluster(int size) {
    cluster = TestCluster.ready(size);
    List<TestNode> leftBehind = new ArrayList<>();
    for (TestNode node : cluster.nodes) {
      cluster.run(3_000);
      node.kill();
      TestNode old = copyOf(node);
      old.address = node.address;
      leftBehind.add(old);
      node.address = node.name + "-moved:1";
      cluster.startAll();
    }
    cluster.run(3_000);
    cluster.nodes.forEach(TestNode::kill);
    leftBehind.forEach(TestNode::start);
    cluster.run(90_000);
    assertThat(leftBehind).allMatch(old -> old.cluster.replicas().led().isEmpty());
  }

  @Test
  void aMoveThatLosesItsMajorityHalfWayAsksForAVouch() {
    cluster = TestCluster.ready(3);
    cluster.run(3_000);
    TestNode first = cluster.node("n1");
    TestNode second = cluster.node("n2");
    first.kill();
    cluster.silent.add(first.address);
    first.address = "n1-moved:1";
    first.start();
    cluster.run(2_000);
    second.kill();
    second.address = "n2-moved:1";
    useAsSeeds(cluster.nodes, cluster.nodes);
    second.start();
    cluster.run(15_000);

    var health =
        cluster.admin(cluster.node("n3"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.unavailable())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().contains("n2 has started at a new address"));
    for (TestNode node : List.of(first, second)) {
      var refusal = cluster.admin(node, new AdminRequest.ReadStatus(), AdminReply.Failed.class);
      assertThat(refusal.message()).contains("tallyhall vouch " + node.name);
      vouchFor(node);
    }
    cluster.startAll().run(3_000);
    assertOnlyTheOriginalsCount(List.of());
  }

  @Test
  void aNodeMovesUnaidedThoughAFellowVoterWasRemovedMeanwhile() {
    cluster = TestCluster.ready(4);
    cluster.run(3_000);
    TestNode moving = cluster.node("n1");
    TestNode removed = cluster.node("n2");
    moving.kill();
    cluster.plan(1).node("n5").start();
    cluster.run(5_000);
    cluster.admin(cluster.node("n3"), new AdminRequest.Drain("n2", false), AdminReply.class);
    cluster.await("it is drained", 120_000, () -> removed.cluster.replicas().all().isEmpty());
    removed.kill();

    moving.address = "n1-moved:1";
    moving.start();
    cluster.await("it has moved", 30_000, moving::isReady);
  }

  @Test
  void nodesMoveOneAtATimeUnaided() {
    cluster = TestCluster.ready(3);
    for (TestNode node : cluster.nodes) {
      cluster.run(3_000);
      node.kill();
      node.address = node.name + "-moved:1";
      cluster.startAll();
    }
    cluster.run(3_000);
    assertOnlyTheOriginalsCount(List.of());
  }

  @Test
  void aCopyThatIsOlderThanItsRangesIsJudgedByTheirVoters() {
    cluster = new TestCluster().plan(3).startAll().plan(2).startAll();
    cluster.run(2_000);
    List<TestNode> originals = List.of(cluster.node("n4"), cluster.node("n5"));
    List<TestNode> copies = originals.stream().map(this::copyOf).toList();
    for (String name : List.of("n2", "n3")) {
      cluster.admin(cluster.node("n1"), new AdminRequest.Drain(name, false), AdminReply.class);
      cluster.await(
          "it is drained", 60_000, () -> cluster.node(name).cluster.replicas().all().isEmpty());
    }
    cluster.run(3_000);
    cluster.cutOff.addAll(originals);
    copies.forEach(TestNode::start);
    cluster.run(90_000);
    cluster.cutOff.clear();
    cluster.run(15_000);
    assertOnlyTheOriginalsCount(copies);
  }

  @ParameterizedTest
  @CsvSource({"3", "6"})
  void aClusterThatWasLeftBehindStaysOutForGood(int size) {
    List<TestNode> moved = copiesOfANewCluster(size, size, true);
    cluster.nodes.forEach(TestNode::kill);
    moveTo(moved, true);
    moved.forEach(TestNode::kill);
    moved.forEach(TestNode::start);
    cluster.run(5_000);
    cluster.nodes.forEach(TestNode::start);
    cluster.run(20_000);
    assertThat(moved).allMatch(TestNode::isReady);
    assertThat(cluster.nodes).noneMatch(TestNode::isReady);
    moved.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::start);
    cluster.run(20_000);
    assertThat(cluster.groups()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void anOnlyReplicaThatWasLeftBehindStopsAndThenStaysOut(int size) {
    List<TestNode> moved = copiesOfANewCluster(size, size, true);
    cluster.nodes.forEach(TestNode::kill);
    moveTo(moved, true);
    TestNode original = cluster.node("n1");
    original.start();
    assertThatThrownBy(() -> cluster.run(1_000)).isInstanceOf(DisplacedException.class);
    original.kill();
    moved.forEach(TestNode::kill);
    original.start();
    cluster.run(20_000);
    assertThat(original.cluster.replicas().led()).isEmpty();
  }

  @Test
  void aTrialGivesWayOnceItCanReachTheLiveCluster() {
    List<TestNode> copies = copiesOfANewCluster(3, 3, true);
    cluster.cutOff.addAll(copies);
    cluster.run(15_000);
    adopt(copies, "trial");
    cluster.await("the copies run", 60_000, () -> copies.stream().allMatch(TestNode::isReady));
    cluster.run(3_000);
    cluster.cutOff.clear();
    cluster.run(5_000);
    assertOnlyTheOriginalsCount(copies);
  }

  @Test
  void aNodeThatWasAcceptedDoesNotGiveWayToItsOriginal() {
    TestNode copy = copiesOfANewCluster(3, 1, false).getFirst();
    TestNode original = cluster.node("n1");
    long id = original.id();
    original.kill();
    copy.sendDelayNanos = 400_000_000;
    copy.start();
    var judge = cluster.node("n2").cluster.base().book;
    cluster.await("it is accepted", 30_000, () -> judge.idsAt(copy.address).contains(id));
    cluster.severed.add(List.of(original.address, "n2:1"));
    cluster.severed.add(List.of(original.address, "n3:1"));
    original.start();
    cluster.run(20_000);
    assertThat(copy.isReady()).isTrue();
  }

  @Test
  void anAddressMayBeSpeltAnotherWay() {
    cluster = TestCluster.ready(3);
    for (TestNode node : cluster.nodes) {
      cluster.run(3_000);
      node.kill();
      cluster.aliases.put(node.address, node.name + ".example:1");
      node.address = node.name + ".example:1";
      cluster.startAll();
    }
    cluster.run(3_000);
    assertOnlyTheOriginalsCount(List.of());
  }

  @Test
  void aVouchForAMoveOutlivesARestart() {
    cluster = TestCluster.ready(3);
    cluster.run(3_000);
    List<TestNode> moving = cluster.nodes.subList(0, 2);
    for (TestNode node : moving) {
      node.kill();
      cluster.silent.add(node.address);
      node.address = node.name + "-moved:1";
    }
    useAsSeeds(cluster.nodes, cluster.nodes);
    moving.forEach(TestNode::start);
    cluster.run(20_000);
    vouchFor(moving.getFirst());
    cluster.run(2_000);
    assertThat(moving).noneMatch(TestNode::isReady);

    moving.getFirst().kill();
    vouchFor(moving.getLast());
    cluster.startAll();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void originalsThatWereLeftBehindGainNothingFromSilence(boolean meetTheirSuccessors) {
    List<TestNode> moved = moveTheFirst(2, 3);
    List<TestNode> originals = cluster.nodes.subList(0, 2);
    originals.forEach(old -> old.supervised = true);
    if (!meetTheirSuccessors) {
      originals.forEach(
          old -> moved.forEach(node -> cluster.severed.add(List.of(old.address, node.address))));
    }
    for (int start = 0; start < 2; start++) {
      originals.forEach(TestNode::kill);
      originals.forEach(TestNode::start);
      cluster.run(12_000);
    }
    cluster.cutOff.addAll(moved);
    cluster.run(90_000);
    assertThat(originals).noneMatch(TestNode::isReady);

    cluster.cutOff.clear();
    cluster.run(10_000);
    assertThat(moved).allMatch(TestNode::isReady);
  }

  @Test
  void originalsReturnOnAVouchOnceTheirSuccessorsAreSilent() {
    moveTheFirst(2, 3).forEach(TestNode::unplug);
    List<TestNode> originals = cluster.nodes.subList(0, 2);
    originals.forEach(TestNode::start);
    cluster.run(60_000);
    assertThat(originals).noneMatch(TestNode::isReady);

    // Or it would know that most of the disks are old, and wait for a salvage.
    cluster.node("n3").kill();
    cluster.node("n3").start();
    cluster.run(5_000);
    originals.forEach(this::vouchFor);
    cluster.startAll().run(3_000);
    assertOnlyTheOriginalsCount(List.of());
  }

  @ParameterizedTest
  @CsvSource({"n1,true", "n1,false", "n2,true", "n2,false"})
  void anOriginalWithAnOnlyReplicaReturnsOnlyOnAVouch(String name, boolean successorIsGone) {
    cluster = TestCluster.ready(2);
    cluster.run(2_000);
    TestNode original = cluster.node(name);
    original.kill();
    TestNode successor = copyOf(original);
    moveTo(List.of(successor), true);
    successor.kill();
    for (int start = 0; start < 2; start++) {
      original.kill();
      original.start();
      cluster.run(60_000);
      assertThat(original.isReady()).isFalse();
      assertThat(original.cluster.replicas().led()).isEmpty();
    }

    if (successorIsGone) {
      vouchFor(original);
      cluster.await("the original is back", 10_000, original::isReady);
    } else {
      original.kill();
      cluster.run(10_000);
      successor.start();
      cluster.await("the successor is back", 10_000, successor::isReady);
    }
  }

  @Test
  void noVouchCountsBesideASuccessorThatRuns() {
    moveTheFirst(1, 3);
    cluster.node("n1").start();
    cluster.run(10_000);

    assertThat(refusalOfVouchFor(cluster.node("n1"))).contains("n1-copy:1");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aReplacedDiskDoesNotHideTheOriginals(boolean inReachAtOnce) {
    List<TestNode> moved = moveTheFirst(3, 3);
    moved.getLast().wipe();
    moved.getLast().start();
    cluster.await("it is replaced", 60_000, moved.getLast()::isReady);
    cluster.run(10_000);
    if (!inReachAtOnce) {
      cluster.cutOff.addAll(moved);
    }
    cluster.nodes.forEach(TestNode::start);
    cluster.run(20_000);
    cluster.cutOff.clear();
    cluster.run(20_000);

    List<TestNode> losers = inReachAtOnce ? cluster.nodes : moved;
    assertThat(inReachAtOnce ? moved : cluster.nodes).allMatch(TestNode::isReady);
    assertThat(losers).allMatch(node -> node.cluster.replicas().led().isEmpty());
  }

  /** Their originals stay stopped. */
  private List<TestNode> moveTheFirst(int count, int size) {
    List<TestNode> moved = copiesOfANewCluster(size, count, count == size);
    if (count > 1 && count < size) {
      useAsSeeds(moved, List.of(moved.getFirst(), moved.getLast(), cluster.nodes.getLast()));
    }
    cluster.nodes.subList(0, count).forEach(TestNode::kill);
    moveTo(moved, 2 * count > size);
    return moved;
  }

  private void moveTo(List<TestNode> moved, boolean vouched) {
    if (moved.size() == cluster.nodes.size()) {
      adopt(moved, "move");
    } else {
      moved.forEach(TestNode::start);
      if (vouched) {
        cluster.run(5_000);
        moved.forEach(this::vouchFor);
      }
    }
    cluster.await("they have moved", 60_000, () -> moved.stream().allMatch(TestNode::isReady));
    cluster.run(3_000);
  }

  private static void adopt(List<TestNode> nodes, String name) {
    nodes.forEach(TestNode::kill);
    nodes.forEach(node -> node.adoptAs(name));
    nodes.forEach(TestNode::start);
  }

  private String refusalOfVouchFor(TestNode node) {
    return cluster
        .admin(node, new AdminRequest.Vouch(node.name), AdminReply.Failed.class)
        .message();
  }

  private void vouchFor(TestNode node) {
    var vouch = new AdminRequest.Vouch(node.name);
    var asOverHttp = new AdminRequest.FromCaller(vouch, Callers.withTicket(cluster, node, vouch));
    cluster.admin(node, asOverHttp, AdminReply.Vouched.class);
  }

  private List<TestNode> copiesOfANewCluster(int size, int copied, boolean ownSeeds) {
    cluster = TestCluster.ready(size);
    cluster.run(2_000);
    List<TestNode> copies = cluster.nodes.stream().limit(copied).map(this::copyOf).toList();
    if (ownSeeds) {
      useAsSeeds(copies, copies);
    }
    return copies;
  }

  private TestNode copyOf(TestNode original) {
    TestNode copy = new TestNode(cluster, original.name, original.bootstrap);
    copy.address = original.name + "-copy:1";
    copy.disk = original.disk.copy();
    return copy;
  }

  private static void useAsSeeds(List<TestNode> nodes, List<TestNode> seeds) {
    List<String> addresses = seeds.stream().limit(3).map(seed -> seed.address).toList();
    nodes.forEach(node -> node.bootstrap = new BootstrapSettings(addresses, 0, 3, 4));
  }

  private void assertOnlyTheOriginalsCount(List<TestNode> copies) {
    assertThat(copies).noneMatch(TestNode::isReady);
    assertThat(cluster.nodes).allMatch(TestNode::isReady);
    var addresses = cluster.nodes.stream().map(node -> node.address).collect(Collectors.toSet());
    assertThat(cluster.listedNodes())
        .map(AdminReply.NodeInfo::peer)
        .containsExactlyInAnyOrderElementsOf(addresses);
    for (TestNode node : cluster.nodes) {
      assertThat(node.cluster.base().book.members(node.cluster.replicas().peers()))
          .allMatch(peer -> addresses.contains(peer.peer()));
    }
  }
}
