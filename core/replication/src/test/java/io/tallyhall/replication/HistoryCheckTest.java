package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Peers;
import io.tallyhall.raft.History;
import io.tallyhall.raft.Message;
import io.tallyhall.replication.local.RaftEnvelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders from a trial beside idle ranges, splits, uncommitted tails and an upgrade. */
class HistoryCheckTest {
  private static final long TRIED_KEY = 2_000;

  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void oneRangeKeepsItOutOfThoseThatHaveBeenIdle() throws IOException {
    long idle = cluster.split(RANGE, 1_000);
    TestCluster trial = startTrial();
    trial.add(100, 101);
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    // The only commit since the copy, and no later entry tells of it.
    cluster.add(0, 1);
    cluster.run(300);

    putBackInAPowerCut(trial);

    assertThat(b.view(idle).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
    assertThat(List.of(a, c)).noneMatch(node -> node.hasRecord(TRIED_KEY));
  }

  @Test
  void aRangeThatOnlyTheTrialMadeIsNotSpreadByAnIdleCluster() throws IOException {
    TestCluster trial = startTrial();
    long child = trial.split(RANGE, 1_000);
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);

    putBack(trial.node(b.id).backUp());
    cluster.run(20_000);

    assertThat(cluster.serving(child)).isEmpty();
    assertThat(b.view(RANGE).unheard()).containsExactly(a.id, c.id);
    assertThat(List.of(a, c)).noneMatch(node -> node.hasRecord(TRIED_KEY));
  }

  @Test
  void itTakesNoChildOfADisputedRangeFromNodesThatLackTheParent() throws IOException {
    TestCluster trial = startTrial();
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    cluster.add(0, 10);
    long child = cluster.split(RANGE, 1_000);
    for (long heir : List.of(4L, 5L)) {
      cluster.lead(child, host -> host.addLearner(child, heir));
      cluster.lead(child, host -> host.promote(child, heir));
    }
    cluster.lead(child, host -> host.transferLeadership(child, 4));
    cluster.await("the handover", () -> cluster.node(4).view(child).serving());

    putBack(trial.node(b.id).backUp());
    cluster.run(20_000);

    assertThat(b.view(child).bounds()).isNull();
  }

  @Test
  void itKeepsTheEvidenceAndItsOwnRangesOnceTheParentHasMovedAway() throws IOException {
    TestCluster trial = startTrial();
    long child = trial.split(RANGE, 1_000);
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    for (long heir : List.of(4L, 5L)) {
      cluster.lead(RANGE, host -> host.addLearner(RANGE, heir));
      cluster.lead(RANGE, host -> host.promote(RANGE, heir));
    }
    cluster.lead(RANGE, host -> host.transferLeadership(RANGE, 4));
    for (TestNode node : cluster.founders()) {
      cluster.lead(RANGE, host -> host.remove(RANGE, node.id));
    }
    cluster.run(5_000);
    List.of(a, c).forEach(node -> assertThat(node.dropped).contains(RANGE));

    putBack(trial.node(b.id).backUp());
    b.host().dropIfOlder(RANGE, Long.MAX_VALUE, List.of(4L, 5L));
    cluster.run(20_000);

    assertThat(b.view(RANGE).unheard()).containsExactly(4L, 5L);
    assertThat(cluster.serving(child)).isEmpty();
    assertThat(List.of(a, c)).noneMatch(node -> node.hasRecord(TRIED_KEY));
  }

