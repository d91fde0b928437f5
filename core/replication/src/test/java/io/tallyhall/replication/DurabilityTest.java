package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DurabilityTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void nothingIsAnsweredUntilAMajorityHasSynced() {
    b.stalledLanes.add(Workers.Lane.LOG);
    c.stalledLanes.add(Workers.Lane.LOG);
    Tally.Outcome outcome = cluster.leaderOf(1).orElseThrow().add(1);
    cluster.run(300);
    assertThat(outcome.added).isFalse();

    c.stalledLanes.clear();
    cluster.run(10);
    assertThat(outcome.added).isTrue();
  }

  @Test
  void entriesLeaveBeforeTheLeadersOwnSync() {
    a.stalledLanes.add(Workers.Lane.LOG);
    Tally.Outcome outcome = cluster.leaderOf(1).orElseThrow().add(1);
    cluster.run(10);
    assertThat(outcome.added).isTrue();
  }

  @Test
  void manyGroupsShareOneWriteAndOneSync() {
    List<Position> points = LongStream.range(1, 20).mapToObj(Tally::position).toList();
    cluster.lead(RANGE, host -> host.split(RANGE, points));
    cluster.run(200);
    LongStream.range(0, 20).forEach(key -> cluster.leaderOf(key).orElseThrow().add(key));
    a.host().flush();

    long before = a.machine.disk().operations();
    long syncsBefore = a.machine.disk().syncs();
    a.machine.workers().runOne(Workers.Lane.LOG);
    assertThat(a.machine.disk().syncs() - syncsBefore).isOne();
    // The third is the control file's write, which is not synced.
    assertThat(a.machine.disk().operations() - before).isEqualTo(3);
    assertThat(a.machine.workers().runOne(Workers.Lane.LOG)).isFalse();
  }

  @Test
  void anIdleGroupDoesNotPinTheLog() {
    cluster.split(RANGE, 1_000_000);
    cluster.add(1_000_000, 1_000_001);
    cluster.add(0, 3_000);

    long logBytes =
        a.machine.disk().list().stream()
            .filter(name -> name.startsWith("log-"))
            .mapToLong(a.machine.disk()::size)
            .sum();
    assertThat(logBytes).as("of over 100 KB written").isLessThan(64 << 10);
    restartAllAfterAPowerCut();
    cluster.assertFoundersComplete();
  }

  @Test
  void theLogIsKeptUntilItsRecordsAreInASyncedFile() {
    cluster.founders().forEach(node -> node.stalledLanes.add(Workers.Lane.FLUSH));
    cluster.add(0, 600);
    // Just the first few jobs: the checkpoint must not be among them unless the records are.
    cluster.founders().forEach(node -> node.stalledLanes.clear());
    cluster.run(2);
    restartAllAfterAPowerCut();
    cluster.assertFoundersComplete();
  }

  @Test
  void aPowerCutOnAllNodesAtAnyDiskOperationLosesNothing() {
    for (int operations = 0; operations < 900; operations += 13) {
      TestCluster all = new TestCluster(operations, ReplicationSettings.TINY);
      all.add(0, 100);
      all.node(1 + operations % 3).machine.disk().crashAfter(operations);
      Map<Long, Tally.Outcome> outcomes = new TreeMap<>();
      for (long key = 100; all.founders().stream().allMatch(TestNode::isUp); key++) {
        long next = key;
        all.leaderOf(key).ifPresent(leader -> outcomes.put(next, leader.add(next)));
        if (key % 70 == 0) {
          all.node(1).host().split(RANGE, List.of(Tally.position(50 - key / 70)));
        }
        all.run(1);
      }
      outcomes.values().removeIf(outcome -> !outcome.added);
      all.acknowledged.addAll(outcomes.keySet());
      all.founders().forEach(TestNode::cutPower);
      all.founders().forEach(TestNode::start);
      all.assertFoundersComplete();
    }
  }

  @Test
  void aFullDiskRefusesProposalsHandsOverAndRecovers() {
    cluster.add(0, 10);
    Tally leader = cluster.leaderOf(0).orElseThrow();
    a.machine.disk().setCapacity(0);
    for (long key = 10; leader.canAdd(); key++) {
      leader.add(key);
      cluster.run(1);
    }
    assertThat(a.view(RANGE).serving()).isTrue();
    cluster.add(100_000, 100_100);
    assertThat(cluster.awaitLeader(RANGE)).isNotSameAs(a);

    a.machine.disk().setCapacity(1L << 40);
    cluster.assertFoundersComplete();
  }

  @Test
  void aFailedSyncStopsTheNode() {
    b.machine.disk().failNextSync();
    assertThatThrownBy(() -> cluster.add(0, 1)).hasCauseInstanceOf(IOException.class);
  }

  private void restartAllAfterAPowerCut() {
    cluster.founders().forEach(TestNode::cutPower);
    cluster.founders().forEach(TestNode::start);
  }
}
