package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Message;
import io.tallyhall.replication.local.RaftEnvelope;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void allChildrenServeInTheTurnOfTheSplitWithoutASyncOrASnapshot() {
    cluster.add(0, 300);
    cluster.loses = packet -> packet.topic() == Peers.Topic.SNAPSHOT;
    a.stalledLanes.addAll(List.of(Workers.Lane.LOG, Workers.Lane.FLUSH));
    List<Position> points = LongStream.rangeClosed(1, 256).mapToObj(Tally::position).toList();
    assertThat(a.host().split(RANGE, points)).isTrue();

    cluster.await("the split", () -> a.view(RANGE).generation() == 2);
    assertThat(a.host().views()).hasSize(257).allMatch(ReplicaView::serving);
    assertThat(a.host().views()).allMatch(view -> view.generation() == 2);
    Tally.Outcome first = cluster.leaderOf(500).orElseThrow().add(500);
    assertThat(cluster.await("the child commits", () -> first.added)).isLessThanOrEqualTo(4);
    cluster.assertFoundersComplete();
  }

  @Test
  void whatFollowsTheSplitInTheParentsLogIsTurnedAway() {
    Tally parent = cluster.leaderOf(0).orElseThrow();
    a.host().split(RANGE, List.of(Tally.position(100)));
    Tally.Outcome kept = parent.add(99);
    Tally.Outcome lost = parent.add(100);
    cluster.run(10);
    assertThat(kept.added).isTrue();
    assertThat(lost.moved).isTrue();
  }

  @Test
  void pointsThatDoNotFitAreRefused() {
    cluster.split(RANGE, 100);
    Position early = Tally.position(5);
    assertThat(
            List.of(
                List.<Position>of(),
                List.of(Position.MIN),
                List.of(Tally.position(100)),
                List.of(early, early),
                List.of(new Position(5, 0, 1))))
        .noneMatch(points -> a.host().split(RANGE, points));
    assertThat(b.host().split(RANGE, List.of(early))).isFalse();
  }

  @Test
  void splitsAndMembershipChangesTakeTurns() {
    assertThat(a.host().split(RANGE, List.of(Tally.position(100)))).isTrue();
    assertThat(a.host().addLearner(RANGE, 4)).isFalse();
    assertThat(a.host().split(RANGE, List.of(Tally.position(50)))).isFalse();
    cluster.run(10);
    assertThat(a.host().addLearner(RANGE, 4)).isTrue();
    assertThat(a.host().split(RANGE, List.of(Tally.position(50)))).isFalse();
  }

  @Test
  void aLearnerOfTheParentGetsNoChild() {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, 4));
    cluster.await("the learner", () -> a.host().hasCaughtUp(RANGE, 4));
    long child = cluster.split(RANGE, 100);
    cluster.run(500);
    assertThat(a.view(child).learners()).isEmpty();
    assertThat(cluster.node(4).host().views()).extracting(ReplicaView::group).containsOnly(RANGE);
    assertThat(cluster.node(4).view(RANGE).bounds()).isEqualTo(a.view(RANGE).bounds());
  }

  @Test
  void twoReplicasThatEachApplyTheSplitWhileLeadingAgreeOnTheChildsLeader() {
    long child = splitSeenOnlyByTheLeader();
    cluster.await("another leader", () -> b.view(RANGE).serving() || c.view(RANGE).serving());
    cluster.run(20);

    assertThat(List.of(b.view(child), c.view(child)))
        .allMatch(view -> !view.serving() && view.term() == 1 && view.leader() == a.id);
    cluster.heal();
    cluster.run(2_000);
    cluster.add(100, 110);
    cluster.assertFoundersComplete();
  }

  @Test
  void aFirstLeaderThatHasRestartedSinceStandsForElection() {
    a.host().split(RANGE, List.of(Tally.position(100)));
    cluster.run(1);
    a.kill();
    a.start();
    cluster.await("the split", () -> cluster.groupAt(100).isPresent());
    long child = cluster.groupAt(100).orElseThrow();
    assertThat(cluster.awaitLeader(child).view(child).term()).isGreaterThan(1);
  }

  @Test
  void aChildsFirstMessagesWaitForTheSplit() {
    cluster.loses = packet -> packet.to() == c.id && packet.isRaftOf(RANGE);
    long child = cluster.split(RANGE, 100);
    cluster.add(100, 105);
    assertThat(c.host().view(child)).isNull();

    cluster.loses = packet -> packet.to() == c.id && !packet.isRaftOf(RANGE);
    cluster.await("the split", () -> c.host().view(child) != null);
    assertThat(c.owners(100).findFirst().orElseThrow().keys).contains(100L, 103L);
  }

  @Test
  void aReplicaThatSkipsTheSplitGetsEachChildBySnapshot() {
    c.kill();
    cluster.add(0, 200);
    cluster.split(RANGE, 100);
    cluster.split(RANGE, 50);
    cluster.add(1_000, 1_010);
    pushTheParentsLogPast(-1);
    c.start();

    cluster.assertComplete(c);
    cluster.await("recovery", () -> c.host().isCaughtUp());
    assertThat(c.host().views()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildThatIsWholeOnOneVoterGoesOnUnlessBothOthersAreDamaged(boolean bothDamaged) {
    cluster.isolate(c);
    long child = cluster.split(RANGE, 100);
    cluster.add(0, 200);
    pushTheParentsLogPast(-1);
    cluster.founders().forEach(TestNode::kill);
    LyingDiskTest.damage(b, "checkpoint");
    if (bothDamaged) {
      LyingDiskTest.damage(c, "log-");
    }
    cluster.heal();
    cluster.founders().forEach(TestNode::start);
    cluster.run(20_000);

    assertThat(cluster.serving(child).isEmpty()).isEqualTo(bothDamaged);
    if (!bothDamaged) {
      cluster.assertFoundersComplete();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatMissedTheSplitStandsInForOneThatDies(boolean parentNeedsASnapshot) {
    cluster.isolate(c);
    long child = cluster.split(RANGE, 100);
    cluster.add(100, 110);
    if (parentNeedsASnapshot) {
      pushTheParentsLogPast(1_000);
    }
    b.cutPower();
    if (!parentNeedsASnapshot) {
      cluster.loses = packet -> packet.touches(c) && !packet.isRaftOf(child);
      cluster.await("an empty child", () -> c.host().view(child) != null);
    }
    cluster.heal();

    cluster.add(110, 120);
    cluster.assertComplete(c);
  }

  @Test
  void aNodeThatMissedASplitHasNotCaughtUpWhileTheChildIsEmpty() {
    c.kill();
    long child = cluster.split(RANGE, 100);
    pushTheParentsLogPast(1_000);
    c.start();

    cluster.await(
        "it has the child",
        () -> {
          boolean isEmpty = c.host().view(child) != null && c.host().machine(child) == null;
          assertThat(isEmpty && c.host().isCaughtUp()).isFalse();
          return c.host().machine(child) != null;
        });
  }

  @Test
  void aVoterThatHadRecoveredButNotAppliedItsLogStandsInToo() {
    cluster.add(0, 10);
    c.kill();
    cluster.loses =
        packet ->
            packet.to() == c.id
                && packet.isRaftOf(RANGE)
                && RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Append;
    c.start();
    cluster.await("recovery", () -> c.view(RANGE).waitsFor() == ReplicaView.Wait.LEADER);
    cluster.isolate(c);
    cluster.split(RANGE, 100);
    pushTheParentsLogPast(1_000);
    b.cutPower();
    cluster.heal();

    cluster.add(110, 120);
    cluster.assertComplete(c);
  }

  @Test
  void aLeaderThatAppliesItsOwnSplitLateStillStandsInForAVoterThatDies() {
    cluster.loses = packet -> packet.to() == a.id;
    assertThat(a.host().split(RANGE, List.of(Tally.position(100)))).isTrue();
    cluster.await("the others split", () -> cluster.groupAt(100).isPresent());
    long child = cluster.groupAt(100).orElseThrow();
    cluster.loses = p -> p.touches(a) && (p.isRaftOf(RANGE) || p.topic() == Peers.Topic.SNAPSHOT);
    cluster.await("an empty child", () -> a.host().view(child) != null);
    c.cutPower();
    cluster.loses =
        p ->
            p.topic() == Peers.Topic.SNAPSHOT && SnapshotMessage.decode(p.bytes()).group() == child;
    cluster.await("its own split", () -> a.view(child).bounds() != null);
    cluster.heal();

    cluster.add(110, 120);
    cluster.assertComplete(a);
  }

  @Test
  void aChildFromBeforeARestartStillWaitsForEveryVoter() {
    c.kill();
    long child = cluster.split(RANGE, 100);
    pushTheParentsLogPast(1_000);
    cluster.loses = packet -> packet.touches(b) && packet.isRaftOf(child);
    c.start();
    cluster.run(10_000);

    assertThat(c.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.NOTHING);
    assertThat(c.view(child).unheard()).containsExactly(b.id);
  }

  @Test
  void aSplitFillsAnEmptyChildAndKeepsItsTerm() {
    cluster.add(100, 110);
    cluster.loses = p -> p.touches(c) && (p.isRaftOf(RANGE) || p.topic() == Peers.Topic.SNAPSHOT);
    long child = cluster.split(RANGE, 100);
    cluster.lead(child, host -> host.transferLeadership(child, b.id));
    cluster.await("an empty child", () -> c.host().view(child) != null);
    assertThat(c.view(child).waitsFor()).isEqualTo(ReplicaView.Wait.SNAPSHOT);

    cluster.loses = packet -> packet.touches(c) && !packet.isRaftOf(RANGE);
    cluster.await("the split", () -> c.view(child).bounds() != null);
    assertThat(c.view(child).term()).isEqualTo(2);
    cluster.run(10);
    c.cutPower();
    c.start();
    assertThat(c.view(child).term()).isEqualTo(2);
    cluster.assertComplete(c);
  }

  @Test
  void aLateSplitLeavesAChildThatASnapshotHasBuiltAlone() {
    cluster.loses = packet -> packet.touches(c) && packet.isRaftOf(RANGE);
    long child = cluster.split(RANGE, 100);
    cluster.add(100, 150);
    cluster.await("a snapshot", () -> c.owners(100).anyMatch(tally -> tally.keys.size() == 50));
    StateMachine built = c.host().machine(child);

    cluster.loses = packet -> packet.touches(c) && !packet.isRaftOf(RANGE);
    cluster.await("the split", () -> c.view(RANGE).generation() == 2);
    assertThat(c.host().machine(child)).isSameAs(built);
    c.kill();
    c.start();
    assertThat(c.owners(100).findFirst().orElseThrow().keys).hasSize(50);
  }

  @Test
  void aLateSplitDoesNotReviveARemovedChild() {
    cluster.loses = packet -> packet.touches(c) && packet.isRaftOf(RANGE);
    long child = cluster.split(RANGE, 100);
    cluster.await("a snapshot", () -> a.host().hasCaughtUp(child, c.id));
    cluster.lead(child, host -> host.remove(child, c.id));
    cluster.await("the drop", () -> c.dropped.contains(child));

    cluster.heal();
    cluster.await("the split", () -> c.view(RANGE).generation() == 2);
    assertThat(c.host().view(child)).isNull();
  }

  @Test
  void afterAPowerCutAGrandchildsRecordsComeBackFromItsAncestorsLog() {
    TestCluster roomy = new TestCluster(1, ReplicationSettings.DEFAULTS);
    roomy.add(200, 210);
    long grandchild = roomy.split(roomy.split(RANGE, 100), 200);
    roomy.add(210, 220);
    roomy.run(200);
    TestNode node = roomy.node(2);
    node.cutPower();
    node.start();

    assertThat(node.view(grandchild).generation()).isEqualTo(3);
    assertThat(LongStream.range(200, 210)).as("before any peer is heard").allMatch(node::hasRecord);
    roomy.assertComplete(node);
  }

  @Test
  void aSplitThatIsOnlyInTheLogIsAppliedBeforeASnapshotCanSkipIt() {
    cluster.add(100, 110);
    a.host().split(RANGE, List.of(Tally.position(100)));
    cluster.run(2);
    cluster.loses = p -> p.topic() == Peers.Topic.RAFT && p.to() == c.id;
    cluster.run(10);
    long child = cluster.groupAt(100).orElseThrow();
    assertThat(c.host().view(child)).isNull();

    var wanted = SnapshotMessage.Kind.WANTED;
    new SnapshotMessage(wanted, RANGE, 0, 0, SnapshotMessage.NOTHING).send(c, a.id);
    cluster.await("the parent's snapshot", () -> c.view(RANGE).generation() == 2);
    assertThat(c.host().view(child)).isNotNull();
    cluster.assertComplete(c);
  }

  /** The leader applies a split, and is cut off before anyone hears that it is committed. */
  private long splitSeenOnlyByTheLeader() {
    long child = cluster.split(RANGE, 100);
    cluster.isolate(a);
    assertThat(a.view(child).serving()).isTrue();
    return child;
  }

  /** The parent's keys are used up, so it is sent entries that it turns away. */
  private void pushTheParentsLogPast(long foreignKey) {
    for (int i = 0; i < 1_500; i++) {
      cluster.leaderOf(0).orElseThrow().add(foreignKey);
      cluster.run(1);
    }
  }
}
