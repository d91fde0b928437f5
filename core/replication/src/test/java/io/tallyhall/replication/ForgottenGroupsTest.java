package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.replication.persistence.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tombstones have a bound, and a group whose tombstones are gone stays dead. */
class ForgottenGroupsTest {
  private static final int TOMBSTONES = 2;

  private final TestCluster cluster =
      new TestCluster(
          1,
          new ReplicationSettings(
              8 << 10, 8 << 10, 256 << 10, 2, 1 << 20, 256, 64 << 10, 20_000, TOMBSTONES));
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);

  @Test
  void checkpointsKeepOnlySoManyTombstones() throws IOException {
    splitAndMerge(RANGE, 10);
    cluster.add(0, 500);

    Checkpoint saved = Checkpoint.read(a.machine.disk()).orElseThrow().checkpoint();
    assertThat(saved.dropped().size()).isBetween(1, TOMBSTONES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskCannotReviveARangeAmongVotersThatHaveForgottenIt(boolean theyRestart)
      throws IOException {
    long staying = cluster.split(RANGE, 1_000);
    cluster.add(0, 10);
    cluster.run(2_000);
    Map<String, byte[]> old = c.backUp();
    cluster.move(RANGE, a, cluster.node(4));
    cluster.move(RANGE, b, cluster.node(5));
    cluster.add(10, 20);
    splitAndMerge(staying, 4);
    cluster.add(1_000, 1_500);
    for (TestNode former : theyRestart ? List.of(a, b) : List.<TestNode>of()) {
      former.kill();
      former.start();
      TestCluster.found(former, false);
    }

    cluster.loses = packet -> packet.from() > 3 != packet.to() > 3;
    c.kill();
    c.restore(old);
    c.start();
    assertNoFounderLeads(RANGE);

    cluster.heal();
    cluster.assertComplete(c);
  }

  @Test
  void twoOldDisksCannotReviveARangeWithAFormerVoterThatHasForgottenThemAll() throws IOException {
    long merged = cluster.split(RANGE, 10_000);
    cluster.run(2_000);
    Map<String, byte[]> oldB = b.backUp();
    Map<String, byte[]> oldC = c.backUp();
    for (long group : List.of(RANGE, merged)) {
      cluster.move(group, b, cluster.node(4));
      cluster.move(group, c, cluster.node(5));
    }
    merge(RANGE, merged);
    splitAndMerge(RANGE, 4);

    cluster.loses = packet -> packet.from() > 3 != packet.to() > 3;
    b.kill();
    c.kill();
    b.restore(oldB);
    c.restore(oldC);
    b.start();
    c.start();

    assertNoFounderLeads(merged);
  }

  @Test
  void aNodeThatHasForgottenARangeTakesItAgain() {
    long staying = cluster.split(RANGE, 1_000);
    cluster.move(RANGE, a, cluster.node(4));
    splitAndMerge(staying, 4);
    cluster.add(0, 10);

    cluster.move(RANGE, b, a);
    c.kill();
    cluster.add(10, 20);

    cluster.assertComplete(a);
  }

  @Test
  void anOldDiskDropsARangeThatHasEnded() throws IOException {
    assertAnOldDiskDropsAnEndedRangeAfter(0);
  }

  @Test
  void anOldDiskDropsARangeThatItsPeersHaveForgotten() throws IOException {
    assertAnOldDiskDropsAnEndedRangeAfter(4);
  }

  private void assertAnOldDiskDropsAnEndedRangeAfter(int merges) throws IOException {
    long ended = cluster.split(RANGE, 10_000);
    cluster.run(2_000);
    Map<String, byte[]> old = c.backUp();
    List.of(RANGE, ended).forEach(group -> cluster.move(group, c, cluster.node(4)));
    merge(RANGE, ended);
    splitAndMerge(RANGE, merges);

    c.kill();
    c.restore(old);
    c.start();
    cluster.run(60_000);

    assertThat(c.host().view(ended)).isNull();
  }

  private void assertNoFounderLeads(long group) {
    for (int i = 0; i < 300; i++) {
      cluster.run(100);
      assertThat(cluster.founders())
          .noneMatch(node -> node.host().view(group) != null && node.view(group).serving());
    }
  }

  private void splitAndMerge(long left, int times) {
    for (int i = 0; i < times; i++) {
      merge(left, cluster.split(left, 10_000));
    }
    cluster.run(5_000);
  }

  private void merge(long left, long right) {
    cluster.lead(left, host -> host.merges().seal(left, right));
    cluster.lead(left, host -> host.merges().absorb(left, right));
    cluster.await("the merge", () -> cluster.groupAt(10_000).isEmpty());
  }
}
