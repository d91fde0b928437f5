package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuickestLeaderTest {
  private final TestCluster cluster = TestCluster.ready(12);
  private TestNode first;
  private List<TestNode> followers;

  @BeforeEach
  void pinARange() {
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 1, true, 0), AdminReply.Ranges.class);
    cluster.run(10_000);
    first = leader();
    followers =
        cluster.ranges("hot").getFirst().replicas().stream()
            .map(cluster::node)
            .filter(node -> !node.equals(first))
            .toList();
  }

  @Test
  void aHotRangeGoesToItsQuickestReplicaOnce() {
    followers.getFirst().fixedWorkNanos = 35_000;
    TestNode quickest = followers.getLast();
    quickest.fixedWorkNanos = 25_000;

    load(80_000);
    cluster.await("the quickest leads", 5_000, () -> quickest.ranges.leads(Position.home("hot")));

    quickest.fixedWorkNanos = 100_000;
    quickest.ranges.overloaded = true;
    assertLedFor(60, quickest);
  }

  @Test
  void aSmallDifferenceOrABriefOneMovesNothing() {
    load(80_000);
    first.ranges.overloaded = true;
    followers.getFirst().fixedWorkNanos = 42_000;
    assertLedFor(10, first);

    first.fixedWorkNanos = 500_000;
    cluster.run(1_000);
    first.fixedWorkNanos = 50_000;
    assertLedFor(10, first);
  }

  @Test
  void aRangeThatHasLongBeenHotMovesOnlyIfItsLeaderIsStrained() {
    load(80_000);
    cluster.run(10_000);
    TestNode quicker = followers.getFirst();
    quicker.fixedWorkNanos = 25_000;
    assertLedFor(20, first);

    first.ranges.overloaded = true;

    cluster.await("the quicker leads", 5_000, () -> quicker.ranges.leads(Position.home("hot")));
  }

  @Test
  void aRangeThatAnyServerCanLeadStays() {
    followers.getFirst().fixedWorkNanos = 25_000;
    cluster.demand.set("hot", 10_000, 0);

    assertLedFor(10, first);
  }

  @Test
  void aNodeOfAnEarlierReleaseIsNotTakenForQuick() {
    followers.getFirst().fixedWorkNanos = 0;
    load(80_000);

    assertLedFor(10, first);
  }

  private void load(int hotRate) {
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.demand.set("hot", hotRate, 0);
  }

  private TestNode leader() {
    return cluster.leaderOf(Position.home("hot")).orElseThrow();
  }

  private void assertLedFor(int seconds, TestNode node) {
    for (int second = 0; second < seconds; second++) {
      cluster.run(1_000);
      assertThat(leader()).isSameAs(node);
    }
  }
}
