package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.identity.DisplacedException;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.platform.Life;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.platform.fake.MemoryNotes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes of one identity that no address tells apart, or that come back by a boot note. */
class LivesTest {
  private final TestCluster cluster = new TestCluster().plan(3);
  private final TestNode first = cluster.node("n1");
  private final TestNode second = cluster.node("n2");
  private final TestNode third = cluster.node("n3");

  @Test
  void aStartByTheBootNoteKeepsItsLifeAndAnyOtherBeginsALaterOne() {
    first.notes = new MemoryNotes();
    start();
    Life before = lifeOf(first);

    restart(first);
    assertThat(lifeOf(first)).isEqualTo(before);

    first.notes.reboot();
    restart(first);
    assertThat(lifeOf(first).isAfter(before)).isTrue();
  }

  /** The original and the third node are a majority, and so are the clone and the second. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatWasClonedAtItsAddressCountsNowhere(boolean thirdRestarts) {
    third.notes = new MemoryNotes();
    start();
    TestNode clone = copyOf(first, first.address);
    cluster.cutOff.add(first);
    clone.start();
    cluster.await("the clone has taken over", 10_000, clone::isReady);
    cluster.run(3_000);

    Life ofTheClone = lifeOf(clone);
    clone.kill();
    cluster.cutOff.add(third);
    if (thirdRestarts) {
      third.kill();
      third.start();
    }
    cluster.listen(first);
    cluster.run(10_000);

    assertThat(first.host.lives().of(first.id()).life().isAfter(ofTheClone)).isTrue();
    assertThat(List.of(first, third)).allMatch(node -> node.cluster.replicas().led().isEmpty());
    cluster.cutOff.clear();
    cluster.startAll();
  }

  @Test
  void aBootNoteIsNoWayBackForAFolderThatHasRunElsewhere() {
    first.notes = new MemoryNotes();
    start();
    first.kill();
    TestNode copy = copyOf(first, "n1-copy:1");
    copy.start();
    cluster.await("the copy has moved in", 20_000, copy::isReady);
    cluster.run(3_000);

    copy.kill();
    second.kill();
    first.start();
    assertThatThrownBy(() -> cluster.run(1_000)).isInstanceOf(DisplacedException.class);
    first.kill();
    first.start();
    cluster.run(20_000);
    assertThat(cluster.groups()).isEmpty();

    cluster.startAll();
  }

  @Test
  void aStaleBootNoteGivesWayToALifeThatOnlyRebootedPeersRecall() {
    MemoryNotes firstMachine = new MemoryNotes();
    first.notes = firstMachine;
    start();
    first.kill();
    MemoryDisk leftBehind = first.disk.copy();
    first.notes = null;
    cluster.startAll().run(3_000);
    Life later = lifeOf(first);

    cluster.nodes.forEach(TestNode::kill);
    first.disk = leftBehind;
    first.notes = firstMachine;
    cluster.nodes.forEach(TestNode::start);
    cluster.run(30_000);

    assertThat(cluster.nodes).allMatch(TestNode::isReady);
    assertThat(lifeOf(first).isAfter(later)).isTrue();
  }

  @Test
  void anOldDiskWithASlowClockOvertakesItsOwnPastWithoutARestart() {
    start();
    MemoryDisk old = first.disk.copy();
    first.skewMillis = 3_600_000;
    restart(first);
    Life ahead = lifeOf(first);

    first.kill();
    first.disk = old;
    first.skewMillis = 0;
    cluster.startAll();

    assertThat(lifeOf(first).isAfter(ahead)).isTrue();
  }

  /** By its boot note the node goes on in every range, and otherwise in those without the peer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLifeThatOneRebootedPeerRecallsPartsNoTwoNodes(boolean resumes) {
    TestCluster five = new TestCluster().plan(5);
    TestNode faulty = five.node("n1");
    TestNode peer = five.node("n2");
    MemoryNotes notes = resumes ? new MemoryNotes() : null;
    faulty.notes = notes;
    five.startAll().run(5_000);
    faulty.kill();
    MemoryDisk old = faulty.disk.copy();

    for (TestNode other : five.nodes.subList(2, 5)) {
      five.severed.add(List.of(faulty.address, other.address));
      five.severed.add(List.of(peer.address, other.address));
    }
    faulty.notes = null;
    faulty.skewMillis = 86_400_000;
    faulty.start();
    five.run(3_000);
    Life ahead = peer.host.lives().of(faulty.id()).life();
    List.of(faulty, peer).forEach(TestNode::kill);
    five.severed.clear();

    faulty.disk = old;
    faulty.notes = notes;
    faulty.skewMillis = 0;
    faulty.start();
    five.run(4_000);
    peer.start();
    five.await("all are ready", 5_000, () -> five.nodes.stream().allMatch(TestNode::isReady));

    assertThat(peer.host.lives().of(faulty.id()).life().isAfter(ahead)).isTrue();
    assertThat(five.isWhole(3)).isTrue();
  }

  @Test
  void aFolderFromATrialAtTheSameAddressesPutsNoRealNodeOut() {
    start();
    TestCluster elsewhere = new TestCluster(2).plan(3);
    for (TestNode node : elsewhere.nodes) {
      node.disk = cluster.node(node.name).disk.copy();
      node.skewMillis = 60_000;
    }
    elsewhere.startAll().run(3_000);
    elsewhere.nodes.forEach(TestNode::kill);

    first.kill();
    first.disk = elsewhere.node("n1").disk;
    first.start();
    cluster.run(20_000);

    assertThat(cluster.nodes).map(TestNode::isReady).containsExactly(false, true, true);
  }

  @Test
  void aPeerThatCannotWriteHoldsUpNoRestart() {
    start();
    third.syncDelayNanos = 600_000_000_000L;
    cluster.run(10_000);
    first.kill();
    first.start();

    cluster.await("it is ready", 10_000, first::isReady);
  }

  @Test
  void eachNodeMayMoveAsItIsUpgraded() {
    cluster.nodes.forEach(node -> node.format = ClusterFormat.RELEASE_0_7);
    start();
    for (TestNode node : cluster.nodes) {
      node.kill();
      node.format = ClusterFormat.NEWEST;
      node.address = node.name + "-moved:1";
      cluster.startAll().run(3_000);
    }
    assertThat(cluster.nodes).allMatch(node -> node.host.lives().of(first.id()) != null);
  }

  private void start() {
    cluster.startAll().run(3_000);
  }

  private void restart(TestNode node) {
    node.kill();
    cluster.startAll().run(3_000);
  }

  private Life lifeOf(TestNode node) {
    return second.host.lives().of(node.id()).life();
  }

  private TestNode copyOf(TestNode original, String address) {
    TestNode copy = new TestNode(cluster, original.name, original.bootstrap);
    copy.address = address;
    copy.disk = original.disk.copy();
    return copy;
  }
}
