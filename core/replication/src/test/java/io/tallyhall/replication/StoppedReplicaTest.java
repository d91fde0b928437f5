package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry that throws stops its replica, and nothing else. */
class StoppedReplicaTest {
  private static final long POISON = 500;
  private static final long OTHERS = 1_000;

  private final TestCluster cluster = new TestCluster();

  @Test
  void aRangeThatThrowsEverywhereWaitsForAMendedReleaseWhileOthersGoOn() throws IOException {
    cluster.add(1, 20);
    cluster.split(RANGE, OTHERS);
    cluster.add(20, 30);
    Tally.Outcome poisoned = poisonAll(POISON);
    awaitLastGoodState(RANGE, 1);
    long lastIndex = cluster.node(1).host().progress(RANGE).lastIndex();

    cluster.add(OTHERS, OTHERS + 300);
    long logBytes = logBytes(cluster.node(2));
    cluster.add(OTHERS + 300, OTHERS + 3_000);
    cluster.run(20_000);

    assertThat(poisoned.added).isFalse();
    assertThat(logBytes(cluster.node(2))).as("the log is dropped").isLessThan(3 * logBytes);
    assertThat(cluster.node(1).host().progress(RANGE).lastIndex())
        .as("no election adds to its log")
        .isEqualTo(lastIndex);

    cluster.founders().forEach(TestNode::cutPower);
    cluster.founders().forEach(TestNode::start);
    awaitLastGoodState(RANGE, 1);
    cluster.add(OTHERS + 3_000, OTHERS + 3_010);
    cluster.await(
        "every node is ready",
        () -> cluster.founders().stream().allMatch(node -> node.host().isCaughtUp()));

    mend(cluster.node(3));
    cluster.acknowledged.add(POISON);
    cluster.add(30, 40);
    cluster.assertFoundersComplete();
    assertThat(cluster.founders()).allMatch(node -> node.host().stops().isEmpty());
  }

  /** The first restart's leader logs an entry that its followers, left behind, do not take. */
  @Test
  void nodesWhoseStoppedReplicasWereLeftBehindBecomeReadyAfterEachPowerCut() {
    cluster.add(1, 20);
    var leader = cluster.leaderOf(POISON).orElseThrow();
    poisonAll(POISON);
    for (long key = OTHERS; key < OTHERS + 1_000; key++) {
      leader.add(key);
    }
    cluster.run(3_000);

    for (int cut = 0; cut < 3; cut++) {
      cluster.founders().forEach(TestNode::cutPower);
      cluster.founders().forEach(TestNode::start);
      cluster.await(
          "every node is ready",
          () -> cluster.founders().stream().allMatch(node -> node.host().isCaughtUp()));
      cluster.run(3_000);
    }
  }

  /** The stopped leader cannot remove the lost node, which would end the wait. */
  @Test
  void aNodeThatRebootsBesideALostOneBecomesReadyWhileItsRangeIsStopped() {
    cluster.add(1, 20);
    for (long id : List.of(4L, 5L)) {
      cluster.lead(RANGE, host -> host.addLearner(RANGE, id));
      cluster.lead(RANGE, host -> host.promote(RANGE, id));
    }
    cluster.run(1_000);
    cluster.nodes.forEach(node -> node.poison = key -> key == POISON);
    poisonAll(POISON);
    cluster.run(3_000);

    cluster.node(5).cutPower();
    TestNode rebooted = cluster.node(4);
    rebooted.cutPower();
    rebooted.start();

    cluster.await("it is ready", () -> rebooted.host().isCaughtUp());
    assertThat(rebooted.view(RANGE).unheard()).containsExactly(5L);
  }

