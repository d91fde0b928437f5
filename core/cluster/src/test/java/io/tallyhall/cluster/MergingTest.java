package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Health;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergingTest {
  private static final long COOLING_MILLIS = 10_000;

  private final TestCluster cluster = new TestCluster();

  @Test
  void onceHotSpotsHaveCooledAsManyRangesAreLeftAsAtFirst() {
    start(6);
    int fresh = cluster.ranges(null).size();
    for (String hot : List.of("first", "second", "third")) {
      heat(hot, 500_000, 8_000);
    }
    assertThat(cluster.ranges(null)).hasSizeGreaterThan(2 * fresh);

    cluster.await(
        "the merges",
        15 * COOLING_MILLIS,
        () -> cluster.groups().size() == fresh + 1 && cluster.isWhole(3));

    cluster.run(5_000);
    assertThat(cluster.ranges(null)).hasSize(fresh);
    assertThat(health())
        .extracting(Health::state, Health::ranges, Health::merging)
        .containsExactly("healthy", fresh, 0);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.host.views().size()).sum())
        .isEqualTo(3 * (fresh + 1));
  }

  @Test
  void loadThatKeepsComingBackKeepsItsRanges() {
    start(3);
    heat("hot", 8_000);

    for (int burst = 0; burst < 5; burst++) {
      cluster.run(COOLING_MILLIS * 3 / 4);
      assertThat(cluster.ranges("hot")).hasSizeGreaterThan(1);
      assertThat(cluster.nodes).allMatch(node -> node.cluster.merges() == 0);
      heat("hot", 8_000);
    }
  }

  @Test
  void rangesThatWereSplitForTheirSizeStayApartUntilTheirKeysExpire() {
    start(3);
    cluster.demand.set("large", 1, 3L << 30);
    cluster.run(5 * COOLING_MILLIS);
    assertThat(cluster.ranges("large")).hasSize(2);

    cluster.demand.set("large", 1, 1 << 20);
    cluster.run(COOLING_MILLIS);

    assertThat(cluster.ranges("large")).hasSize(1);
  }

  @Test
  void anOperatorsSplitStaysUntilItIsTakenBackAndUnpinned() {
    start(3);
    split(4, null);
    cluster.run(3 * COOLING_MILLIS);
    assertThat(cluster.ranges("shop")).hasSize(4).allMatch(AdminReply.RangeInfo::kept);

    split(1, true);
    cluster.run(2 * COOLING_MILLIS);
    assertThat(cluster.ranges("shop")).hasSize(4);

    split(1, false);
    cluster.run(2 * COOLING_MILLIS);
    assertThat(cluster.ranges("shop")).hasSize(1).noneMatch(AdminReply.RangeInfo::kept);
  }

  @Test
  void noRangeStaysSealedWhenTheLeaderOfItsMergeIsCutOff() {
    TestNode leader = awaitTheFirstSeal();
    TestNode follower =
        cluster.nodes.stream().filter(node -> !node.equals(leader)).toList().getLast();
    cluster.cutOff.add(leader);

    cluster.run(4_000);
    assertThat(sealsOn(follower)).isZero();
    assertThat(cluster.isWhole(3)).isTrue();

    cluster.cutOff.clear();

    cluster.run(3 * COOLING_MILLIS);
    assertThat(cluster.ranges("shop")).hasSize(1);
    assertThat(cluster.isWhole(3)).isTrue();
  }

  @Test
  void aSplitThatMeetsAMergeStillGivesAsManyRangesAsWereAskedFor() {
    awaitTheFirstSeal();

    split(2, null);

    cluster.run(COOLING_MILLIS);
    assertThat(cluster.ranges("shop")).hasSize(2);
  }

  private TestNode awaitTheFirstSeal() {
    cluster.latencyNanos = 5_000_000;
    start(3);
    split(2, null);
    split(1, null);
    cluster.await(
        "a seal",
        3 * COOLING_MILLIS,
        () -> cluster.nodes.stream().anyMatch(node -> sealsOn(node) > 0));
    return cluster.nodes.stream().filter(node -> sealsOn(node) > 0).findFirst().orElseThrow();
  }

  @Test
  void aNodeMovesUnaidedThoughOneOfItsRangesHasMergedAway() {
    start(4);
    split(2, null);
    cluster.run(5_000);
    List<TestNode> voters =
        cluster.ranges("shop").getLast().replicas().stream()
            .filter(name -> !name.equals("n1"))
            .map(cluster::node)
            .toList();
    TestNode moving = voters.getFirst();
    TestNode removed = voters.getLast();
    moving.kill();
    cluster.plan(1).node("n5").start();
    split(1, null);
    cluster.run(120_000);
    assertThat(cluster.ranges("shop")).hasSize(1);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Drain(removed.name, false), AdminReply.class);
    cluster.await("it is drained", 120_000, () -> removed.cluster.replicas().all().isEmpty());
    removed.kill();

    moving.address = "moved:1";
    moving.start();

    cluster.await("it has moved", 30_000, moving::isReady);
  }

  private static long sealsOn(TestNode node) {
    return node.host.views().stream().filter(view -> view.seal() != null).count();
  }

  private void start(int nodes) {
    cluster.placement = PlacementSettings.DEFAULTS.mergingAfter(COOLING_MILLIS);
    cluster.plan(nodes).startAll();
  }

  private void heat(String workspace, long millis) {
    heat(workspace, 40_000, millis);
  }

  private void heat(String workspace, double rate, long millis) {
    cluster.demand.set(workspace, rate, 0);
    cluster.run(millis);
    cluster.demand.set(workspace, 0, 0);
  }

  private void split(int ways, Boolean pin) {
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("shop", ways, pin, 0), AdminReply.Ranges.class);
  }

  private Health health() {
    return cluster.admin(cluster.node("n1"), new AdminRequest.ReadStatus(), Health.class);
  }
}
