package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.NodeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.cluster.membership.IdentityLostException;
import io.tallyhall.cluster.membership.LaneRoster;
import io.tallyhall.node.Lanes;
import io.tallyhall.node.Node;
import io.tallyhall.platform.fake.FlatLaneFolders;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with several lanes, as operators and callers see them. */
class LanesTest extends NodesWithLanes {
  @Test
  void foundersPairTheirLanesAndAreListedOnce() {
    start(3);
    assertThat(nodes())
        .extracting(NodeInfo::name, NodeInfo::peer, NodeInfo::replicas)
        .containsExactly(tuple("n1", "n1:3", 12), tuple("n2", "n2:3", 12), tuple("n3", "n3:3", 12));
    assertHealthy(3);
    assertPairedAndInUse();
    assertThat(world.paths()).doesNotContainKey("a replica changed lanes");
  }

  @Test
  void foldersTakeUpMoreCoresAndOpenWithFewer() {
    lanes = 1;
    start(3);
    lanes = 3;
    cluster.machines().forEach(this::restart);
    world.runFor(60 * SECOND);
    assertThat(lanesOf(machine(0))).hasSize(3);
    assertPairedAndInUse();

    lanes = 1;
    cluster.machines().forEach(this::restart);
    assertThat(lanesOf(machine(0))).hasSize(3);
    assertHealthy(3);
    assertKeysAreKnown();
  }

  @Test
  void statusIsNotHealthyWhileANodeWaitsForALaneThatIsNotListedYet() {
    lanes = 1;
    start(3);
    machine(2).kill();
    Runnable reconnect = cluster.isolate(machine(2));
    lanes = 3;
    machine(2).start();
    // Its lanes then repeat their reports only after seconds.
    world.runFor(20 * SECOND);
    reconnect.run();

    for (int look = 0; look < 4_000 && !machine(2).isReady(); look++) {
      String state = status().state();
      assertThat(state.equals("healthy") && !machine(2).isReady()).isFalse();
      world.runFor(5 * MILLI);
    }
    assertThat(machine(2).isReady()).isTrue();
  }

