package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.identity.DisplacedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that move to other addresses, and the originals that they leave behind. */
class MovedFoldersTest extends CopiesRig {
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

  private String refusalOfVouchFor(TestNode node) {
    return cluster
        .admin(node, new AdminRequest.Vouch(node.name), AdminReply.Failed.class)
        .message();
  }
}
