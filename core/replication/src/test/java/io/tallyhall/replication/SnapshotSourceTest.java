package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.replication.TestCluster.Packet;
import io.tallyhall.replication.snapshot.OrderMessage;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower sends a snapshot for its leader, which steps in when none of them can. */
class SnapshotSourceTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode leader = cluster.node(1);
  private final List<TestNode> followers = List.of(cluster.node(2), cluster.node(3));
  private final TestNode learner = cluster.node(4);
  private final List<Packet> delivered = new ArrayList<>();

  @BeforeEach
  void addKeys() {
    cluster.add(0, 400);
    cluster.run(1_500);
    lose(_ -> false);
  }

  @Test
  void aFollowerSendsItAndTheLeaderSendsNothing() {
    copy();

    assertThat(sendersOf(Kind.END)).hasSize(1).doesNotContain(leader.id);
    assertThat(delivered)
        .noneMatch(packet -> packet.from() == leader.id && packet.topic() == Peers.Topic.SNAPSHOT);
  }

  @Test
  void aFollowerThatIsFullerThanItsLeaderLeavesItToAnother() {
    leader.host().setFullness(0.5);
    cluster.node(2).host().setFullness(0.8);
    cluster.node(3).host().setFullness(0.3);
    copy();

    assertThat(sendersOf(Kind.OFFER)).containsExactly(3L);
  }

  @Test
  void theLeaderSendsItIfItHasTheMostRoom() {
    followers.forEach(follower -> follower.host().setFullness(0.8));

    assertThat(copy()).isLessThan(1_000);
    assertThat(sendersOf(Kind.OFFER)).containsExactly(leader.id);
  }

  @Test
  void theLeaderSendsItIfNoFollowerReachesTheReceiver() {
    lose(packet -> packet.topic() == Peers.Topic.SNAPSHOT && !packet.touches(leader));

    assertThat(copy()).isLessThan(5_000);
    assertThat(sendersOf(Kind.END)).containsExactly(leader.id);
  }

  @Test
  void theLeaderSendsItIfTheFollowersDisksHang() {
    followers.forEach(follower -> follower.stalledLanes.add(Workers.Lane.EXPORT));
    copy();

    assertThat(sendersOf(Kind.END)).containsExactly(leader.id);
  }

  @Test
  void anotherSendsItIfTheFirstDiesHalfway() {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, learner.id));
    cluster.await("some records", () -> !sendersOf(Kind.RECORDS).isEmpty());
    long first = sendersOf(Kind.RECORDS).getFirst();
    cluster.node(first).kill();

    cluster.assertComplete(learner);
    assertThat(sendersOf(Kind.END)).hasSize(1).doesNotContain(first, leader.id);
  }

  /** An earlier state would not have the learner as a member, nor join the leader's log. */
  @Test
  void aFollowerWaitsUntilItHasAppliedWhatTheLeaderHad() {
    lose(packet -> packet.from() == leader.id && packet.isSnapshot(Kind.OFFER));
    followers.forEach(follower -> follower.host().setFullness(1));
    cluster.lead(RANGE, host -> host.addLearner(RANGE, learner.id));
    cluster.run(500);
    cluster.node(2).host().setFullness(0);
    long index = leader.host().progress(RANGE).applied() + 2;

    new OrderMessage.Order(1, RANGE, learner.id, index, true, false, true, 0).send(leader, 2);
    cluster.run(500);
    assertThat(sendersOf(Kind.OFFER)).containsExactly(2L);
    assertThat(sendersOf(Kind.HEADER)).isEmpty();
    cluster.add(400, 402);

    cluster.assertComplete(learner);
    assertThat(sendersOf(Kind.END)).containsExactly(2L);
  }

  @Test
  void aLateRepeatOfAnOrderThatIsDoneStartsNothing() {
    copy();
    Packet order =
        delivered.stream()
            .filter(packet -> packet.topic() == Peers.Topic.SNAPSHOT_ORDER)
            .findFirst()
            .orElseThrow();
    cluster.run(100);
    delivered.clear();

    cluster.send(order);
    cluster.run(1_000);

    assertThat(sendersOf(Kind.OFFER)).isEmpty();
  }

  /** Returns how many milliseconds it took. */
  private int copy() {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, learner.id));
    int millis = cluster.await("the copy", () -> leader.host().hasCaughtUp(RANGE, learner.id));
    cluster.assertComplete(learner);
    return millis;
  }

  private void lose(Predicate<Packet> lost) {
    cluster.loses = packet -> lost.test(packet) || !delivered.add(packet);
  }

  private List<Long> sendersOf(Kind kind) {
    return delivered.stream()
        .filter(packet -> packet.isSnapshot(kind))
        .map(Packet::from)
        .distinct()
        .toList();
  }
}