  /** The first node still awaits the word of a lane that it has just heard of. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60})
  void aNodeThatLosesALaneAsAPeerStartsIsStillAnswered(int afterMs) {
    lanesOfFounders = List.of(2, 2, 1);
    start(3);
    MemoryDisk withOneLane = machine(2).disk().copy();
    lanes = 2;
    restart(machine(2));
    world.runFor(60 * SECOND);
    machine(0).kill();
    machine(0).start();
    world.runFor(afterMs * MILLI);
    machine(2).cutPower();
    machine(2).replaceDisk(withOneLane);
    lanes = 1;
    machine(2).start();

    assertThat(world.runUntil(machine(2)::isReady, 10 * SECOND)).as(cluster::describe).isTrue();
  }

  @Test
  void aNodeIsDrainedAndRemovedAsOne() {
    start(4);
    admin(new AdminRequest.Drain("n4", false), AdminReply.Done.class);
    assertThat(admin(new AdminRequest.Drain("n3", false), AdminReply.Failed.class).message())
        .startsWith("only 2 nodes");
    for (int i = 0; i < 600 && !nodes().getLast().state().equals("drained"); i++) {
      world.runFor(100 * MILLI);
    }
    assertThat(machine(3).replicas()).isEmpty();
    admin(new AdminRequest.Remove("n4"), AdminReply.Done.class);
    machine(3).retire();
    assertHealthy(3);
    assertKeysAreKnown();
  }

  @Test
  void aSmallerNodeReplacesEveryLaneOfItsPredecessor() {
    lanes = 3;
    start(3);
    machine(2).kill();
    machine(2).replaceDisk(new MemoryDisk(new SplittableRandom(1)));
    lanes = 2;
    restart(machine(2));
    assertThat(groupsOf(machine(2))).isEqualTo(groupsOf(machine(0)));
    world.runFor(30 * SECOND);
    assertHealthy(3);
  }

  @Test
  void aDeadNodesReplicasAreNotRebuiltInTheOtherLanesOfTheRest() {
    start(3);
    machine(2).cutPower();
    world.runFor(60 * SECOND);
    assertThat(machine(0).replicas()).hasSize(13);
    assertThat(status().nodesUp()).isEqualTo(2);
    assertThat(status().underReplicated()).isEqualTo(12);
  }

  @Test
  void aMoveBetweenLanesRemovesNoDeadVoter() {
    lanes = 1;
    start(3);
    lanes = 3;
    restart(machine(0));
    assertThat(world.runUntil(() -> hasLearners(machine(1)), 60 * SECOND)).isTrue();

    machine(2).cutPower();
    world.runUntil(() -> hasAPair(machine(1)), 60 * SECOND);
    assertThat(hasAPair(machine(1))).as(cluster::describe).isFalse();
  }

  @Test
  void aLostLaneIsRebuiltEvenIfTheNodeNoLongerWantsIt() {
    start(3);
    deleteLane(machine(2));
    lanes = 1;
    restart(machine(2));
    assertThat(groupsOf(machine(2))).isEqualTo(groupsOf(machine(0)));
    assertHealthy(3);
  }

  @Test
  void lanesThatStandInForMissingFoldersTakeNoSoundRange() {
    start(3);
    cluster.machines().forEach(Machine::kill);
    List<MemoryDisk> whole = cluster.machines().stream().map(each -> each.disk().copy()).toList();
    cluster.machines().forEach(LanesTest::deleteLane);
    cluster.machines().forEach(Machine::start);
    world.runFor(60 * SECOND);
    assertThat(cluster.machines()).allMatch(each -> each.replicasIn(1).isEmpty());

    cluster.machines().forEach(LanesTest::deleteLane);
    for (int i = 0; i < 3; i++) {
      machine(i).takeFiles(whole.get(i), filesOfTheSecondLane(whole.get(i)));
      machine(i).start();
    }
    world.runFor(30 * SECOND);
    assertHealthy(3);
    assertKeysAreKnown();
  }

  @Test
  void aSingleClusterKeepsItsLanesAndRefusesToStartWithoutOne() {
    start(1);
    lanes = 3;
    machine(0).cutPower();
    restart(machine(0));
    assertThat(lanesOf(machine(0)))
        .extracting(lane -> lane.stats().leaders())
        .containsExactly(2, 2);
    assertKeysAreKnown();

    deleteLane(machine(0));
    assertThatThrownBy(() -> LaneRoster.count(new FlatLaneFolders(machine(0).disk()), "n1", 2))
        .hasMessageContaining("lane-1 is missing");
  }

  @Test
  void lanesWithoutTheFirstOrOfAnotherClusterAreRefused() throws IOException {
    start(3);
    machine(0).kill();
    var folders = new FlatLaneFolders(machine(0).disk());
    Adoption.of(folders.of(0), "interrupted");
    assertThatThrownBy(() -> LaneRoster.count(folders, "n1", 2)).hasMessageContaining("adopt");
    Adoption.of(folders, "interrupted");
    assertThat(LaneRoster.count(folders, "n1", 1)).isEqualTo(2);

    for (String name : folders.of(0).list()) {
      folders.of(0).delete(name);
    }
    assertThatThrownBy(() -> LaneRoster.count(folders, "n1", 2))
        .isInstanceOf(IdentityLostException.class);
  }

  @Test
  void lanesShrinkTheirFiltersToFitTheNodesIndexMemoryTogether() {
    lanes = 3;
    storage = new StorageSettings(2 << 10, 8 << 10, 256, 8 << 10, Long.MAX_VALUE, 64 << 10);
    start(1);
    for (int i = 0; i < 6_000; i++) {
      charge(i % WORKSPACES, "key" + i, world.epochMillis());
    }
    world.runFor(10 * SECOND);
    long half = indexBytes() / 2;

    storage = storage.withMemoryBytes(half);
    machine(0).kill();
    machine(0).start();
    world.runFor(5 * SECOND);

    assertThat(indexBytes()).isBetween(half / 2, half);
  }

  @Test
  void lanesShareTheNodesMemory() {
    start(3);
    Lanes node = requireNonNull(machine(0).process()).lanes();
    node.shareMemory(1_000_000);
    world.runFor(SECOND);
    assertThat(node.lane(0).stats().state().budgetBytes())
        .isEqualTo(1_000_000 - node.lane(1).stats().state().usedBytes())
        .isLessThan(1_000_000);
  }

  private long indexBytes() {
    return lanesOf(machine(0)).stream()
        .mapToLong(lane -> lane.stats().records().memoryBytes())
        .sum();
  }

  private void assertPairedAndInUse() {
    assertThat(cluster.machines())
        .flatMap(LanesTest::lanesOf)
        .allSatisfy(
            lane -> {
              assertThat(lane.peers()).as(cluster::describe).isEqualTo(2);
              assertThat(lane.stats().replicas()).isPositive();
            });
  }

  private static List<Node> lanesOf(Machine machine) {
    return requireNonNull(machine.process()).nodes();
  }

  private static boolean hasLearners(Machine machine) {
    return machine.replicas().stream().anyMatch(view -> !view.learners().isEmpty());
  }

  private static boolean hasAPair(Machine machine) {
    return machine.replicas().stream().anyMatch(view -> view.voters().size() == 2);
  }

  private static Set<Long> groupsOf(Machine machine) {
    return machine.replicas().stream().map(ReplicaView::group).collect(Collectors.toSet());
  }

  /** A peer asks only one lane of a node for its clock. */
  @Test
  void everyLaneIsToldHowWrongItsClockWasBeforeARestartBesideADeadNode() {
    lanesOfFounders = List.of(1, 1, 4);
    start(3);
    world.runFor(60 * SECOND);
    machine(2).setClockJump(Duration.ofDays(2).toMillis());
    world.runFor(5 * SECOND);
    machine(1).kill();

    restart(machine(2));

    assertThat(machine(2).process().nodes())
        .hasSize(4)
        .allMatch(lane -> lane.agreedMillis() != null);
    assertKeysAreKnown();
  }
}
