package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Message;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.local.RaftEnvelope;
import io.tallyhall.replication.persistence.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with a boot note. Node a leads at first. */
class ResumeTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void bothSurvivorsCrashAgainAndAgainWithAllTheirRanges() {
    c.cutPower();
    cluster.split(RANGE, 100);
    for (List<TestNode> nodes : List.of(List.of(b), List.of(a), List.of(a, b), List.of(a, b))) {
      cluster.add(cluster.acknowledged.size(), cluster.acknowledged.size() + 40);
      nodes.forEach(TestNode::killLeavingItsNote);
      cluster.run(60_000);
      nodes.forEach(TestNode::start);
      nodes.forEach(node -> cluster.await("catching up", node.host()::isCaughtUp));
    }

    cluster.assertComplete(a);
    cluster.assertComplete(b);
  }

  @Test
  void aCrashAtAnyMomentOfASplitHoldsNothingUp() {
    for (int millis = 0; millis < 12; millis++) {
      for (long victim : List.of(1, 2)) {
        var each = new TestCluster();
        each.node(3).cutPower();
        each.add(0, 1);
        assertThat(each.node(1).host().split(RANGE, List.of(Tally.position(100)))).isTrue();
        each.run(millis);
        restart(each.node(victim));
        each.add(98, 102);
      }
    }
  }

  @Test
  void aLeaderThatAppliedASplitButDidNotSyncThatResumesItsChild() {
    c.cutPower();
    cluster.add(0, 1);
    a.host().split(RANGE, List.of(Tally.position(100)));
    cluster.run(1);
    a.stalledLanes.add(Workers.Lane.LOG);
    cluster.await("the child", () -> a.host().views().size() == 2);
    restart(a);

    cluster.add(98, 102);
  }

  @Test
  void aCheckpointKeepsTheMarks() {
    c.cutPower();
    cluster.add(0, 5);
    // Their loss makes the node write a checkpoint.
    b.machine.disk().list().stream()
        .filter(name -> name.startsWith("log"))
        .forEach(b.machine.disk()::delete);
    cluster.run(5_000);
    assertThat(b.machine.disk().list()).contains(Checkpoint.FILE);
    restart(b);

    cluster.add(5, 10);
  }

  @Test
  void aProcessThatEndsBeforeItsFirstSyncPassesTheNoteOn() {
    c.cutPower();
    cluster.add(0, 5);
    long lineage = b.host().lineage();
    restart(b);
    restart(b);

    assertThat(b.host().lineage()).isEqualTo(lineage);
    cluster.add(5, 10);
  }

  @Test
  void itHasCaughtUpOnlyOnceItHasWhatWasCommittedMeanwhile() {
    cluster.add(0, 5);
    cluster.run(500);
    b.killLeavingItsNote();
    cluster.add(5, 10);
    cluster.loses = packet -> packet.to() == b.id && hasEntries(packet);
    b.start();
    cluster.await("its leader", () -> b.view(RANGE).leader() == a.id);
    cluster.run(2_000);
    assertThat(b.host().isCaughtUp()).isFalse();

    cluster.heal();
    cluster.await("catching up", b.host()::isCaughtUp);
    cluster.assertComplete(b);
  }

  @Test
  void aVoterThatWasRemovedMeanwhileDoesNotSpeakForTheRange() {
    cluster.add(0, 5);
    cluster.run(500);
    cluster.loses = packet -> packet.to() == b.id && hasEntries(packet);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, 4));
    cluster.lead(RANGE, host -> host.promote(RANGE, 4));
    cluster.lead(RANGE, host -> host.remove(RANGE, c.id));
    cluster.await("the drop", () -> c.host().view(RANGE) == null);
    b.killLeavingItsNote();
    b.start();
    cluster.await("its leader", () -> b.view(RANGE).leader() == a.id);
    cluster.run(2_000);
    assertThat(b.host().isCaughtUp()).isFalse();

    cluster.heal();
    cluster.await("catching up", b.host()::isCaughtUp);
    cluster.assertComplete(b);
  }

  @Test
  void thatGoesForTheChildrenOfASplitThatItMissed() {
    cluster.add(0, 5);
    cluster.run(500);
    b.killLeavingItsNote();
    cluster.split(RANGE, 100);
    cluster.add(100, 105);
    cluster.loses = packet -> packet.topic() == Peers.Topic.RAFT && !packet.isRaftOf(RANGE);
    b.start();
    for (int millis = 0; millis < 2_000; millis++) {
      cluster.run(1);
      assertThat(b.host().isCaughtUp()).isFalse();
    }

    cluster.heal();
    cluster.await("catching up", b.host()::isCaughtUp);
    cluster.assertComplete(b);
  }

  @Test
  void afterARebootItWaitsHoweverOftenItThenCrashes() {
    cluster.add(0, 5);
    c.cutPower();
    b.cutPower();
    b.start();
    assertWaitsFor(c);

    restart(b);
    assertWaitsFor(c);
  }

  @Test
  void onceItHasRecoveredFromARebootItResumesAgain() {
    b.cutPower();
    b.start();
    cluster.await("recovery", b.host()::isCaughtUp);
    cluster.run(100);
    c.cutPower();
    restart(b);

    cluster.add(0, 5);
  }

  /** Only the lost node saw the newer disk, so no peer can expose the old one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_000})
  void anOldCopyUnderAStandingNoteTakesNoVouch(int firstRunMillis) throws IOException {
    cluster.add(0, 5);
    cluster.isolate(c);
    Map<String, byte[]> old = b.backUp();
    cluster.add(5, 10);
    a.cutPower();
    b.killLeavingItsNote();
    b.restore(old);
    cluster.heal();
    b.start();
    cluster.run(firstRunMillis);
    restart(b);

    assertWaitsFor(a);
    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
    a.start();
    cluster.add(10, 15);
    cluster.assertComplete(b);
  }

  @Test
  void copiesOfAllTheFoldersStillStart() throws IOException {
    cluster.add(0, 5);
    cluster.run(500);
    List<Map<String, byte[]>> copies = List.of(a.backUp(), b.backUp(), c.backUp());
    cluster.add(5, 10);
    for (TestNode node : cluster.founders()) {
      node.killLeavingItsNote();
      node.restore(copies.get((int) node.id - 1));
    }
    cluster.founders().forEach(TestNode::start);

    cluster.await("recovery", b.host()::isCaughtUp);
  }

  @Test
  void anEndedLineageIsNotResumed() {
    c.cutPower();
    b.host().endLineage();
    cluster.add(0, 5);
    restart(b);

    assertWaitsFor(c);
  }

  @Test
  void replicasResumeOnlyOnceTheUpgradeIsOver() {
    cluster.founders().forEach(node -> node.besideEarlierRelease = true);
    b.cutPower();
    b.start();
    cluster.add(0, 5);
    cluster.run(2_000);
    c.killLeavingItsNote();
    restart(b);
    assertWaitsFor(c);

    c.start();
    cluster.run(5_000);
    cluster.founders().forEach(node -> node.besideEarlierRelease = false);
    cluster.run(200);
    c.cutPower();
    restart(b);
    cluster.add(5, 10);
  }

  @Test
  void duringAnUpgradeAVouchOutwaitsAnySealOfTheEarlierRelease() {
    cluster.founders().forEach(node -> node.besideEarlierRelease = true);
    c.cutPower();
    b.cutPower();
    b.start();
    cluster.run(29_000);
    assertThat(b.host().vouch(RANGE, List.of(c.id))).isEqualTo(VouchOutcome.TOO_SOON);

    cluster.run(1_000);
    assertThat(b.host().vouch(RANGE, List.of(c.id))).isEqualTo(VouchOutcome.ACCEPTED);
  }

  private static boolean hasEntries(TestCluster.Packet packet) {
    return packet.topic() == Peers.Topic.SNAPSHOT
        || (packet.isRaftOf(RANGE)
            && RaftEnvelope.decode(packet.bytes()).message().unwrapped()
                instanceof Message.Append append
            && !append.entries().isEmpty());
  }

  private static void restart(TestNode node) {
    node.killLeavingItsNote();
    node.start();
  }

  private void assertWaitsFor(TestNode dead) {
    cluster.run(5_000);
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
    assertThat(b.view(RANGE).unheard()).containsExactly(dead.id);
  }
}
