package io.tallyhall.cluster;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What it costs to spread a workspace of 80,000 requests a second over 12 nodes. */
class SpreadTest {
  /** Three quarters of the 96 replicas must leave the three nodes that have them. */
  private static final int NEEDED_COPIES = 72;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void hardlyAnyReplicaIsCopiedTwice(long seed) {
    TestCluster cluster = loaded(new TestCluster(seed));

    split(cluster);

    assertThat(countCopies(cluster, 20_000)).isLessThanOrEqualTo(NEEDED_COPIES * 5 / 4);
    assertThat(cluster.running()).allMatch(node -> node.ranges.ledRate() < 10_500);
  }

  @Test
  void leadersOfAScarceWorkspaceGiveAwayOtherLoad() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("scarce", 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.set("scarce", 3_000, 0);
    cluster.demand.setSkewed(2_000, 15_000);
    cluster.run(30_000);

    cluster.demand.makeScarce("scarce");
    cluster.run(10_000);

    assertThat(cluster.leaderOf(Position.home("scarce")).orElseThrow().ranges.ledRate())
        .as("of a mean of 6,000")
        .isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aWorkspaceThatIsSplitJustAheadOfItsLoadSpreadsAsThatComes(long seed) {
    TestCluster cluster = new TestCluster(seed);
    cluster.plan(12).startAll();
    cluster.demand.setSkewed(200, 2_000);
    cluster.run(15_000);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 40, true, 0), AdminReply.Ranges.class);

    cluster.demand.set("hot", 30_000, 0);

    assertThat(
            cluster.await(
                "most nodes lead a slice",
                20_000,
                () ->
                    cluster.ranges("hot").stream()
                            .map(AdminReply.RangeInfo::leader)
                            .distinct()
                            .count()
                        >= 10))
        .isLessThan(2_500);
  }

  /** Now and then a run moves a few outside, to even out the load. */
  @Test
  void movedRangesJoinTheirLeadersReplicaSets() {
    assertThat(LongStream.rangeClosed(1, 8).map(this::rangesOutsideTheFoundersSets).sum())
        .isLessThanOrEqualTo(8);
  }

  private long rangesOutsideTheFoundersSets(long seed) {
    List<Set<String>> sets =
        List.of(
            Set.of("n1", "n10", "n11"),
            Set.of("n12", "n2", "n3"),
            Set.of("n4", "n5", "n6"),
            Set.of("n7", "n8", "n9"));
    TestCluster cluster = loaded(new TestCluster(seed));

    split(cluster);
    cluster.run(10_000);

    assertThat(
            cluster.running().stream()
                .mapToInt(node -> node.cluster.replicas().peers().size())
                .average()
                .orElseThrow())
        .as("two in its own set, and now and then one more")
        .isLessThan(3.5);
    return cluster.ranges("hot").stream()
        .filter(range -> !sets.contains(Set.copyOf(range.replicas())))
        .count();
  }

  @Test
  void twoWorkspacesThatTurnHotOnOneNodeAreBothSplitAtOnce() {
    TestCluster cluster = new TestCluster();
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, false);
    cluster.plan(12).startAll();
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.run(15_000);
    List<String> hot =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "hot" + i)
            .filter(name -> cluster.node("n1").ranges.leads(Position.home(name)))
            .collect(
                toMap(
                    name -> cluster.ranges(name).getFirst().id(),
                    name -> name,
                    (a, _) -> a,
                    TreeMap::new))
            .values()
            .stream()
            .limit(2)
            .toList();

    hot.forEach(workspace -> cluster.demand.set(workspace, 40_000, 0));
    cluster.run(2_500);

    assertThat(hot).hasSize(2).allMatch(workspace -> cluster.ranges(workspace).size() > 1);
  }

  @Test
  void aLightNodeWithNoMemoryHoldsUpNoOther() {
    TestCluster cluster = loaded(new TestCluster());
    List<String> hot = cluster.ranges("hot").getFirst().replicas();
    cluster.nodes.stream()
        .filter(node -> !hot.contains(node.name))
        .limit(1)
        .forEach(node -> node.host.memory().setBudget(1));

    split(cluster);
    cluster.run(15_000);

    assertThat(cluster.running()).allMatch(node -> node.ranges.ledRate() < 12_500);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void briefOverloadsAndSurgesCopyNothing(long seed) {
    TestCluster cluster = loaded(new TestCluster(seed));
    split(cluster);
    cluster.run(30_000);

    long copies = 0;
    for (TestNode node : cluster.nodes) {
      node.ranges.overloaded = true;
      node.ranges.surge = 1.5;
      copies += countCopies(cluster, 1_500);
      node.ranges.overloaded = false;
      node.ranges.surge = 1;
      copies += countCopies(cluster, 1_500);
    }

    assertThat(copies).isZero();
  }

  @Test
  void anOverloadThatBeginsWithTheCopiesDoesNotHurryThem() {
    assertThat(copiesInTheSecondAfterTheFirst(true))
        .isLessThanOrEqualTo(copiesInTheSecondAfterTheFirst(false));
  }

  private static long copiesInTheSecondAfterTheFirst(boolean overloaded) {
    TestCluster cluster = loaded(new TestCluster());
    split(cluster);
    cluster.await(
        "a copy begins",
        5_000,
        () -> cluster.groups().stream().anyMatch(range -> !range.learners().isEmpty()));
    cluster.run(250);
    cluster.running().forEach(node -> node.ranges.overloaded = overloaded);
    return countCopies(cluster, 1_000);
  }

  private static TestCluster loaded(TestCluster cluster) {
    cluster.plan(12).startAll();
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.demand.set("hot", 80_000, 0);
    cluster.run(20_000);
    return cluster;
  }

  private static void split(TestCluster cluster) {
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 32, true, 0), AdminReply.Ranges.class);
  }

  private static long countCopies(TestCluster cluster, long millis) {
    Map<Long, List<Long>> members = new HashMap<>();
    long copies = 0;
    for (long passed = 0; passed < millis; passed += 10) {
      for (RangeDescriptor range : cluster.groups()) {
        List<Long> before = members.put(range.group(), range.nodes());
        if (before != null) {
          copies += range.nodes().stream().filter(node -> !before.contains(node)).count();
        }
      }
      cluster.run(10);
    }
    return copies;
  }
}
