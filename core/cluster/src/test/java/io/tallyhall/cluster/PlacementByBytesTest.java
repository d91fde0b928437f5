package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.load.Storage;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementByBytesTest {
  private static final long CAPACITY = 600 << 20;
  private static final int WORKSPACES = 30;

  @Test
  void twiceTheNodesHoldNearlyTwiceTheRecordsAndThenKeepStill() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.demand.nodeCapacityBytes = CAPACITY;
    store(cluster, 1);
    cluster.plan(3).startAll().run(30_000);
    assertThat(fills(cluster)).allMatch(fill -> fill <= Storage.NEARLY_FULL);

    for (int percent = 100; percent <= 190; percent += 3) {
      store(cluster, percent / 100.0);
      cluster.run(10_000);
      assertThat(fills(cluster)).as("at %d%%", percent).allMatch(fill -> fill < 1);
    }
    cluster.run(30_000);
    Set<RangeDescriptor> settled = Set.copyOf(cluster.groups());
    cluster.run(60_000);
    assertThat(cluster.groups()).containsExactlyInAnyOrderElementsOf(settled);
  }

  @Test
  void loadIsNotCopiedToANodeThatItWouldNearlyFill() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.demand.nodeCapacityBytes = CAPACITY;
    for (int i = 0; i < WORKSPACES; i++) {
      cluster.demand.set("w" + i, 500, CAPACITY / 2 / WORKSPACES);
    }
    cluster.plan(1).startAll();
    cluster.node("n4").ranges.capacityShare = 0.2;

    for (int second = 0; second < 40; second++) {
      cluster.run(1_000);
      assertThat(fills(cluster)).allMatch(fill -> fill <= Storage.NEARLY_FULL);
    }
    assertThat(fills(cluster)).allMatch(fill -> fill > 0.3);
  }

  @Test
  void aNodeThatLeadsManyIdleRangesStillSplitsABusyOne() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("cold", 256, true, 0), AdminReply.Ranges.class);
    cluster.run(20_000);

    cluster.demand.set("busy", 400, 0);
    cluster.run(20_000);

    assertThat(cluster.ranges("busy")).hasSizeGreaterThan(1);
  }

  @Test
  void aRangeMayBeAsManyTimesLargerAsKeysAreKeptLonger() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n2").retentionMs = TimeUnit.DAYS.toMillis(3);
    cluster.node("n2").kill();
    cluster.node("n2").start();
    cluster.run(10_000);

    cluster.demand.set("large", 0, cluster.placement.maxRangeBytes() * 5 / 2);
    cluster.run(30_000);
    assertThat(cluster.ranges("large")).hasSize(1);

    cluster.demand.set("large", 0, cluster.placement.maxRangeBytes() * 7 / 2);
    cluster.run(30_000);
    assertThat(cluster.ranges("large")).hasSizeGreaterThan(1);
  }

  /** That many times one node's room, in workspaces of uneven size with no requests. */
  private static void store(TestCluster cluster, double nodes) {
    double weights = IntStream.rangeClosed(1, WORKSPACES).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= WORKSPACES; rank++) {
      cluster.demand.set("w" + rank, 0, (long) (nodes * CAPACITY / rank / weights));
    }
  }

  private static List<Double> fills(TestCluster cluster) {
    return cluster.running().stream()
        .map(
            node ->
                (double)
                        cluster.groups().stream()
                            .filter(
                                range ->
                                    range.group() != Groups.DIRECTORY
                                        && range.voters().contains(node.cluster.selfId()))
                            .mapToLong(range -> cluster.demand.bytes(range.bounds()))
                            .sum()
                    / node.ranges.capacityBytes())
        .toList();
  }
}
