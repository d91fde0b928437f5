package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Message;
import io.tallyhall.raft.Seal;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.local.RaftEnvelope;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a leads at first, and so holds b's seal. */
class CleanRestartTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);
  private final TestNode d = cluster.node(4);

  @Test
  void bothSurvivorsRestartInTurnWithAllTheirRanges() {
    c.cutPower();
    cluster.split(RANGE, 100);
    for (TestNode node : List.of(b, a, b)) {
      cluster.add(cluster.acknowledged.size(), cluster.acknowledged.size() + 60);
      node.stopCleanly();
      cluster.run(5_000);
      node.start();
      cluster.await("recovery", node.host()::isCaughtUp);
    }

    cluster.assertComplete(a);
    cluster.assertComplete(b);
  }

  @Test
  void aSplitAndAChangeOfMembersThatRaceTheStopHoldNothingUp() {
    c.cutPower();
    cluster.run(1_000);
    for (int race = 0; race < 2; race++) {
      long key = 100 - race;
      cluster.lead(
          RANGE,
          host ->
              key == 100
                  ? host.split(RANGE, List.of(Tally.position(key)))
                  : host.addLearner(RANGE, d.id));
      b.stopCleanly();
      assertThat(a.host().split(RANGE, List.of(Tally.position(50)))).isFalse();
      b.start();
      cluster.await("recovery", b.host()::isCaughtUp);
    }
    cluster.add(99, 101);
  }

  @Test
  void aLeaderThatGivesNoSealDoesNotCostAnotherVotersSeal() {
    cluster.add(0, 5);
    cluster.loses =
        packet ->
            packet.to() == a.id
                && packet.isRaftOf(RANGE)
                && RaftEnvelope.decode(packet.bytes()).message() instanceof Message.SealRequest;
    b.stopCleanly();
    a.cutPower();
    b.start();

    cluster.add(5, 10);
    cluster.assertComplete(b);
  }

  @Test
  void itHasRecoveredOnlyOnceItHasWhatWasCommittedMeanwhile() {
    b.stopCleanly();
    cluster.add(0, 5);
    c.cutPower();
    cluster.loses =
        packet ->
            packet.topic() != Peers.Topic.RAFT
                || RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Append;
    b.start();
    cluster.run(500);
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.BEST_LOG);

    cluster.heal();
    cluster.run(2_000);
    cluster.add(5, 10);
    cluster.assertComplete(b);
  }

  @Test
  void aCrashAfterwardsWaitsAgain() {
    c.cutPower();
    b.stopCleanly();
    b.start();
    cluster.add(0, 1);
    b.cutPower();
    b.start();

    assertWaitsFor(c);
  }

  @Test
  void aCopyOfTheSealedDiskIsNotTrustedAfterAnotherRun() throws IOException {
    Map<String, byte[]> sealed = stopAndCopy();
    b.start();
    cluster.add(0, 5);
    c.cutPower();
    restore(sealed);

    assertWaitsFor(c);
  }

  @Test
  void aCopyWithAnEarlierSealIsNotTrusted() throws IOException {
    Map<String, byte[]> sealed = stopAndCopy();
    b.start();
    c.cutPower();
    cluster.add(0, 5);
    b.stopCleanly();
    restore(sealed);

    assertWaitsFor(c);
  }

  @Test
  void aHolderThatRestartedHasNoSeal() {
    b.stopCleanly();
    a.kill();
    a.start();
    cluster.run(100);
    c.cutPower();
    b.start();

    assertWaitsFor(c);
  }

  @Test
  void aVouchPastTheHolderEndsItsWaitOnceThatIsBack() throws IOException {
    Map<String, byte[]> sealed = stopAndCopy();
    cluster.isolate(a);
    b.start();
    cluster.run(2_000);
    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DEFERRED);
    cluster.run(5_000);
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
    assertThat(b.view(RANGE).unheard()).isEmpty();
    cluster.heal();
    cluster.run(2_000);
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.NOTHING);
    cluster.add(0, 5);
    c.cutPower();
    restore(sealed);

    assertWaitsFor(c);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVouchPastAHolderThatIsCutOffOutwaitsTheSeal(boolean thirdWasOff) throws IOException {
    if (thirdWasOff) {
      c.cutPower();
      cluster.run(5_000);
    }
    cluster.founders().forEach(node -> node.besideEarlierRelease = true);
    Map<String, byte[]> sealed = stopAndCopy();
    long stoppedAt = b.machine.clock().wallMillis();
    cluster.isolate(a);
    if (thirdWasOff) {
      c.start();
    }
    decideWithoutTheHolder();
    c.cutPower();
    // That leaves it to the holder's clock.
    b.setWallMillis(stoppedAt);
    restore(sealed);
    cluster.heal();

    assertWaitsFor(c);
  }

  /** Like one of 0.4.0, it lets no seal expire. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderWhoseClocksStoodStillProvesNothing(boolean duringUpgrade) throws IOException {
    cluster.founders().forEach(node -> node.besideEarlierRelease = duringUpgrade);
    Map<String, byte[]> sealed = stopAndCopy();
    cluster.isolate(a);
    cluster.run(2_000);
    a.suspended = true;
    decideWithoutTheHolder();
    c.cutPower();
    restore(sealed);
    a.suspended = false;
    cluster.heal();

    assertWaitsFor(c);
  }

  @Test
  void anUndatedSealProvesTheDiskSoonAfterItsLastEntry() {
    c.cutPower();
    cluster.add(0, 5);
    b.latestStampMs = b.machine.clock().wallMillis();
    b.stopWithUndatedSeals();
    b.start();

    cluster.add(5, 10);
    cluster.assertComplete(b);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndatedSealExpiresWhateverALaterRunLogs(boolean startedInTime) {
    b.latestStampMs = b.machine.clock().wallMillis();
    b.stopWithUndatedSeals();
    cluster.isolate(a);
    cluster.run(2_000);
    a.suspended = true;
    if (startedInTime) {
      b.start();
    }
    cluster.run((int) Seal.LIFE_MILLIS);
    if (startedInTime) {
      b.cutPower();
      b.latestStampMs = b.machine.clock().wallMillis();
    }
    c.cutPower();
    a.suspended = false;
    cluster.heal();
    b.start();

    assertWaitsFor(c);
  }

  /** Neither the seal's date nor its holder's clock ends it. */
  @Test
  void aRunThatWasVouchedForSpendsALastingSealOnceItsHolderIsBack() throws IOException {
    a.runsEarlierRelease = true;
    cluster.founders().forEach(node -> node.besideEarlierRelease = true);
    Map<String, byte[]> sealed = stopAndCopy();
    long stoppedAt = b.machine.clock().wallMillis();
    cluster.isolate(a);
    cluster.run(2_000);
    a.suspended = true;
    decideWithoutTheHolder();
    a.suspended = false;
    cluster.heal();
    cluster.run(2_000);
    c.cutPower();
    b.setWallMillis(stoppedAt);
    restore(sealed);

    assertWaitsFor(c);
  }

  @Test
  void aRunThatTookACheckpointAndCrashedStillOutwaitsTheSeal() throws IOException {
    b.stopCleanly();
    cluster.loses = packet -> packet.touches(a) && packet.touches(b);
    b.start();
    cluster.run(100);
    // Its loss makes the node write a checkpoint.
    for (String name : b.machine.disk().list()) {
      if (name.startsWith("log")) {
        b.machine.disk().delete(name);
      }
    }
    cluster.run(5_000);
    b.kill();
    b.start();
    cluster.run(2_000);

    assertThat(b.view(RANGE).damaged()).isFalse();
    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DEFERRED);
  }

  @Test
  void aSpentSealDelaysNoVouch() {
    b.stopCleanly();
    b.start();
    cluster.add(0, 5);
    cluster.run(1_000);
    List.of(a, b).forEach(TestNode::cutPower);
    b.start();
    cluster.run(2_000);

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.ACCEPTED);
  }

  @Test
  void aSealLastsItsLifeWhateverTheThirdDoes() {
    b.stopCleanly();
    cluster.run(1_000);
    c.cutPower();
    cluster.run((int) Seal.LIFE_MILLIS - 3_000);

    b.start();

    cluster.add(5, 10);
    cluster.assertComplete(b);
  }

  @Test
  void theStopWaitsForAFarHolder() {
    cluster.add(0, 5);
    c.cutPower();
    a.delayMillis = 1_500;
    b.stopCleanly();
    b.start();

    cluster.await("the end of its questions", () -> b.view(RANGE).unheard().isEmpty());
  }

  @Test
  void aHolderThatWasRemovedWithoutKnowingProvesNothing() throws IOException {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.lead(RANGE, host -> host.promote(RANGE, d.id));
    cluster.lead(RANGE, host -> host.addLearner(RANGE, 5));
    cluster.lead(RANGE, host -> host.promote(RANGE, 5));
    cluster.run(100);
    Map<String, byte[]> sealed = stopAndCopy();
    cluster.isolate(a);
    cluster.run(2_000);
    cluster.lead(RANGE, host -> host.remove(RANGE, a.id));
    b.start();
    cluster.add(0, 5);
    cluster.await("recovery", b.host()::isCaughtUp);
    c.cutPower();
    cluster.loses = packet -> packet.touches(a) && !packet.touches(b);
    restore(sealed);

    assertWaitsFor(c);
  }

  private void decideWithoutTheHolder() {
    b.start();
    cluster.run(3_000);
    List.of(b, c).forEach(node -> node.host().vouch(RANGE, List.of(a.id)));
    cluster.add(0, 5);
  }

  private Map<String, byte[]> stopAndCopy() throws IOException {
    b.stopCleanly();
    return b.backUp();
  }

  private void restore(Map<String, byte[]> copy) throws IOException {
    b.cutPower();
    b.restore(copy);
    b.start();
  }

  private void assertWaitsFor(TestNode dead) {
    cluster.run(5_000);
    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
    assertThat(b.view(RANGE).unheard()).containsExactly(dead.id);
  }
}
