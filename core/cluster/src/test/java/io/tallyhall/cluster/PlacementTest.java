package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {5_000, 100_000})
  void aGrowingClusterEvensOutSkewedLoadAndThenKeepsStill(int rate) {
    TestCluster cluster = TestCluster.ready(3);
    cluster.demand.setSkewed(2_000, rate);
    cluster.run(5_000);
    cluster.plan(9).startAll().run(30_000);

    assertEven(cluster);
    Set<RangeDescriptor> settled = Set.copyOf(cluster.groups());
    cluster.run(60_000);
    assertThat(cluster.groups()).containsExactlyInAnyOrderElementsOf(settled);
  }

  @Test
  void aThirtyTwoWaySplitReachesEightNodesWithinTenSeconds() {
    TestCluster cluster = TestCluster.ready(8);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.demand.set("hot", 80_000, 0);
    cluster.run(20_000);
    assertThat(cluster.ranges("hot")).as("pinned").hasSize(1);

    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 32, true, 0), AdminReply.Ranges.class);
    cluster.run(10_000);

    assertThat(cluster.ranges("hot")).hasSize(32).allMatch(RangeInfo::pinned);
    assertThat(cluster.ranges("hot").stream().map(RangeInfo::leader).distinct())
        .hasSizeGreaterThanOrEqualTo(7);
    assertEven(cluster);
  }

  @Test
  void onlyOverloadedNodesCopyInAHurry() {
    assertThat(millisToSpread(true)).isLessThan(millisToSpread(false) - 1_000);
  }

  @Test
  void unannouncedHotWorkspacesGetRangesOfTheirOwnWithinFiveSeconds() {
    TestCluster cluster = TestCluster.ready(8);
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.run(15_000);
    List<String> hot = List.of("first", "second", "third");
    hot.forEach(workspace -> cluster.demand.set(workspace, 40_000, 0));
    cluster.run(5_000);

    for (String workspace : hot) {
      List<RangeInfo> ranges = cluster.ranges(workspace);
      assertThat(ranges.getFirst().first()).isEqualTo(Position.home(workspace).toString());
      assertThat(ranges.stream().map(RangeInfo::leader).distinct()).hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void loadOnOnePositionGetsARangeOfItsOwnAndNoMore() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.demand.setChecks("checked", 40_000);
    cluster.run(60_000);

    assertThat(cluster.ranges("checked"))
        .extracting(RangeInfo::first)
        .containsExactly(Position.home("checked").toString());
  }

  @Test
  void aRangeThatOverloadsItsLeaderIsNotPassedOnToTheNext() {
    TestCluster cluster = TestCluster.ready(6);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.demand.set("hot", 130_000, 0);
    cluster.run(15_000);
    TestNode leader = cluster.leaderOf(Position.home("hot")).orElseThrow();

    leader.syncDelayNanos = 60_000_000;
    leader.turnDelayNanos = 40_000_000;
    leader.isBusy = true;
    cluster.run(3_000);
    leader.ranges.overloaded = true;
    for (int second = 0; second < 15; second++) {
      cluster.run(1_000);
      assertThat(cluster.leaderOf(Position.home("hot"))).contains(leader);
    }

    leader.ranges.overloaded = false;
    leader.isBusy = false;
    leader.syncDelayNanos = leader.turnDelayNanos = 0;
    cluster.run(3_000);
    leader.sendDelayNanos = 100_000_000;
    cluster.await("a slow network still moves it", 3_000, () -> leader.ranges.ledRate() == 0);
  }

  @Test
  void aNodeThatIsBusierAtTheSameRateShedsLoad() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.demand.setSkewed(2_000, 60_000);
    cluster.run(20_000);
    TestNode node = cluster.node("n2");

    node.ranges.overloaded = true;
    cluster.await("it leads less", 3_000, () -> node.ranges.ledRate() < 16_000);
  }

  @Test
  void aLullMovesNothing() {
    TestCluster cluster = TestCluster.ready(6);
    cluster.demand.setSkewed(2_000, 60_000);
    cluster.run(30_000);
    Set<RangeDescriptor> settled = Set.copyOf(cluster.groups());
    cluster.demand.setSkewed(2_000, 0);
    cluster.run(30_000);

    assertThat(cluster.groups()).containsExactlyInAnyOrderElementsOf(settled);
  }

  @Test
  void rangesAreSplitBySizeWithinAWorkspaceAndBetweenThem() {
    TestCluster cluster = TestCluster.ready(3);
    long limit = cluster.placement.maxRangeBytes();
    IntStream.range(0, 400).forEach(i -> cluster.demand.set("w" + i, 0, limit / 10));
    cluster.demand.set("large", 0, 7 * limit);
    cluster.run(30_000);

    assertThat(cluster.groups())
        .filteredOn(group -> group.group() != Groups.DIRECTORY)
        .allMatch(range -> cluster.demand.bytes(range.bounds()) <= limit);
    assertThat(cluster.ranges("large")).hasSize(8);
  }

  @Test
  void aRangeIsNotHalvedAgainAndAgainAroundOneLargeSubject() {
    TestCluster cluster = TestCluster.ready(3);
    long limit = cluster.placement.maxRangeBytes();
    cluster.demand.set("shop", 0, 3 * limit / 4);
    cluster.demand.setSubject(Position.of("shop", "whale"), 3 * limit);
    cluster.run(30_000);

    assertThat(cluster.ranges("shop")).hasSize(2);
  }

  @Test
  void aShortRestartCopiesNothingAndALongAbsenceIsRepaired() {
    TestCluster cluster = TestCluster.ready(5);
    cluster.node("n1").kill();
    cluster.run(15_000);
    cluster.startAll().run(10_000);
    assertThat(cluster.groups()).allMatch(group -> group.generation() == 1);

    cluster.node("n1").kill();
    cluster.await("its replicas are rebuilt", 40_000, () -> cluster.isWhole(3));

    cluster.startAll().run(20_000);
    assertThat(cluster.isWhole(3)).isTrue();
    assertThat(cluster.node("n1").host.views())
        .isNotEmpty()
        .allMatch(view -> view.leader() != Peers.NOBODY);
  }

  @Test
  void aPartitionDoesNotRestartTheWaitForANodeThatDiedBeforeIt() {
    TestCluster cluster = new TestCluster().plan(9);
    IntStream.range(0, 9).forEach(i -> cluster.nodes.get(i).zone = "zone" + i % 3);
    cluster.startAll().node("n2").unplug();
    cluster.run(10_000);
    Stream.of("n3", "n6", "n9").map(cluster::node).forEach(cluster.cutOff::add);
    cluster.run(25_000);
    cluster.cutOff.clear();

    cluster.await("its replicas are rebuilt", 8_000, () -> cluster.isWhole(3));
  }

  @Test
  void briefSurgesSplitNothing() {
    TestCluster cluster = new TestCluster();
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, false);
    cluster.plan(12).startAll();
    IntStream.range(0, 12_000).forEach(i -> cluster.demand.set("w" + i, 5, 0));
    cluster.run(20_000);
    int ranges = cluster.groups().size();

    TestNode node = cluster.node("n4");
    node.ranges.surge = 2;
    cluster.run(1_500);
    node.ranges.surge = 1;
    cluster.run(5_000);

    assertThat(cluster.groups()).hasSize(ranges);
  }

  @Test
  void aLongPauseOfEveryNodeMakesNoneLookDead() {
    TestCluster cluster = TestCluster.ready(5);
    cluster.freeze(60_000);
    cluster.run(10_000);

    assertThat(cluster.groups()).hasSize(21).allMatch(group -> group.generation() == 1);
  }

  @Test
  void aSourceThatIsBrieflyAwayKeepsItsVoteUntilItsSuccessorHasOne() {
    TestCluster cluster = TestCluster.ready(5);
    RangeInfo range = cluster.ranges(null).getFirst();
    TestNode source =
        cluster.node(
            range.replicas().stream()
                .filter(name -> !name.equals(range.leader()))
                .findFirst()
                .orElseThrow());
    TestNode successor =
        cluster.nodes.stream()
            .filter(node -> !range.replicas().contains(node.name))
            .findFirst()
            .orElseThrow();
    source.kill();
    List<AdminReply> replies =
        cluster.ask(successor, new AdminRequest.Move(range.id(), source.name, successor.name, 0));
    for (int tenths = 0; tenths < 100; tenths++) {
      cluster.run(100);
      assertThat(cluster.groups()).allMatch(group -> group.voters().size() >= 3);
    }

    cluster.startAll().await("the move ends", 5_000, () -> !replies.isEmpty());
    assertThat(replies.getFirst()).isInstanceOf(AdminReply.Ranges.class);
  }

  @Test
  void aNodeWithAFullDiskGivesUpItsLeadershipUntilItHasRoom() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode node = cluster.node("n2");
    node.ranges.full = true;
    node.disk.setCapacity(node.disk.usedBytes());
    cluster.await("it leads nothing", 5_000, () -> node.cluster.load().leaders() == 0);

    node.ranges.full = false;
    node.disk.setCapacity(Long.MAX_VALUE);
    cluster.await("it leads again", 10_000, () -> node.cluster.load().leaders() >= 3);
  }

  @Test
  void twoDeadOfFiveAreBothReplaced() {
    TestCluster cluster = new TestCluster();
    cluster.replicas = 5;
    cluster.plan(7).startAll();
    cluster.node("n1").kill();
    cluster.node("n2").kill();

    cluster.await("their replicas are rebuilt", 60_000, () -> cluster.isWhole(5));
  }

  @Test
  void aNodeToldOfItsReplacementBeforeItsFirstTurnForgetsThoseReplicasAndGetsReady() {
    TestCluster cluster = TestCluster.ready(5);
    cluster.run(2_000);
    TestNode late = cluster.node("n5");
    late.kill();
    late.start();
    late.holdTurns();
    cluster.await(
        "its replicas are rebuilt",
        60_000,
        () -> cluster.groups().stream().noneMatch(group -> group.nodes().contains(late.id())));
    cluster.run(2_000);
    late.resumeTurns();

    cluster.await("it is ready", 90_000, late::isReady);
    cluster.run(30_000);
    assertThat(late.cluster.replicas().all())
        .containsExactlyInAnyOrderElementsOf(late.host.views());
  }

  @Test
  void replicasSpreadOverZonesAsTheyAppear() {
    TestCluster cluster = TestCluster.ready(3).plan(4);
    List.of("n4", "n5").forEach(name -> cluster.node(name).zone = "second");
    List.of("n6", "n7").forEach(name -> cluster.node(name).zone = "third");
    cluster.startAll().run(20_000);

    assertThat(cluster.ranges(null))
        .allMatch(
            range ->
                range.replicas().stream().map(n -> cluster.node(n).zone).distinct().count() == 3);
  }

  /** Until five new nodes have 40 of the replicas that three loaded ones had. */
  private static long millisToSpread(boolean overloaded) {
    TestCluster cluster = new TestCluster();
    cluster.placement = new PlacementSettings(16, 200, 2L << 30, 30_000, true);
    cluster.plan(3).startAll();
    cluster.demand.setSkewed(2_000, 80_000);
    cluster.run(10_000);
    cluster.running().forEach(node -> node.ranges.overloaded = overloaded);
    cluster.plan(5).startAll();
    return cluster.await(
        "the replicas have spread",
        20_000,
        () ->
            cluster.nodes.stream().skip(3).mapToInt(node -> node.host.views().size()).sum() >= 40);
  }

  private static void assertEven(TestCluster cluster) {
    List<AdminReply.NodeInfo> listed = cluster.listedNodes();
    assertWithinAQuarter(cluster.running().stream().map(node -> node.ranges.ledRate()).toList());
    assertWithinAQuarter(listed.stream().map(AdminReply.NodeInfo::appliedPerS).toList());
  }

  private static void assertWithinAQuarter(List<Double> loads) {
    double mean = loads.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
    assertThat(loads).allMatch(load -> Math.abs(load - mean) <= mean / 4);
  }
}
