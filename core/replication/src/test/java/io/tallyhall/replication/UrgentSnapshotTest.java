package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.RaftClock;
import io.tallyhall.replication.TestCluster.Packet;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range that cannot commit without a snapshot does not wait for those of other ranges. */
class UrgentSnapshotTest {
  private static final long CHILD_KEYS = 1_000;

  private record NewestFormat(boolean isWitnessed, long millis, boolean isKnown, long leaps)
      implements RaftClock {
    NewestFormat() {
      this(true, 0, true, 0);
    }
  }

  private final TestCluster cluster =
      new TestCluster(
          1, new ReplicationSettings(8 << 10, 8 << 10, 256 << 10, 1), new NewestFormat());
  private final TestNode behind = cluster.node(3);
  private int otherOffers;
  private boolean otherIsAdmitted;

  /** From node 1, the other snapshot fills the sender's place as well as the receiver's. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void itPassesASnapshotThatHoldsTheOnlyPlace(long otherSender) {
    long child = cluster.split(RANGE, CHILD_KEYS);
    cluster.run(1_000);
    makeLeader(child, 1);
    makeLeader(RANGE, otherSender);
    cluster.isolate(behind);
    cluster.add(0, 300);
    cluster.add(CHILD_KEYS, CHILD_KEYS + 300);
    cluster.run(1_500);

    cluster.loses = cutsOff(behind, child).or(this::stallsTheOther);
    cluster.await("the other snapshot", () -> otherIsAdmitted);
    int offersBefore = otherOffers;
    cluster.loses = cutsOff(cluster.node(2), child).or(this::stallsTheOther);
    cluster.add(CHILD_KEYS + 300, CHILD_KEYS + 301);

    assertThat(otherOffers).as("the other attempt is still running").isEqualTo(offersBefore);
    assertThat(behind.hasRecord(CHILD_KEYS + 299)).isTrue();
    cluster.heal();
    cluster.assertFoundersComplete();
  }

  private void makeLeader(long group, long node) {
    if (cluster.awaitLeader(group).id != node) {
      cluster.lead(group, host -> host.transferLeadership(group, node));
      cluster.await("the handover", () -> cluster.node(node).view(group).serving());
    }
  }

  private static Predicate<Packet> cutsOff(TestNode node, long group) {
    return packet -> packet.touches(node) && packet.isRaftOf(group);
  }

  private boolean stallsTheOther(Packet packet) {
    if (isOfTheOther(packet, Kind.OFFER)) {
      otherOffers++;
    }
    otherIsAdmitted |= isOfTheOther(packet, Kind.HEADER);
    return isOfTheOther(packet, Kind.END);
  }

  private static boolean isOfTheOther(Packet packet, Kind kind) {
    return packet.isSnapshot(kind) && SnapshotMessage.decode(packet.bytes()).group() == RANGE;
  }
}