  /** Only a leader orders the snapshot that would bring them, and no other voter can lead. */
  @Test
  void aNodeThatLeadsAStoppedRangeWithoutItsRecordsBecomesReady() {
    cluster.add(1, 500);
    poisonAll(POISON);
    cluster.run(3_000);
    TestNode damaged = leaderOfTheStopped();

    damaged.kill();
    var disk = damaged.machine.disk();
    disk.list().stream().filter(name -> name.startsWith("records")).forEach(disk::delete);
    damaged.start();
    cluster.run(5_000);

    assertThat(leaderOfTheStopped()).isSameAs(damaged);
    cluster.await("it is ready", () -> damaged.host().isCaughtUp());
  }

  /** A replica that resumes has nothing to recover, but must still catch up with its leader. */
  @Test
  void aNodeWhoseStoppedReplicaWasLeftBehindBecomesReadyAfterAKill() {
    cluster.add(1, 20);
    var leader = cluster.leaderOf(POISON).orElseThrow();
    poisonAll(POISON);
    for (long key = OTHERS; key < OTHERS + 1_000; key++) {
      leader.add(key);
    }
    cluster.run(3_000);

    // The next leader's first entry reaches only the old one, which takes it as it recovers.
    TestNode old = leaderOfTheStopped();
    old.cutPower();
    cluster.run(10_000);
    old.start();
    cluster.run(10_000);
    long lastIndex = leaderOfTheStopped().host().progress(RANGE).lastIndex();
    TestNode behind =
        cluster.founders().stream()
            .filter(node -> node.host().progress(RANGE).lastIndex() < lastIndex)
            .findAny()
            .orElseThrow();

    behind.killLeavingItsNote();
    behind.start();

    cluster.await("the node is ready", () -> behind.host().isCaughtUp());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aReplicaThatAloneThrowsIsRebuiltFromItsPeers(int faulty) {
    cluster.add(1, 20);
    TestNode node = cluster.node(faulty);
    node.poison = key -> key == POISON;
    cluster.leaderOf(POISON).orElseThrow().add(POISON);
    cluster.await("the stop", () -> !node.host().stops().isEmpty());

    cluster.acknowledged.add(POISON);
    cluster.add(20, 40);
    cluster.assertFoundersComplete();
    assertThat(node.host().stops()).isEmpty();

    node.cutPower();
    node.start();
    cluster.assertComplete(node);
  }

  /** Each snapshot comes sooner than the last good state, which takes longer as the log grows. */
  @Test
  void aNodeWhoseReplicaThrowsAfterEachSnapshotStillDropsItsLog() throws IOException {
    cluster.split(RANGE, OTHERS);
    TestNode faulty = cluster.node(3);
    faulty.poison = key -> key < OTHERS;
    faulty.lastGoodStateMillis = 1_000;

    for (long key = 1; key < OTHERS; key++) {
      cluster.add(key, key + 1);
      cluster.add(OTHERS + 5 * key, OTHERS + 5 * key + 5);
    }

    assertThat(logBytes(faulty)).isLessThan(3 * logBytes(cluster.node(1)));
    faulty.poison = _ -> false;
    cluster.assertFoundersComplete();
  }

  @Test
  void aChildRegainsItsStateFromItsParentsLog() {
    cluster.add(OTHERS + 1, OTHERS + 3);
    long child = cluster.split(RANGE, OTHERS);
    cluster.add(OTHERS + 3, OTHERS + 5);

    poisonAll(OTHERS + POISON);

    awaitLastGoodState(child, OTHERS);
  }

  @Test
  void aSplitThatThrowsMakesNoChildUntilItIsMended() {
    cluster.add(1, 5);
    cluster.add(OTHERS, OTHERS + 5);
    cluster.founders().forEach(node -> node.poison = key -> key == Tally.AT_A_SPLIT);

    cluster.lead(RANGE, host -> host.split(RANGE, List.of(Tally.position(OTHERS))));
    awaitLastGoodState(RANGE, 1);
    assertThat(cluster.groupAt(OTHERS)).isEmpty();

    cluster.founders().forEach(this::mend);
    cluster.add(OTHERS + 5, OTHERS + 10);
    assertThat(cluster.groupAt(OTHERS)).isPresent();
    cluster.assertFoundersComplete();
  }

  @Test
  void aMergeThatThrowsKeepsBothRangesUntilItIsMended() {
    cluster.add(1, 5);
    long right = cluster.split(RANGE, OTHERS);
    cluster.add(OTHERS, OTHERS + 5);
    cluster.founders().forEach(node -> node.poison = key -> key == Tally.AT_A_MERGE);

    cluster.lead(RANGE, host -> host.merges().seal(RANGE, right));
    cluster.lead(RANGE, host -> host.merges().absorb(RANGE, right));
    awaitLastGoodState(RANGE, 1);
    cluster.founders().forEach(TestNode::cutPower);
    cluster.founders().forEach(TestNode::start);
    awaitLastGoodState(RANGE, 1);
    assertThat(cluster.founders()).allMatch(node -> node.host().view(right) != null);

    cluster.founders().forEach(this::mend);
    cluster.add(OTHERS + 5, OTHERS + 10);
    cluster.assertFoundersComplete();
  }

  /** They stop as they learn that the seal is committed, which is too late to tell the leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersThatStopJustBeforeAMergeKeepTheirLogs(boolean leaderIsLost) {
    long right = cluster.split(RANGE, OTHERS);
    cluster.add(1, 2);
    cluster.add(OTHERS, OTHERS + 1);
    TestNode leader = cluster.serving(right).orElseThrow();
    List<TestNode> followers = cluster.founders().stream().filter(n -> n.id != leader.id).toList();
    for (TestNode follower : followers) {
      follower.poison = key -> key == OTHERS + POISON;
    }
    leader.stalledLanes.add(Workers.Lane.EXPORT);
    cluster.add(OTHERS + POISON, OTHERS + POISON + 1);
    cluster.lead(RANGE, host -> host.merges().seal(RANGE, right));
    cluster.lead(RANGE, host -> host.merges().absorb(RANGE, right));
    cluster.run(100);
    assertThat(leader.host().view(right)).isNull();

    if (leaderIsLost) {
      leader.kill();
      for (boolean isMended : List.of(false, true)) {
        followers.forEach(TestNode::killLeavingItsNote);
        followers.forEach(it -> it.poison = key -> !isMended && key == OTHERS + POISON);
        followers.forEach(TestNode::start);
        cluster.run(3_000);
      }
    } else {
      leader.stalledLanes.clear();
    }
    for (TestNode follower : followers) {
      cluster.assertComplete(follower);
      cluster.await("no range is stopped", () -> follower.host().stops().isEmpty());
    }
    cluster.add(OTHERS + 1, OTHERS + 5);
  }

  /** The merge would drop their logs, and leave the leader with the only copy of a key. */
  @Test
  void aRangeIsNotAbsorbedWhileItsFollowersAreStopped() {
    long right = cluster.split(RANGE, OTHERS);
    cluster.add(1, 2);
    cluster.add(OTHERS, OTHERS + 1);
    TestNode leader = cluster.serving(right).orElseThrow();
    List<TestNode> followers = cluster.founders().stream().filter(n -> n.id != leader.id).toList();
    for (TestNode follower : followers) {
      follower.poison = key -> key == OTHERS + POISON;
      follower.stalledLanes.add(Workers.Lane.EXPORT);
    }
    cluster.add(OTHERS + POISON, OTHERS + POISON + 1);
    cluster.lead(RANGE, host -> host.merges().seal(RANGE, right));
    cluster.run(1_000);
    assertThat(followers).allMatch(follower -> !follower.host().stops().isEmpty());

    assertThat(leader.host().merges().absorb(RANGE, right)).isFalse();

    followers.forEach(follower -> follower.stalledLanes.clear());
    cluster.lead(RANGE, host -> host.merges().absorb(RANGE, right));
    cluster.assertFoundersComplete();
  }

  @Test
  void aReleaseThatThrowsAtOldEntriesStopsAtThemWhenItStarts() {
    cluster.add(1, 5);
    cluster.run(500);
    TestNode node = cluster.node(2);
    node.kill();
    node.poison = key -> key == 3;

    node.start();

    assertThat(node.host().stops()).extracting(ReplicaStop::group).containsExactly(RANGE);
    cluster.add(5, 10);
    cluster.assertFoundersComplete();
  }

  @Test
  void oneThatThrowsBeforeALoggedSplitRefusesToStartAndLosesNothing() {
    cluster.add(1, 5);
    cluster.split(RANGE, OTHERS);
    cluster.add(OTHERS, OTHERS + 2);
    TestNode node = cluster.node(1);
    node.kill();
    node.poison = key -> key == 3;

    assertThatThrownBy(node::start).hasMessageContaining("start the release that ran here last");

    mend(node);
    assertThat(node.host().views()).hasSize(2).noneMatch(ReplicaView::damaged);
    cluster.assertFoundersComplete();
  }

  @Test
  void aStoredStateThatCannotBeReadIsKeptForAMendedRelease() {
    cluster.split(RANGE, OTHERS);
    cluster.add(Tally.UNREADABLE, Tally.UNREADABLE + 3);
    cluster.add(OTHERS, OTHERS + 300);
    for (int restart = 1; restart <= 2; restart++) {
      for (TestNode node : cluster.founders()) {
        node.cutPower();
        node.poison = key -> key == Tally.AT_A_RESTORE;
        node.start();
        assertThat(node.host().stops()).extracting(ReplicaStop::group).containsExactly(RANGE);
      }
      cluster.add(OTHERS + 300L * restart, OTHERS + 300L * (restart + 1));
    }

    cluster.founders().forEach(this::mend);

    cluster.add(1, 3);
    cluster.assertFoundersComplete();
  }

  @Test
  void aSnapshotThatCannotBeReadFailsOnlyItsTransfer() {
    cluster.add(Tally.UNREADABLE, Tally.UNREADABLE + 3);
    TestNode learner = cluster.node(4);
    learner.poison = key -> key == Tally.AT_A_RESTORE;

    cluster.lead(RANGE, host -> host.addLearner(RANGE, learner.id));
    cluster.run(3_000);
    assertThat(learner.view(RANGE).bounds()).isNull();

    learner.poison = _ -> false;
    cluster.assertComplete(learner);
  }

  @Test
  void anExceptionThatNoTestPlantedStillEndsTheNode() {
    cluster.add(1, 2);

    cluster.leaderOf(1).orElseThrow().add(1);

    assertThatThrownBy(() -> cluster.run(100)).hasMessageContaining("is applied once");
  }

  private Tally.Outcome poisonAll(long poison) {
    cluster.founders().forEach(node -> node.poison = key -> key == poison);
    return cluster.leaderOf(poison).orElseThrow().add(poison);
  }

  private TestNode leaderOfTheStopped() {
    return cluster.founders().stream()
        .filter(node -> node.host().stopOfLeader(RANGE) != null)
        .findAny()
        .orElseThrow();
  }

  private void mend(TestNode node) {
    node.kill();
    node.poison = _ -> false;
    node.start();
  }

  private void awaitLastGoodState(long group, long anyKey) {
    for (TestNode node : cluster.founders()) {
      cluster.await(
          "the last good state on node " + node.id,
          () -> !node.host().stops().isEmpty() && node.host().machine(group) instanceof Tally);
      Tally tally = node.owners(anyKey).findFirst().orElseThrow();
      TreeSet<Long> expected = new TreeSet<>(cluster.acknowledged);
      expected.removeIf(key -> !tally.bounds.contains(Tally.position(key)));
      assertThat(tally.bounds).isEqualTo(node.view(group).bounds());
      assertThat(tally.keys).isEqualTo(expected);
      assertThat(node.host().stops()).extracting(ReplicaStop::group).containsExactly(group);
    }
  }

  private static long logBytes(TestNode node) throws IOException {
    return node.backUp().entrySet().stream()
        .filter(file -> file.getKey().startsWith("log"))
        .mapToLong(file -> file.getValue().length)
        .sum();
  }
}