  @Test
  void itIsKeptOutOnceItsOnlyRangeHasBeenMergedAway() throws IOException {
    long right = leaveTheSecondNodeOnlyAChild();
    TestCluster trial = tryOutTheChild();
    mergeAwayFromTheSecondNode(right);

    putBack(trial.node(b.id).backUp());
    cluster.run(10_000);
    assertThat(b.view(right).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
    assertThat(b.view(right).unheard()).containsExactly(a.id, c.id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyThoseWhoHaveTheMergedRangeCanClearAnOldReplica(boolean tried) throws IOException {
    long right = leaveTheSecondNodeOnlyAChild();
    Map<String, byte[]> folder = tried ? tryOutTheChild().node(b.id).backUp() : b.backUp();
    mergeAwayFromTheSecondNode(right);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, 5));
    cluster.lead(RANGE, host -> host.promote(RANGE, 5));
    cluster.lead(RANGE, host -> host.transferLeadership(RANGE, 4));
    for (TestNode node : List.of(a, c)) {
      cluster.lead(RANGE, host -> host.remove(RANGE, node.id));
    }
    cluster.run(5_000);

    putBack(folder);
    ReplicaView merged = cluster.node(4).view(RANGE);
    for (int report = 0; report < 4; report++) {
      cluster.run(3_000);
      b.host().merges().dropAbsorbedBy(RANGE, Bounds.ALL, merged.generation(), merged.voters());
    }
    assertThat(b.host().peersOfAnotherHistory()).isEqualTo(tried ? List.of(4L, 5L) : List.of());
    assertThat(b.host().view(right) != null).isEqualTo(tried);
  }

  private long leaveTheSecondNodeOnlyAChild() {
    long right = cluster.split(RANGE, 1_000);
    cluster.add(1_000, 1_005);
    replaceTheSecondNodeIn(RANGE);
    return right;
  }

  private TestCluster tryOutTheChild() throws IOException {
    TestCluster trial = startTrial();
    trial.node(4).kill();
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    return trial;
  }

  private void mergeAwayFromTheSecondNode(long right) {
    replaceTheSecondNodeIn(right);
    cluster.lead(RANGE, host -> host.merges().seal(RANGE, right));
    cluster.lead(RANGE, host -> host.merges().absorb(RANGE, right));
    cluster.run(2_000);
  }

  private void replaceTheSecondNodeIn(long group) {
    cluster.lead(group, host -> host.addLearner(group, 4));
    cluster.lead(group, host -> host.promote(group, 4));
    cluster.lead(group, host -> host.remove(group, b.id));
    cluster.run(3_000);
  }

  @Test
  void anUncommittedTailOfALaterTermWinsNoElection() throws IOException {
    TestCluster trial = startTrial();
    trial.loses = packet -> messageIn(packet) instanceof Message.Accepted;
    trial.run(5_000);
    ReplicaProgress tried = trial.node(b.id).host().progress(RANGE);
    assertThat(tried.lastTerm()).isGreaterThan(a.view(RANGE).term());
    cluster.add(0, 10);
    cluster.run(300);

    putBackInAPowerCut(trial);

    cluster.add(10, 20);
    cluster.assertFoundersComplete();
  }

  @Test
  void aRemovalInTheSameTermCommitsNothingOfTheTrial() throws IOException {
    TestCluster trial = startTrial();
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    trial.loses = packet -> messageIn(packet) instanceof Message.Accepted;
    trial.lead(RANGE, host -> host.addLearner(RANGE, 5));
    trial.run(100);
    ReplicaProgress tried = trial.node(b.id).host().progress(RANGE);
    assertThat(tried.lastIndex()).isGreaterThan(tried.applied());
    cluster.isolate(a);
    cluster.run(3_000);
    cluster.heal();
    TestNode leader = cluster.awaitLeader(RANGE);
    assertThat(leader.view(RANGE).term()).isEqualTo(tried.lastTerm());
    for (int key = 0; key < 20; key++) {
      cluster.add(key, key + 1);
    }
    replaceTheSecondNodeIn(RANGE);
    cluster.lead(RANGE, host -> host.remove(RANGE, a.id));
    cluster.run(3_000);

    putBack(trial.node(b.id).backUp());
    cluster.run(10_000);
    assertThat(b.host().progress(RANGE).applied()).isEqualTo(tried.applied());
  }

  @Test
  void aRealReplicaLearnsFromItsRemovalThatASplitIsCommitted() {
    cluster.run(2_000);
    long before = c.host().progress(RANGE).applied();
    cluster.loses =
        packet ->
            packet.topic() == Peers.Topic.SNAPSHOT
                || (packet.to() == c.id
                    && packet.isRaftOf(RANGE)
                    && messageIn(packet) instanceof Message.Append append
                    && append.committed() > before);
    long child = cluster.split(RANGE, 1_000);
    cluster.lead(RANGE, host -> host.remove(RANGE, c.id));
    cluster.await("the drop", () -> c.host().view(RANGE) == null);
    assertThat(c.host().machine(child)).isNotNull();
  }

  @Test
  void aTrialOfTheUpgradeIsKeptOut() throws IOException {
    cluster.add(0, 10);
    TestCluster trial = startTrial(true);
    trial.add(100, 110);
    trial.nodes.forEach(node -> node.besideEarlierRelease = false);
    trial.add(TRIED_KEY, TRIED_KEY + 5);
    trial.run(1_000);
    cluster.add(10, 500);
    cluster.run(2_000);

    putBack(trial.node(b.id).backUp());
    cluster.run(5_000);

    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
  }

  @Test
  void besideAnEarlierReleaseNothingIsSignedOrCompared() {
    cluster.nodes.forEach(node -> node.besideEarlierRelease = true);
    List<TestCluster.Packet> sent = new ArrayList<>();
    cluster.loses = packet -> !sent.add(packet);

    cluster.founders().forEach(TestNode::cutPower);
    cluster.founders().forEach(TestNode::start);
    cluster.add(0, 10);

    assertThat(sent).noneMatch(packet -> packet.topic() == Peers.Topic.HISTORY);
    assertThat(sent)
        .map(HistoryCheckTest::messageIn)
        .filteredOn(message -> message instanceof Message.Append)
        .isNotEmpty()
        .allMatch(append -> ((Message.Append) append).signer() == History.UNSIGNED);
  }

  private static Object messageIn(TestCluster.Packet packet) {
    return packet.topic() == Peers.Topic.RAFT
        ? RaftEnvelope.decode(packet.bytes()).message().unwrapped()
        : packet;
  }

  private TestCluster startTrial() throws IOException {
    return startTrial(false);
  }

  private TestCluster startTrial(boolean besideEarlierRelease) throws IOException {
    cluster.run(2_000);
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    for (TestNode node : trial.founders()) {
      node.kill();
      node.besideEarlierRelease = besideEarlierRelease;
      node.restore(cluster.node(node.id).backUp());
      node.start();
    }
    return trial;
  }

  private void putBackInAPowerCut(TestCluster trial) throws IOException {
    List.of(a, c).forEach(TestNode::cutPower);
    putBack(trial.node(b.id).backUp());
    List.of(a, c).forEach(TestNode::start);
    cluster.run(10_000);
  }

  private void putBack(Map<String, byte[]> folder) throws IOException {
    b.kill();
    b.restore(folder);
    b.start();
  }
}
