package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.identity.DisplacedException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a folder must not take the place of its original. */
class FolderCopiesTest extends CopiesRig {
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
}
