package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Network;
import io.tallyhall.replication.local.StateMemory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeStateTest {
  private static final long KEY = Tally.HEAP_BYTES_PER_KEY;

  private final TestCluster cluster = new TestCluster(1, ReplicationSettings.DEFAULTS);
  private final TestNode a = cluster.node(1);
  private final TestNode d = cluster.node(4);

  @Test
  void aPieceLargerThanAFrameReachesANewReplicaAndSurvivesItsRestart() {
    cluster.loses = packet -> packet.bytes().length > Network.MAX_FRAME_BYTES;
    cluster.add(1, 10);
    cluster.add(Tally.FIRST_HUGE_KEY, Tally.FIRST_HUGE_KEY + 1);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.lead(RANGE, host -> host.promote(RANGE, d.id));
    d.cutPower();
    d.start();
    cluster.assertComplete(d);
  }

  @Test
  void theLongestCommandCommitsAndSurvivesAPowerCut() {
    cluster.add(1, 2);
    Tally.Outcome keyZero =
        cluster.leaderOf(0).orElseThrow().propose(new byte[Replica.MAX_COMMAND_BYTES]);
    cluster.await("it is applied", () -> keyZero.added);
    for (int id = 1; id <= 3; id++) {
      cluster.node(id).cutPower();
      cluster.node(id).start();
    }
    cluster.add(2, 3);
    assertThat(cluster.leaderOf(0).orElseThrow().keys).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aNodeTakesNoSnapshotThatItsHeapCannotHold() {
    cluster.add(0, 100);
    d.host().memory().setBudget(50 * KEY);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.run(5_000);
    assertThat(d.host().machine(RANGE)).isNull();

    d.host().memory().setBudget(100 * KEY);
    cluster.assertComplete(d);
  }

  @Test
  void aLeaderHasTheRoomOfItsFullestFollower() {
    StateMemory memory = a.host().memory();
    memory.setBudget(1_000 * KEY);
    memory.hear(2, new StateMemory.Use(70 * KEY, 100 * KEY, 0), Map.of());
    memory.hear(3, new StateMemory.Use(70 * KEY, 200 * KEY, 0), Map.of());
    memory.hear(d.id, new StateMemory.Use(KEY, KEY, 0), Map.of());
    assertThat(memory.freeBytes(RANGE, 1)).isEqualTo(30 * KEY);
    assertThat(memory.freeBytes(RANGE, 0.5)).isEqualTo(-20 * KEY);

    cluster.add(0, 10);
    assertThat(memory.freeBytes(RANGE, 1)).as("before its next report").isEqualTo(20 * KEY);
  }

  @Test
  void aWorkspaceTakesWhatItDoesOnTheFollowerThatHasMostOfIt() {
    Position workspace = Tally.position(5);
    cluster.split(RANGE, 6);
    long slice = cluster.split(RANGE, 5);
    StateMemory memory = a.host().memory();
    assertThat(memory.workspaceBytes(slice, workspace, 0)).isEqualTo(Spread.REPLICA_BYTES);

    StateMemory.Use use = new StateMemory.Use(0, 1 << 30, 0);
    memory.hear(2, use, Map.of(workspace.workspace(), 9L << 20));
    memory.hear(d.id, use, Map.of(workspace.workspace(), 20L << 20));
    assertThat(memory.workspaceBytes(slice, workspace, 0)).isEqualTo(9L << 20);
    assertThat(memory.largestSlices()).isEqualTo(Map.of(5L, Spread.REPLICA_BYTES));
  }

  @Test
  void rangesOnOtherNodesAreCountedFromTheWidthOfThoseHere() {
    Position workspace = Tally.position(5);
    cluster.split(RANGE, 6);
    long slice = cluster.split(RANGE, 5);
    cluster.lead(slice, host -> host.split(slice, List.of(new Position(5, 1L << 60, 0))));
    cluster.lead(slice, host -> host.addLearner(slice, d.id));
    cluster.run(5_000);

    assertThat(a.host().memory().spread(slice, workspace).ranges()).isEqualTo(2);
    Spread fromOneSixteenth = d.host().memory().spread(slice, workspace);
    assertThat(fromOneSixteenth.rangesHere()).isEqualTo(1);
    assertThat(fromOneSixteenth.ranges()).isEqualTo(16);
    assertThat(fromOneSixteenth.bytesToCome(16, 100)).isEqualTo(15 * Spread.REPLICA_BYTES + 1_600);
  }

  @Test
  void aRangeIsNotSplitWhileAFollowerHasNoRoomForTheChild() {
    a.host().memory().hear(3, new StateMemory.Use(KEY, KEY, 0), Map.of());
    assertThat(a.host().split(RANGE, List.of(Tally.position(5)))).isFalse();
    a.host().memory().hear(3, new StateMemory.Use(KEY, KEY + Spread.REPLICA_BYTES, 0), Map.of());
    assertThat(a.host().split(RANGE, List.of(Tally.position(5)))).isTrue();
  }
}
