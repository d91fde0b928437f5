package io.tallyhall.replication;

import static io.tallyhall.replication.LyingDiskTest.damage;
import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Arbiter;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.VouchOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VouchTest {
  private static final Arbiter AGREES = (_, verdict) -> verdict.accept(VouchOutcome.ACCEPTED);

  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);
  private final TestNode d = cluster.node(4);

  @ParameterizedTest
  @CsvSource({"checkpoint, false", "checkpoint, true", "log-, false", "log-, true"})
  void damageOutlastsTimeAndRestarts(String prefix, boolean restarts) {
    cluster.isolate(c);
    cluster.add(0, 500);
    a.kill();
    damage(b, prefix);
    cluster.isolate(b);
    b.start();
    cluster.run(600_000);
    if (restarts) {
      restart(b);
    }
    cluster.heal();
    cluster.run(5_000);

    assertThat(b.view(RANGE).damaged()).isTrue();
    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
    assertThat(goOnAlone(b, RANGE)).isEqualTo(VouchOutcome.DAMAGED);
    cluster.run(5_000);
    assertThat(cluster.serving(RANGE)).isEmpty();

    a.start();
    cluster.assertFoundersComplete();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aRepairIsRememberedForItsRangeAloneInTheLogAndInACheckpoint(int keysAfterwards) {
    cluster.add(0, 500);
    long child = cluster.split(RANGE, 5_000);
    cluster.run(500);
    damage(b, "checkpoint");
    cluster.loses = packet -> packet.touches(b) && packet.isRaftOf(child);
    b.start();
    cluster.await("the repair", () -> b.host().view(RANGE) != null && !b.view(RANGE).damaged());
    cluster.add(500, 501 + keysAfterwards);
    cluster.run(100);
    a.kill();
    restart(b);
    cluster.heal();
    cluster.run(5_000);

    assertThat(b.host().vouch(child, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.ACCEPTED);
    cluster.add(2_000, 2_010);
    assertThat(cluster.serving(child)).isEmpty();
  }

  @Test
  void aChildThatIsYoungerThanItsParentsRepairIsNotDamaged() {
    cluster.add(0, 500);
    damage(b, "checkpoint");
    b.start();
    cluster.await("the repair", () -> b.host().view(RANGE) != null && !b.view(RANGE).damaged());
    cluster.run(1_000);
    b.kill();
    long child = cluster.split(RANGE, 100);
    cluster.loses = packet -> packet.touches(b) && packet.touches(c);

    b.start();
    cluster.await(
        "the split", () -> b.host().view(child) != null && b.view(child).bounds() != null);

    assertThat(b.view(child).damaged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatWasRepairedDoesNotCountInASplitThatASnapshotSkips(boolean parentComesFirst) {
    cluster.add(0, 500);
    damage(b, "checkpoint");
    b.start();
    cluster.await("the repair", () -> b.host().view(RANGE) != null && !b.view(RANGE).damaged());
    cluster.run(1_000);
    b.kill();
    long child = cluster.split(RANGE, 5_000);
    cluster.add(500, 3_000);
    cluster.run(40_000);
    damage(c, "checkpoint");
    cluster.loses = packet -> parentComesFirst && packet.isRaftOf(child);
    b.start();
    c.start();
    cluster.run(5_000);
    cluster.heal();

    cluster.add(5_000, 5_010);
    cluster.assertFoundersComplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItAfterARestartBetweenThatSnapshotAndTheChild(boolean afterACheckpoint) {
    long child = skipASplitAfterARepair();
    if (afterACheckpoint) {
      cluster.add(3_000, 4_900);
      cluster.run(5_000);
    }
    b.kill();
    damage(c, "checkpoint");
    cluster.heal();
    b.start();
    c.start();
    cluster.run(5_000);

    cluster.add(5_000, 5_010);
    cluster.assertFoundersComplete();
    assertThat(b.view(child).damaged()).isFalse();
  }

  @Test
  void newDamageCountsInASplitThatWasSkippedBeforeIt() {
    long child = skipASplitAfterARepair();
    cluster.add(3_000, 4_900);
    a.kill();
    damage(b, "log-");
    cluster.heal();
    b.start();
    cluster.run(10_000);

    assertThat(b.host().vouch(child, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
  }

  /** Returns the child, of which {@code b} has yet to hear. */
  private long skipASplitAfterARepair() {
    cluster.add(0, 500);
    damage(b, "checkpoint");
    b.start();
    cluster.await("the repair", () -> b.host().view(RANGE) != null && !b.view(RANGE).damaged());
    cluster.run(1_000);
    b.kill();
    long child = cluster.split(RANGE, 5_000);
    cluster.add(500, 3_000);
    cluster.run(40_000);
    cluster.loses = packet -> packet.touches(b) && packet.isRaftOf(child);
    b.start();
    cluster.await("the snapshot", () -> a.view(RANGE).bounds().equals(b.view(RANGE).bounds()));
    cluster.run(20);
    assertThat(b.host().view(child)).isNull();
    return child;
  }

  @Test
  void newDamageUndoesEarlierRepairs() {
    cluster.add(0, 500);
    damage(b, "checkpoint");
    b.start();
    cluster.add(500, 1_000);
    cluster.await("the repair", () -> !b.view(RANGE).damaged());
    cluster.add(1_000, 1_010);
    a.kill();

    damage(b, "log-");
    b.start();
    cluster.run(5_000);

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatIsBehindWhatAPeerHasSeenIsNotVouchedFor(boolean allRestart) throws IOException {
    cluster.add(0, 10);
    var old = b.backUp();
    cluster.add(10, 20);
    cluster.run(1_000);
    cluster.isolate(c);
    cluster.add(20, 30);
    a.kill();
    b.kill();
    cluster.heal();
    b.restore(old);
    b.start();
    cluster.run(1_000);
    if (allRestart) {
      List.of(b, c).forEach(VouchTest::restart);
      cluster.run(1_000);
    }

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);

    a.start();
    cluster.assertFoundersComplete();
    cluster.await("the repair", () -> !b.view(RANGE).damaged());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerRemembersADiskAcrossItsOwnRestart(boolean inCheckpoints) throws IOException {
    cluster.add(0, 10);
    long other = cluster.split(RANGE, 100);
    var old = b.backUp();
    cluster.add(10, 20);
    cluster.run(1_000);
    cluster.loses = packet -> packet.topic() == Peers.Topic.DISK_WORD;
    if (inCheckpoints) {
      cluster.add(100, 600);
    }
    cluster.isolate(c);
    cluster.add(20, 30);
    List.of(a, b, c).forEach(TestNode::cutPower);
    cluster.run(100);
    cluster.heal();
    b.restore(old);
    List.of(b, c).forEach(TestNode::start);
    cluster.run(1_000);

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
    restart(b);
    cluster.run(1_000);
    assertThat(b.host().vouch(other, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);

    a.start();
    cluster.assertFoundersComplete();
    cluster.await("the repair", () -> !b.view(RANGE).damaged());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesWitnessEachOtherDuringAnUpgrade(boolean allRestart) throws IOException {
    cluster.nodes.forEach(node -> node.besideEarlierRelease = true);
    aDiskThatIsBehindWhatAPeerHasSeenIsNotVouchedFor(allRestart);
  }

  @Test
  void aWitnessKeepsItsMemoryBeforeTheLastNodeIsUpgraded() throws IOException {
    cluster.nodes.forEach(node -> node.besideEarlierRelease = true);
    aPeerRemembersADiskAcrossItsOwnRestart(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotsOfDifferentInstantsStillMakeACluster(boolean restarts) throws IOException {
    var first = a.backUp();
    var second = b.backUp();
    cluster.add(0, 10);
    cluster.run(1_000);
    List.of(a, b, c).forEach(TestNode::cutPower);
    cluster.run(100);
    a.restore(first);
    b.restore(second);
    cluster.loses = packet -> restarts && packet.isRaftOf(RANGE);
    List.of(a, b, c).forEach(TestNode::start);
    if (restarts) {
      cluster.run(1_000);
      List.of(a, b).forEach(VouchTest::restart);
      cluster.heal();
    }

    cluster.add(10, 20);
    cluster.assertFoundersComplete();
  }

  @Test
  void anOldDiskIsFoundByARangeThatItHadDroppedAndWasGivenAgain() throws IOException {
    long busy = cluster.split(RANGE, 100);
    cluster.run(500);
    cluster.lead(busy, host -> host.remove(busy, b.id));
    cluster.await("the drop", () -> b.dropped.contains(busy));
    cluster.run(500);
    restart(b);
    cluster.run(1_000);
    assertThat(b.view(RANGE).damaged()).isFalse();
    var old = b.backUp();
    cluster.lead(busy, host -> host.addLearner(busy, b.id));
    cluster.lead(busy, host -> host.promote(busy, b.id));
    cluster.add(100, 110);
    cluster.run(1_000);
    a.kill();
    b.kill();
    b.restore(old);
    b.start();
    cluster.run(1_000);

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.DAMAGED);
  }

  @Test
  void aDiskThatWasOldOnceIsSoundAgainForAPeerThatMissedItsRepair() throws IOException {
    var old = b.backUp();
    cluster.add(0, 10);
    cluster.run(1_000);
    b.kill();
    cluster.loses = packet -> packet.topic() == Peers.Topic.DISK_WORD && packet.touches(c);
    b.restore(old);
    b.start();
    cluster.assertFoundersComplete();
    cluster.run(1_000);
    a.kill();
    restart(b);
    cluster.heal();
    cluster.run(1_000);

    assertThat(b.host().vouch(RANGE, List.of(a.id))).isEqualTo(VouchOutcome.ACCEPTED);
  }

  @Test
  void aCopyThatDecidedOnAnotherNetworkWaits() throws IOException {
    var elsewhere = new TestCluster();
    elsewhere.add(100, 120);
    elsewhere.run(500);
    cluster.add(0, 5);
    b.kill();
    b.restore(elsewhere.node(2).backUp());
    b.start();

    for (int start = 0; start < 2; start++) {
      cluster.run(5_000);
      assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
      b.cutPower();
      b.start();
    }

    cluster.add(5, 10);
    List.of(a, c).forEach(cluster::assertComplete);
  }

  @Test
  void goingOnAloneReachesOnlyTheGroupNamed() {
    long other = splitAndLeaveBothToAAndB();
    cluster.isolate(b);
    cluster.run(3_000);

    assertThat(goOnAlone(b, RANGE)).isEqualTo(VouchOutcome.ACCEPTED);
    cluster.run(3_000);

    assertThat(b.view(RANGE).voters()).containsExactly(b.id);
    assertThat(b.view(other).voters()).containsExactly(a.id, b.id);
  }

  @Test
  void aPairWhoseLearnerMayHaveBeenPromotedDoesNotFork() {
    long other = splitAndLeaveBothToAAndB();
    cluster.lead(other, host -> host.addLearner(other, d.id));
    cluster.await("the learner", () -> a.host().hasCaughtUp(other, d.id));
    cluster.isolate(b);
    cluster.lead(other, host -> host.promote(other, d.id));
    cluster.run(3_000);

    assertThat(goOnAlone(b, other)).isEqualTo(VouchOutcome.LEARNER_IN_DOUBT);
    b.host()
        .views()
        .forEach(
            view -> b.host().goOnAlone(view.group(), Raft.ALONE_LISTEN_MILLIS, AGREES, _ -> {}));
    cluster.run(3_000);

    assertThat(b.view(other).serving()).isFalse();
    assertThat(a.view(other).serving()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aLearnersPromiseOutlastsItsRestartAndEndsWithALaterCommit(int keysAfterwards) {
    assertThat(promise(a, 64, 32)).isEqualTo(VouchOutcome.ACCEPTED);
    assertThat(promise(a, 32, 32)).isEqualTo(VouchOutcome.ACCEPTED);
    cluster.add(0, keysAfterwards);
    restart(c);

    assertThat(promise(b, 96, 64)).isEqualTo(VouchOutcome.OTHERS_RIGHT);
    assertThat(promise(b, 96, 96)).isEqualTo(VouchOutcome.ACCEPTED);
    assertThat(promise(a, 96, 96)).isEqualTo(VouchOutcome.OTHERS_RIGHT);
  }

  private VouchOutcome promise(TestNode to, long term, long committedTerm) {
    List<VouchOutcome> outcomes = new ArrayList<>();
    c.host().promiseAlone(RANGE, to.id, term, committedTerm, outcomes::add);
    cluster.await("the outcome", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private long splitAndLeaveBothToAAndB() {
    long other = cluster.split(RANGE, 100);
    cluster.run(500);
    List.of(RANGE, other).forEach(group -> cluster.lead(group, host -> host.remove(group, c.id)));
    cluster.run(500);
    return other;
  }

  private VouchOutcome goOnAlone(TestNode node, long group) {
    List<VouchOutcome> outcomes = new ArrayList<>();
    node.host().goOnAlone(group, Raft.ALONE_LISTEN_MILLIS, AGREES, outcomes::add);
    cluster.await("the outcome", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private static void restart(TestNode node) {
    node.cutPower();
    node.start();
  }
}
