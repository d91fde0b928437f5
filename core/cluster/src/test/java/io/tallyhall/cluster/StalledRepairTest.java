package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair, a drain or a split that can end does, and a drain that cannot is refused. */
class StalledRepairTest {
  @Test
  void nodesThatWereReplacedLongAgoDoNotSlowTheNextRepair() {
    TestCluster cluster = TestCluster.ready(7);
    for (String name : List.of("n7", "n6", "n5", "n4")) {
      cluster.run(20_000);
      assertThat(cluster.node(name).cluster.load().replicas()).isPositive();
      cluster.node(name).unplug();
      cluster.await("the repair of " + name, 50_000, () -> cluster.isWhole(3));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_200, 3_000})
  void aFarNodeIsDrained(long roundTripMillis) {
    TestCluster cluster = withAFarNode(roundTripMillis);
    cluster.admin(cluster.node("n1"), new AdminRequest.Drain("n4", false), AdminReply.Done.class);

    long far = cluster.node("n4").id();
    cluster.await(
        "the drain",
        300_000,
        () -> cluster.groups().stream().noneMatch(range -> range.nodes().contains(far)));
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_200, 3_000})
  void aFarNodeTakesADeadOnesReplicas(long roundTripMillis) {
    TestCluster cluster = withAFarNode(roundTripMillis);
    cluster.node("n3").unplug();

    cluster.await("the repair", 600_000, () -> cluster.isWhole(3));
  }

  @Test
  void aRepairLeavesATakerWithNoRoomForOneThatHasSome() {
    TestCluster cluster = new TestCluster();
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, false);
    cluster.plan(3).startAll();
    for (TestNode node : cluster.running()) {
      for (int key = 0; key < 6_000; key++) {
        node.records.put(Position.of("big", "k" + key), node.wallMillis(), new byte[64], 64);
        cluster.run(key % 16 == 0 ? 5 : 0);
      }
    }
    cluster.plan(2);
    TestNode small = cluster.node("n4");
    small.disk.setCapacity(400 << 10);
    small.machine = "apart";
    cluster.startAll().node("n3").unplug();

    cluster.await("the repair", 90_000, () -> cluster.isWhole(3));
  }

  @Test
  void aThousandEmptyRangesAreRebuiltWithinAMinute() {
    TestCluster cluster = TestCluster.ready(3);
    var split = new AdminRequest.Split("wide", 1_024, true, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    TestNode wiped = cluster.node("n3");
    wiped.kill();
    wiped.wipe();
    wiped.start();

    cluster.run(60_000);
    assertThat(wiped.isReady()).isTrue();
    assertThat(cluster.isWhole(3)).isTrue();
  }

  @Test
  void aWipedNodeStaysOpenToCopiesWhileOthersArrive() {
    TestCluster cluster = TestCluster.ready(3);
    var split = new AdminRequest.Split("wide", 256, true, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    TestNode wiped = cluster.node("n3");
    wiped.kill();
    wiped.wipe();
    wiped.start();
    cluster.await("the first copy", 30_000, () -> wiped.cluster.replicas().hasRanges());

    cluster.await(
        "it is rebuilt",
        60_000,
        () -> {
          assertThat(wiped.cluster.load().open()).isTrue();
          return wiped.isReady();
        });
  }

  @Test
  void aWipedNodeLeadsOnlyOnceItIsRebuilt() {
    TestCluster cluster = TestCluster.ready(3);
    var split = new AdminRequest.Split("wide", 256, true, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    TestNode wiped = cluster.node("n3");
    wiped.kill();
    wiped.wipe();
    wiped.syncDelayNanos = 5_000_000;
    wiped.start();
    cluster.await("the first copy", 30_000, () -> wiped.cluster.replicas().hasRanges());

    cluster.await("most copies", 120_000, () -> wiped.cluster.load().replicas() > 250);
    assertThat(wiped.cluster.load().leaders()).isZero();

    cluster.await("its share of the leads", 120_000, () -> wiped.cluster.load().leaders() > 50);
  }

  @Test
  void ofTwoDrainsAtOnceOneIsRefused() {
    TestCluster cluster = TestCluster.ready(4);
    List<AdminReply> first = cluster.ask(cluster.node("n4"), new AdminRequest.Drain("n1", false));
    List<AdminReply> second = cluster.ask(cluster.node("n4"), new AdminRequest.Drain("n2", false));
    cluster.run(2_000);

    assertThat(Stream.concat(first.stream(), second.stream()))
        .hasExactlyElementsOfTypes(AdminReply.Done.class, AdminReply.Failed.class);
  }

  @Test
  void aDrainIsRefusedIfItsRangesAreLargerThanWhatIsLeft() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode asked = cluster.node("n1");
    cluster.node("n3").kill();
    cluster.run(8_000);
    cluster.admin(asked, new AdminRequest.Remove("n3"), AdminReply.Done.class);

    assertThat(
            cluster
                .admin(asked, new AdminRequest.Drain("n2", false), AdminReply.Failed.class)
                .message())
        .contains("for 3 replicas");
  }

  @Test
  void everyRangeOfAWideSplitCanBeCutAgainInOneCall() {
    TestCluster cluster = TestCluster.ready(3);
    for (int ways : new int[] {200, 400}) {
      var split = new AdminRequest.Split("wide", ways, null, 0);
      assertThat(cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class).ranges())
          .hasSizeGreaterThanOrEqualTo(ways);
    }
  }

  private static TestCluster withAFarNode(long roundTripMillis) {
    TestCluster cluster = TestCluster.ready(4);
    cluster.run(10_000);
    cluster.node("n4").sendDelayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
    cluster.run(10_000);
    assertThat(cluster.node("n4").cluster.load().replicas()).isPositive();
    return cluster;
  }

  @Test
  void aRemovedNodeThatReturnsGivesUpItsReplicas() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode removed = cluster.node("n3");
    long id = removed.id();
    removed.kill();
    cluster.run(8_000);
    cluster.admin(cluster.node("n1"), new AdminRequest.Remove("n3"), AdminReply.Done.class);
    removed.start();
    cluster.run(5_000);

    cluster.plan(1).node("n4").start();

    cluster.await(
        "the replacement",
        60_000,
        () ->
            cluster.isWhole(3)
                && cluster.groups().stream().noneMatch(range -> range.nodes().contains(id)));
  }
}
