package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import io.tallyhall.replication.state.SnapshotHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Records are mended, freed and copied again. */
class RecordCareTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);
  private final TestNode d = cluster.node(4);

  RecordCareTest() {
    cluster.add(0, 1_000);
    cluster.run(1_000);
  }

  @Test
  void twoReplicasWithABadBlockEachMendOneAnotherAndRebuildTheThird() {
    a.machine.disk().rot(largestFile(a), 500);
    b.machine.disk().rot(largestFile(b), 2_500);
    c.kill();
    c.machine.disk().list().forEach(c.machine.disk()::delete);
    c.start();

    cluster.run(40_000);

    cluster.assertFoundersComplete();
  }

  @Test
  void aPeerThatLacksTheLostEntriesMendsNothing() {
    cluster.isolate(c);
    cluster.add(1_000, 1_100);
    cluster.run(100);
    cluster.loses =
        packet -> packet.topic() == Peers.Topic.SNAPSHOT ? packet.touches(a) : packet.touches(c);
    b.machine.disk().rot(recordFiles(b).getLast(), 0);
    cluster.acknowledged.forEach(b::hasRecord);

    cluster.run(15_000);
    assertThat(b.host().groupsLackingRecords()).containsExactly(RANGE);

    cluster.heal();
    cluster.await("the mend", () -> b.host().groupsLackingRecords().isEmpty());
    cluster.assertComplete(b);
  }

  @Test
  void aNodeFreesARangeThatHasLeftAndGetsItAllWhenItReturns() {
    leave(c);

    cluster.lead(RANGE, host -> host.addLearner(RANGE, c.id));
    cluster.assertComplete(c);
    cluster.run(30_000);
    cluster.assertComplete(c);
  }

  @Test
  void aReplicaThatAnOldLogBringsBackFetchesWhatWasFreed() throws IOException {
    Map<String, byte[]> mixed = c.backUp();
    leave(c);
    c.kill();
    mixed.keySet().removeIf(name -> name.startsWith("records"));
    mixed.put("records", c.backUp().get("records"));
    c.restore(mixed);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, c.id));
    cluster.run(100);

    c.start();

    assertThat(c.host().groupsLackingRecords()).containsExactly(RANGE);
    cluster.await("the records", () -> c.host().groupsLackingRecords().isEmpty());
    cluster.assertComplete(c);
  }

  @Test
  void aCopyThatOutlastsTheGraceIsNotFreedWhileItComes() {
    TestCluster slow = new TestCluster(1, new ReplicationSettings(8 << 10, 1 << 20, 2_000, 2));
    slow.add(0, 1_000);
    slow.run(25_000);
    TestNode taker = slow.node(4);
    // A node that is short of room frees records even before it has caught up.
    taker.machine.disk().setCapacity(taker.machine.disk().usedBytes() + 64_000);

    slow.lead(RANGE, host -> host.addLearner(RANGE, taker.id));

    slow.assertComplete(taker);
  }

  @Test
  void aTakerThatRestartsIsNotSentItsFilesAgain() {
    int[] chunks = {0};
    cluster.loses = packet -> packet.isSnapshot(SnapshotMessage.Kind.RECORDS) && ++chunks[0] < 0;
    cluster.lead(RANGE, host -> host.addLearner(RANGE, d.id));
    cluster.await("most records", () -> d.records().stats().records() > 700);
    cluster.run(5);
    d.cutPower();
    int before = chunks[0];

    d.start();
    cluster.assertComplete(d);

    assertThat(chunks[0] - before).isBetween(1, before * 2 / 3);
  }

  @Test
  void besideAnEarlierReleaseRecordsAreCopiedInItsFormatAndStay() {
    TestCluster mixed = new TestCluster();
    mixed.nodes.forEach(node -> node.besideEarlierRelease = true);
    mixed.loses =
        packet ->
            packet.isSnapshot(SnapshotMessage.Kind.RECORDS)
                && SnapshotMessage.decode(packet.bytes()).payload()[0] != 2;
    mixed.add(0, 500);

    mixed.lead(RANGE, host -> host.addLearner(RANGE, 4));
    mixed.assertComplete(mixed.node(4));
    mixed.lead(RANGE, host -> host.remove(RANGE, 4));
    mixed.run(40_000);

    assertThat(mixed.node(4).dropped).contains(RANGE);
    assertThat(mixed.node(4).records().stats().records()).isEqualTo(500);
  }

  @Test
  void noLeaderHandsTheRangeToAReplicaWithoutItsRecords() {
    cluster.loses = packet -> packet.isSnapshot(SnapshotMessage.Kind.OFFER);
    c.kill();
    c.machine.disk().rot("records", 20);
    c.start();
    cluster.await("its log", () -> a.host().hasCaughtUp(RANGE, c.id));
    cluster.run(1_000);

    assertThat(a.host().transferLeadership(RANGE, c.id)).isFalse();
    cluster.lead(RANGE, host -> host.transferLeadership(RANGE, b.id));
    cluster.await("the next leader", () -> b.view(RANGE).serving());
    cluster.await("its answer", () -> b.host().hasCaughtUp(RANGE, c.id));
    assertThat(b.host().transferLeadership(RANGE, c.id)).isFalse();

    cluster.heal();
    cluster.lead(RANGE, host -> host.transferLeadership(RANGE, c.id));
    cluster.assertComplete(c);
  }

  @Test
  void aNodeThatMayBeOfAnEarlierReleaseIsNotToldThatACopyIsWhole() {
    List<SnapshotHeader> headers = new ArrayList<>();
    c.kill();
    cluster.add(1_000, 1_500);
    cluster.run(5_000);
    for (TestNode peer : List.of(a, b)) {
      peer.kill();
      peer.start();
      cluster.run(5_000);
    }
    cluster.nodes.forEach(node -> node.besideFormat8 = true);
    cluster.loses =
        packet ->
            packet.isSnapshot(SnapshotMessage.Kind.HEADER)
                && !headers.add(
                    SnapshotHeader.decode(SnapshotMessage.decode(packet.bytes()).payload()));

    c.start();
    cluster.assertComplete(c);

    assertThat(headers).isNotEmpty().allMatch(header -> header.recordsAfter() == 1);
  }

  private void leave(TestNode node) {
    cluster.lead(RANGE, host -> host.remove(RANGE, node.id));
    cluster.await("the room", () -> recordFiles(node).isEmpty());
  }

  private static String largestFile(TestNode node) {
    return Collections.max(recordFiles(node), Comparator.comparingInt(node.machine.disk()::size));
  }

  private static List<String> recordFiles(TestNode node) {
    return node.machine.disk().list().stream().filter(name -> name.startsWith("records-")).toList();
  }
}
