package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Message;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.local.RaftEnvelope;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LyingDiskTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void anOldDiskDoesNotHelpALaggingReplicaToLoseWhatItHadAcknowledged() throws IOException {
    cluster.add(0, 10);
    Map<String, byte[]> backup = b.backUp();
    cluster.isolate(c);
    cluster.add(10, 20);
    b.kill();
    b.restore(backup);
    assertBAndCWaitForA();
  }

  @Test
  void aDiskFromBeforeTheFoundingDoesNotVoteEither() throws IOException {
    cluster.isolate(c);
    cluster.add(0, 20);
    b.kill();
    b.restore(Map.of());
    assertBAndCWaitForA();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "log-"})
  void damageMakesAReplicaRebuildAndNotVoteOnWhatItLost(String prefix) {
    cluster.isolate(c);
    cluster.add(0, 500);
    damage(b, prefix);
    assertBAndCWaitForA(
        () -> assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED));
  }

  @Test
  void whatIsAcknowledgedAfterDamageSurvivesTheNextRestart() {
    cluster.add(0, 500);
    damage(b, "log-");
    b.start();
    b.stalledLanes.add(Workers.Lane.FLUSH);
    cluster.isolate(c);
    Tally.Outcome outcome = cluster.leaderOf(500).orElseThrow().add(500);
    boolean[] answered = {false};
    cluster.loses =
        packet -> {
          answered[0] |=
              packet.from() == b.id
                  && packet.isRaftOf(RANGE)
                  && RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Report;
          return packet.touches(c);
        };
    cluster.run(3_000);
    assertThat(outcome.added || answered[0]).isFalse();

    b.stalledLanes.clear();
    cluster.heal();
    cluster.assertFoundersComplete();
  }

  @Test
  void aNodeThatLostItsCheckpointIsNotCaughtUpUntilItsSnapshotsHaveCome() {
    cluster.add(0, 500);
    damage(b, "checkpoint");
    cluster.loses = packet -> packet.topic() == Peers.Topic.SNAPSHOT;
    b.start();
    cluster.run(1_000);
    assertThat(b.host().isCaughtUp()).isFalse();

    cluster.heal();
    cluster.await("the rebuild", () -> b.host().isCaughtUp());
    assertThat(b.view(RANGE).bounds()).isEqualTo(Bounds.ALL);
  }

  @Test
  void aNodeThatLostItsRecordsIsNotCaughtUpUntilTheyHaveCome() {
    cluster.add(0, 500);
    b.kill();
    var disk = b.machine.disk();
    disk.list().stream().filter(name -> name.startsWith("records")).forEach(disk::delete);
    cluster.loses = packet -> packet.topic() == Peers.Topic.SNAPSHOT;
    b.start();
    cluster.run(5_000);
    assertThat(b.host().isCaughtUp()).isFalse();
    cluster.heal();
    cluster.await("the records", () -> b.host().isCaughtUp());
    assertThat(cluster.acknowledged).allMatch(b::hasRecord);
  }

  @Test
  void aNodeThatForgotAllItsGroupsIsNotCaughtUpBeforeTheirLeadersCall() {
    cluster.add(0, 500);
    b.kill();
    b.machine.disk().delete("checkpoint");
    b.start();
    cluster.await("the rebuild", () -> b.host().isCaughtUp());
    assertThat(b.view(RANGE).bounds()).isEqualTo(Bounds.ALL);
    assertThat(cluster.acknowledged).allMatch(b::hasRecord);
  }

  @Test
  void aDamagedSnapshotFileIsFetchedAgain() {
    cluster.add(0, 20);
    TestNode d = cluster.node(4);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.await("the learner", () -> a.host().hasCaughtUp(RANGE, d.id));
    cluster.add(20, 25);
    damage(d, "snapshot-");
    d.start();
    assertThat(d.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.SNAPSHOT);
    cluster.assertComplete(d);

    cluster.run(1_000);
    d.kill();
    d.start();
    assertThat(d.view(RANGE).damaged()).as("damaged again after its repair").isFalse();
  }

  @Test
  void anOldDiskThatRemembersOnlyItsRemovalStillAnswersACandidate() throws IOException {
    cluster.lead(RANGE, host -> host.remove(RANGE, c.id));
    cluster.await("the drop", () -> c.host().view(RANGE) == null);
    cluster.run(100);
    Map<String, byte[]> backup = c.backUp();
    cluster.lead(RANGE, host -> host.addLearner(RANGE, c.id));
    cluster.lead(RANGE, host -> host.promote(RANGE, c.id));
    cluster.lead(RANGE, host -> host.remove(RANGE, b.id));
    cluster.add(0, 10);
    c.kill();
    c.restore(backup);
    cluster.run(3_000);
    c.start();

    cluster.add(10, 20);
    cluster.assertComplete(c);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void lostRecordsAreFetchedFromAPeerByLeaderAndFollower(long id) {
    cluster.add(0, 500);
    cluster.split(RANGE, 250);
    TestNode node = cluster.node(id);
    loseRecords(node);

    for (int second = 0; second < 5; second++) {
      cluster.run(1_000);
      cluster.acknowledged.forEach(node::hasRecord);
    }
    cluster.assertComplete(node);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "400, 1", "1200, 1", "1500, 1", "0, 1000", "0, 2000"})
  void theBestLogWithLostRecordsCatchesASlowVoterUpAndHandsOver(int delayMillis, int runsEvery) {
    cluster.add(0, 500);
    cluster.assertFoundersComplete();
    cluster.isolate(c);
    cluster.add(500, 503);
    cluster.run(5);
    a.cutPower();
    c.delayMillis = delayMillis;
    c.runsEveryMillis = runsEvery;
    cluster.heal();
    loseRecords(b);

    cluster.await("the handover", () -> c.view(RANGE).serving());
    cluster.add(503, 505);
    assertThat(c.view(RANGE).serving()).isTrue();
  }

  @Test
  void aLeaderWithLostRecordsResignsIfItsMajorityNeedsASnapshot() {
    cluster.isolate(c);
    cluster.add(0, 500);
    cluster.run(1_500);
    b.cutPower();
    loseRecords(a);
    cluster.heal();
    cluster.await("the resignation", () -> cluster.serving(RANGE).isEmpty());
  }

  @Test
  void aReplicaThatKeepsWinningButCannotCommitSaysThatItWaitsUntilTheThirdReturns() {
    aLeaderWithLostRecordsResignsIfItsMajorityNeedsASnapshot();
    for (int look = 0; look < 100; look++) {
      cluster.run(100);
      assertThat(a.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.LEADER);
    }

    b.start();
    cluster.add(500, 510);
    cluster.await("the wait's end", () -> a.view(RANGE).waitsFor() == ReplicaView.Wait.NOTHING);
  }

  @Test
  @ExpectedToFail(
      value = "a snapshot cannot carry the gaps in its sender's records",
      withExceptions = AssertionError.class)
  void aRangeWithOneBadBlockBesideADeadNodeServesItsOtherKeys() {
    cluster.isolate(c);
    cluster.add(0, 500);
    cluster.run(1_500);
    b.cutPower();
    List<String> files = a.machine.disk().list();
    a.machine
        .disk()
        .rot(files.stream().filter(it -> it.startsWith("records-")).findFirst().orElseThrow(), 0);
    cluster.acknowledged.forEach(a::hasRecord);
    cluster.heal();

    cluster.add(500, 510);
  }

  @Test
  void aChildWithLostRecordsAndAnEmptyVoterWaitsForTheThirdAndLosesNothing() {
    cluster.isolate(c);
    cluster.add(0, 500);
    long child = cluster.split(RANGE, 250);
    cluster.run(1_500);
    b.cutPower();
    loseRecords(a);
    cluster.heal();
    cluster.run(10_000);

    assertThat(c.view(child).waitsFor()).isEqualTo(ReplicaView.Wait.SNAPSHOT);
    assertThat(a.host().progress(child).lostRecords()).isTrue();
    assertThat(c.host().progress(child).lastIndex()).isLessThan(a.host().progress(child).base());
    assertThat(cluster.serving(child)).isEmpty();

    b.start();
    cluster.add(500, 510);
    cluster.await("the repair", () -> cluster.acknowledged.stream().allMatch(a::hasRecord));
    cluster.assertFoundersComplete();
  }

  @Test
  void theOnlyReplicaRefusesToStartFromADamagedDisk() {
    TestNode alone = cluster.node(5);
    alone.host().found(99, Bounds.ALL, List.of(alone.id), true);
    for (long key = 0; key < 20; key++) {
      cluster.run(2);
      alone.owners(key).findFirst().orElseThrow().add(key);
    }
    cluster.run(2);
    alone.kill();
    alone.machine.disk().rot("log-0000000000000001", 300);
    assertThatThrownBy(alone::start).hasCauseInstanceOf(DamagedException.class);
  }

  @Test
  void aRestartBesideADeadVoterWaitsAndSaysSoUntilItIsVouchedFor() {
    cluster.add(0, 10);
    a.kill();
    b.kill();
    b.start();
    cluster.run(5_000);
    assertThat(cluster.serving(RANGE)).isEmpty();
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
    assertThat(b.view(RANGE).unheard()).containsExactly(a.id);
    assertThat(b.host().isCaughtUp()).isFalse();

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.ACCEPTED);
    cluster.add(10, 20);
    cluster.assertComplete(b);
    cluster.await("recovery", () -> b.host().isCaughtUp());
  }

  @Test
  void aReplicaThatHasRecoveredIsNotCaughtUpUntilItHasItsNewLeadersLog() {
    b.kill();
    cluster.run(100);
    cluster.loses =
        packet ->
            packet.to() == b.id
                && packet.topic() == Peers.Topic.RAFT
                && !(RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Report);
    b.start();
    cluster.await("recovery", () -> b.view(RANGE).waitsFor() == ReplicaView.Wait.LEADER);
    cluster.isolate(b);
    cluster.add(0, 500);
    cluster.run(5_000);
    cluster.lead(RANGE, host -> host.transferLeadership(RANGE, c.id));
    cluster.loses = packet -> packet.topic() == Peers.Topic.SNAPSHOT;

    cluster.await("a leader", () -> b.view(RANGE).leader() == c.id);
    assertThat(b.host().isCaughtUp()).isFalse();

    cluster.heal();
    cluster.await("the log", () -> b.host().isCaughtUp());
    assertThat(cluster.acknowledged).allMatch(b::hasRecord);
  }

  @Test
  void aSplitAppliedWhileRecoveringMakesRecoveringChildren() {
    b.kill();
    long child = cluster.split(RANGE, 100);
    cluster.loses = packet -> packet.touches(b) && packet.touches(c);
    b.start();
    cluster.await("the split", () -> b.host().view(child) != null);
    assertThat(b.view(child).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
  }

  @Test
  void aResetConnectionElectsANewLeaderAtOnce() {
    cluster.add(0, 10);
    a.kill();
    List.of(b, c).forEach(node -> node.host().peerLost(a.id));
    assertThat(cluster.await("a leader", () -> cluster.serving(RANGE).isPresent())).isLessThan(20);
  }

  private void assertBAndCWaitForA() {
    assertBAndCWaitForA(() -> {});
  }

  /** Only A has all that was acknowledged, and it is down when B returns. */
  private void assertBAndCWaitForA(Runnable meanwhile) {
    a.kill();
    cluster.heal();
    b.start();
    TestCluster.found(b, false);
    cluster.run(5_000);
    assertThat(cluster.serving(RANGE)).isEmpty();
    meanwhile.run();

    a.start();
    cluster.assertFoundersComplete();
  }

  private void loseRecords(TestNode node) {
    node.machine.workers().runAll();
    rotAll(node, "records-");
    assertThat(cluster.acknowledged.stream().allMatch(node::hasRecord)).isFalse();
  }

  static void damage(TestNode node, String prefix) {
    node.kill();
    rotAll(node, prefix);
  }

  private static void rotAll(TestNode node, String prefix) {
    var disk = node.machine.disk();
    List<String> names = disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    assertThat(names).isNotEmpty();
    for (String name : names) {
      for (int offset = 40; offset < disk.size(name); offset += disk.sectorBytes()) {
        disk.rot(name, offset);
      }
    }
  }
}
