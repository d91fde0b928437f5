package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Message;
import io.tallyhall.replication.local.RaftEnvelope;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MoveTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode c = cluster.node(3);
  private final TestNode d = cluster.node(4);

  @Test
  void aTransferThatALateOfferReopenedOnARestartedReceiverIsBegunAgain() {
    cluster.add(0, 50);
    TestNode learner = cluster.node(4);
    List<TestCluster.Packet> offers = new ArrayList<>();
    cluster.loses =
        packet -> {
          if (packet.isSnapshot(SnapshotMessage.Kind.OFFER)) {
            offers.add(packet);
          }
          return packet.isSnapshot(SnapshotMessage.Kind.END);
        };
    cluster.lead(RANGE, host -> host.addLearner(RANGE, learner.id));
    cluster.run(1_000);
    learner.kill();
    learner.start();
    cluster.run(500);
    cluster.send(offers.getLast());
    cluster.run(1);

    cluster.heal();

    cluster.assertComplete(learner);
  }

  /** Over a slow link each such offer would keep the next range's out, and so on for ever. */
  @Test
  void aLateOfferOfATransferThatWasClosedTakesNoRoom() {
    cluster.add(0, 50);
    List<TestCluster.Packet> offers = new ArrayList<>();
    cluster.loses =
        packet -> {
          if (packet.isSnapshot(SnapshotMessage.Kind.OFFER)) {
            offers.add(packet);
          }
          return packet.isSnapshot(SnapshotMessage.Kind.END);
        };
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.run(1_000);
    d.kill();
    d.start();
    List<TestCluster.Packet> answers = new ArrayList<>();
    cluster.loses =
        packet ->
            packet.from() == d.id && packet.topic() == Peers.Topic.SNAPSHOT && answers.add(packet);
    cluster.run(500);
    cluster.send(offers.getLast());
    cluster.run(10);

    assertThat(answers).isNotEmpty().allMatch(p -> p.isSnapshot(SnapshotMessage.Kind.CLOSED));
  }

  @Test
  void snapshotsAskedForByANodeThatHasDiedDoNotHoldUpOthers() {
    List<Position> points = LongStream.range(1, 40).mapToObj(Tally::position).toList();
    cluster.lead(RANGE, host -> host.split(RANGE, points));
    cluster.run(200);
    TestNode dying = cluster.node(5);
    cluster.loses = packet -> packet.touches(dying) && packet.topic() == Peers.Topic.SNAPSHOT;
    for (ReplicaView view : cluster.node(1).host().views()) {
      cluster.lead(view.group(), host -> host.addLearner(view.group(), dying.id));
    }
    cluster.run(500);
    dying.kill();

    long group = cluster.groupAt(20).orElseThrow();
    cluster.lead(group, host -> host.remove(group, dying.id));
    cluster.lead(group, host -> host.addLearner(group, 4));
    assertThat(cluster.await("the copy", () -> cluster.node(1).host().hasCaughtUp(group, 4)))
        .isLessThan(5_000);
  }

  @Test
  void aMoveCarriesEveryRecordAndDropsTheOldReplica() {
    cluster.add(0, 210);
    cluster.move(RANGE, a, d);
    cluster.add(210, 220);

    cluster.assertComplete(d);
    assertThat(d.view(RANGE).voters()).containsExactly(2L, 3L, 4L);
    assertThat(d.view(RANGE).generation()).isEqualTo(4);
    a.cutPower();
    a.start();
    cluster.run(3_000);
    assertThat(a.host().views()).isEmpty();
  }

  @Test
  void aRangeAndItsNewChildGoOnWithoutBothEndsOfAMoveAlsoAfterARestart() {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.lead(RANGE, host -> host.swap(RANGE, d.id, a.id));
    cluster.split(RANGE, 100);
    cluster.add(90, 110);
    c.kill();
    c.start();
    cluster.await("recovery", c.host()::isCaughtUp);

    a.cutPower();
    d.cutPower();

    cluster.add(0, 5);
    cluster.add(200, 205);
    cluster.lead(RANGE, host -> host.remove(RANGE, a.id));
    cluster.await("the removal", () -> c.view(RANGE).voters().equals(List.of(2L, 3L, 4L)));
    cluster.assertComplete(c);
  }

  @Test
  void aRemovedReplicaCanComeBack() {
    cluster.add(0, 50);
    cluster.move(RANGE, c, d);
    cluster.add(50, 100);
    cluster.move(RANGE, d, c);
    cluster.assertComplete(c);
  }

  @Test
  void aReplicaRemovedWhileDownFindsOutAndIsNotFoundedAgain() {
    c.kill();
    cluster.lead(RANGE, host -> host.remove(RANGE, c.id));
    cluster.run(100);
    c.start();
    cluster.await("the drop", () -> c.dropped.contains(RANGE));
    TestCluster.found(c, false);
    assertThat(c.host().views()).isEmpty();
  }

  @Test
  void aSnapshotIsAcknowledgedOnlyOnceItAndItsUnsealedRecordsWouldSurviveAPowerCut() {
    cluster.add(0, 45);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    boolean[] acknowledged = {false};
    cluster.loses =
        packet -> {
          acknowledged[0] |=
              packet.from() == d.id
                  && packet.isRaftOf(RANGE)
                  && RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Accepted;
          return false;
        };
    cluster.await("the first chunks", () -> d.machine.disk().list().toString().contains("snap"));
    d.stalledLanes.add(Workers.Lane.LOG);
    cluster.run(500);
    assertThat(acknowledged[0]).isFalse();

    d.stalledLanes.clear();
    cluster.await("the acknowledgement", () -> acknowledged[0]);
    cluster.isolate(d);
    d.cutPower();
    d.start();
    cluster.assertComplete(d);
  }

  @Test
  void aSnapshotSurvivesLossAndTheDeathOfEitherSide() {
    cluster.add(0, 1_000);
    SplittableRandom random = new SplittableRandom(1);
    int[] chunks = {0};
    cluster.loses =
        packet -> {
          chunks[0] += packet.isSnapshot(SnapshotMessage.Kind.RECORDS) ? 1 : 0;
          return packet.topic() == Peers.Topic.SNAPSHOT && random.nextInt(10) == 0;
        };
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    for (TestNode victim : List.of(d, a)) {
      chunks[0] = 0;
      cluster.await("some records", () -> chunks[0] > 0);
      assertThat(d.view(RANGE).bounds()).isNull();
      victim.cutPower();
      victim.start();
      cluster.run(2);
    }
    cluster.assertComplete(d);
  }

  @Test
  void snapshotsKeepToTheirRateWhileTheRangeServes() {
    TestCluster slow = new TestCluster(1, new ReplicationSettings(8 << 10, 1 << 20, 4_000, 2));
    slow.add(0, 1_000);
    long[] bytes = countRecordBytes(slow);
    slow.lead(RANGE, host -> host.addLearner(RANGE, 4));
    slow.add(1_000, 1_200);
    assertThat(slow.node(4).view(RANGE).bounds()).isNull();

    int millis = slow.await("the snapshot", () -> slow.node(4).view(RANGE).bounds() != null);
    assertThat(bytes[0]).isBetween(8_000L, 4L * (millis + 1_000) + 8_000);
    slow.assertComplete(slow.node(4));
  }

  @Test
  void aFollowerThatWasAwayIsSentOnlyTheRecordsItMissed() {
    cluster.add(0, 4_000);
    cluster.run(1_000);
    c.kill();
    cluster.add(4_000, 4_300);
    cluster.run(1_000);
    long[] bytes = countRecordBytes(cluster);
    c.start();
    cluster.await("the snapshot", () -> a.host().hasCaughtUp(RANGE, c.id));
    long toCatchUp = bytes[0];
    c.cutPower();
    c.start();
    cluster.assertComplete(c);

    cluster.move(RANGE, c, d);
    assertThat(toCatchUp).isPositive().isLessThan((bytes[0] - toCatchUp) / 2);
  }

  @Test
  void aMoveThatOutlastsTheLogKeptForItStillEndsUnderLoad() {
    TestCluster slow = new TestCluster(1, new ReplicationSettings(8 << 10, 16 << 10, 20_000, 2));
    slow.add(0, 4_000);
    boolean[] recordsAlone = {false};
    slow.loses =
        packet -> {
          recordsAlone[0] |= packet.isSnapshot(SnapshotMessage.Kind.END_OF_RECORDS);
          return false;
        };
    slow.lead(RANGE, host -> host.addLearner(RANGE, 4));
    for (long key = 4_000; key < 8_000 && !slow.node(1).host().hasCaughtUp(RANGE, 4); key++) {
      slow.add(key, key + 1);
      slow.run(10);
    }
    assertThat(recordsAlone[0]).isTrue();
    assertThat(slow.node(1).host().hasCaughtUp(RANGE, 4)).isTrue();
    slow.assertComplete(slow.node(4));
  }

  private static long[] countRecordBytes(TestCluster watched) {
    long[] bytes = {0};
    watched.loses =
        packet -> {
          bytes[0] += packet.isSnapshot(SnapshotMessage.Kind.RECORDS) ? packet.bytes().length : 0;
          return false;
        };
    return bytes;
  }

  @Test
  void aNodeThatMissedItsPromotionIsNotCaughtUp() {
    cluster.add(0, 50);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.assertComplete(d);
    cluster.run(1_000);
    cluster.isolate(d);
    cluster.lead(RANGE, host -> host.promote(RANGE, d.id));
    cluster.add(50, 60);
    d.kill();
    d.start();
    cluster.run(5_000);
    assertThat(a.view(RANGE).voters()).contains(d.id);
    assertThat(d.view(RANGE).learners()).contains(d.id);
    assertThat(d.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);

    assertThat(d.host().isCaughtUp()).isFalse();
  }

  @Test
  void aQuestionAboutAnothersRangeDoesNotPutANodeBehind() {
    cluster.await("its start", d.host()::isCaughtUp);
    cluster.loses =
        packet -> {
          if (packet.to() == a.id
              && packet.isRaftOf(RANGE)
              && RaftEnvelope.decode(packet.bytes()).message() instanceof Message.Question) {
            d.deliver(packet);
          }
          return false;
        };
    c.kill();
    c.start();
    cluster.await("an empty replica", () -> d.host().view(RANGE) != null);

    assertThat(d.host().isCaughtUp()).isTrue();
  }
}
