package io.tallyhall.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.admin.AdminReply.Ranges;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminServiceTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 32, 300})
  void aSplitGivesTheWorkspaceRangesOfItsOwnAndMayBeRepeated(int ways) {
    TestCluster cluster = TestCluster.ready(5);
    for (TestNode asked : List.of(cluster.node("n1"), cluster.node("n4"))) {
      List<RangeInfo> ranges = cluster.admin(asked, split(ways, 0), Ranges.class).ranges();

      assertThat(ranges).hasSize(ways);
      assertThat(ranges.getFirst().first()).isEqualTo(Position.home("hot").toString());
      assertThat(ranges.getLast().last())
          .isEqualTo(Position.home("hot").lastOfWorkspace().toString());
      assertThat(cluster.ranges("hot")).hasSize(ways);
    }
  }

  /** A workspace that is split ahead of its load, beside others that have that much. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void theChildrensLeadershipIsSpreadAtOnce(int othersRate) {
    TestCluster cluster = TestCluster.ready(3);
    if (othersRate > 0) {
      cluster.demand.setSkewed(2_000, othersRate);
      cluster.run(10_000);
    }
    cluster.admin(cluster.node("n1"), split(32, 0), Ranges.class);
    cluster.run(400);

    Map<String, Long> led =
        cluster.ranges("hot").stream()
            .collect(Collectors.groupingBy(RangeInfo::leader, Collectors.counting()));
    assertThat(led.values()).containsExactlyInAnyOrder(10L, 11L, 11L);
  }

  @Test
  void aStallHitsEverySliceAndNoNeighbour() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode leader = cluster.leaderOf(Position.home("hot")).orElseThrow();
    cluster.admin(cluster.node("n1"), split(8, 3_000), Ranges.class);
    cluster.run(2_500);

    assertThat(leader.ranges.stalls)
        .hasSize(8)
        .allMatch(Bounds.ofWorkspace(Position.home("hot"))::covers);
    assertThat(cluster.ranges("hot")).allMatch(range -> leader.name.equals(range.leader()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallHoldsUpItsMoveOnceAndNoLaterOne(boolean leaderOnly) {
    TestCluster cluster = TestCluster.ready(leaderOnly ? 3 : 4);
    TestNode asked = cluster.node("n1");
    RangeInfo range = cluster.ranges("hot").getFirst();
    TestNode source = cluster.node(requireNonNull(range.leader()));
    String to =
        cluster.nodes.stream()
            .map(node -> node.name)
            .filter(name -> !name.equals(source.name))
            .filter(name -> range.replicas().contains(name) == leaderOnly)
            .findFirst()
            .orElseThrow();

    List<AdminReply> replies =
        cluster.ask(asked, new AdminRequest.Move(range.id(), source.name, to, 5_000, leaderOnly));
    cluster.run(4_500);
    assertThat(replies).isEmpty();
    cluster.await("it has moved", 3_000, () -> !replies.isEmpty());
    assertThat(((Ranges) replies.getFirst()).ranges().getFirst().leader()).isEqualTo(to);

    for (List<String> way : List.of(List.of(to, source.name), List.of(source.name, to))) {
      var move = new AdminRequest.Move(range.id(), way.get(0), way.get(1), 0, leaderOnly);
      cluster.admin(asked, move, Ranges.class);
    }
    assertThat(source.ranges.stalls).hasSize(1);
  }

  @Test
  void aMoveTakesTheReplicaAndItsLeadership() {
    TestCluster cluster = TestCluster.ready(5);
    RangeInfo range = cluster.ranges(null).getFirst();
    String to = outsider(cluster, range);

    RangeInfo moved =
        cluster
            .admin(cluster.node("n5"), move(range, range.leader(), to), Ranges.class)
            .ranges()
            .getFirst();

    assertThat(moved.leader()).isEqualTo(to);
    assertThat(moved.replicas()).hasSize(3).doesNotContain(range.leader());
    assertThat(cluster.ranges(null).getFirst().replicas()).isEqualTo(moved.replicas());
    cluster.await(
        "the old replica is dropped",
        5_000,
        () -> cluster.node(range.leader()).host.view(range.id()) == null);
  }

  @Test
  void anImpossibleMoveSaysWhyAndChangesNothing() {
    TestCluster cluster = TestCluster.ready(5);
    RangeInfo range = cluster.ranges(null).getFirst();
    List<String> outside =
        cluster.nodes.stream().map(n -> n.name).filter(n -> !range.replicas().contains(n)).toList();
    Function<AdminRequest, String> refusal =
        request -> cluster.admin(cluster.node("n1"), request, Failed.class).message();

    assertThat(refusal.apply(move(range, outside.get(0), outside.get(1))))
        .contains("has no replica");
    assertThat(refusal.apply(move(range, range.replicas().get(0), range.replicas().get(1))))
        .contains("already has");
    assertThat(refusal.apply(move(range, range.leader(), "nobody")))
        .contains("no node is named nobody");
    assertThat(refusal.apply(new AdminRequest.Move(7, "n1", "n2", 0))).contains("no range 7");
    assertThat(cluster.ranges(null).getFirst().generation()).isEqualTo(range.generation());
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "destination", "leader", "operator"})
  void aMoveSurvivesADeathAtAnyStep(String victim) {
    for (int millis = 0; millis < 130; millis += 9) {
      TestCluster cluster = TestCluster.ready(5);
      RangeInfo range = cluster.ranges(null).getFirst();
      String from =
          range.replicas().stream()
              .filter(name -> !name.equals(range.leader()))
              .findFirst()
              .orElseThrow();
      String to = outsider(cluster, range);
      TestNode asked =
          cluster.nodes.stream()
              .filter(n -> !range.replicas().contains(n.name) && !n.name.equals(to))
              .findFirst()
              .orElseThrow();
      cluster.ask(asked, move(range, from, to));
      cluster.run(millis);
      cluster
          .node(
              Map.of(
                      "source",
                      from,
                      "destination",
                      to,
                      "leader",
                      range.leader(),
                      "operator",
                      asked.name)
                  .get(victim))
          .kill();

      cluster.await(
          "the cluster is whole without the " + victim + " of " + millis,
          45_000,
          () -> cluster.isWhole(3));
    }
  }

  @Test
  void twoOrdersForDifferentLeadersBothEnd() {
    TestCluster cluster = TestCluster.ready(3);
    long range = cluster.ranges(null).getFirst().id();
    List<AdminReply> first =
        cluster.ask(cluster.node("n3"), new AdminRequest.Move(range, "n1", "n2", 0, true));
    List<AdminReply> second =
        cluster.ask(cluster.node("n2"), new AdminRequest.Move(range, "n1", "n3", 0, true));

    cluster.await("both are answered", 5_000, () -> !first.isEmpty() && !second.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30, 40, 60, 100})
  void aHandoverToAReplicaThatIsJustLeavingEnds(int afterMillis) {
    TestCluster cluster = TestCluster.ready(4);
    AdminReply.RangeInfo range = cluster.ranges(null).getFirst();
    String leader = requireNonNull(range.leader());
    String leaving =
        range.replicas().stream().filter(name -> !name.equals(leader)).findAny().orElseThrow();
    String spare =
        cluster.nodes.stream()
            .map(node -> node.name)
            .filter(name -> !range.replicas().contains(name))
            .findAny()
            .orElseThrow();
    TestNode asked = cluster.node(leader);
    cluster.ask(asked, new AdminRequest.Move(range.id(), leaving, spare, 0, false));
    cluster.run(afterMillis);

    List<AdminReply> handover =
        cluster.ask(asked, new AdminRequest.Move(range.id(), leader, leaving, 0, true));

    cluster.await("it is answered", 5_000, () -> !handover.isEmpty());
  }

  @Test
  void aHandoverIsDoneOnItsDestinationWhileAnotherMoveHasTheLeaseThere() {
    TestCluster cluster = TestCluster.ready(3);
    AdminReply.RangeInfo range = cluster.ranges(null).getFirst();
    String leader = requireNonNull(range.leader());
    String other =
        range.replicas().stream().filter(name -> !name.equals(leader)).findAny().orElseThrow();
    TestNode asked = cluster.node(leader);
    cluster.node(other).kill();
    List<AdminReply> stuck =
        cluster.ask(asked, new AdminRequest.Move(range.id(), leader, other, 0, true));
    cluster.run(100);

    cluster.admin(
        asked, new AdminRequest.Move(range.id(), other, leader, 0, true), AdminReply.Ranges.class);

    assertThat(stuck).isEmpty();
  }

  @Test
  void aDrainedNodeCanBeRemovedAndARunningOneCannot() {
    TestCluster cluster = TestCluster.ready(4);
    TestNode asked = cluster.node("n4");
    assertThat(cluster.admin(asked, new AdminRequest.Remove("n1"), Failed.class).message())
        .contains("not drained");

    cluster.admin(asked, new AdminRequest.Drain("n1", false), Done.class);
    assertThat(cluster.admin(asked, new AdminRequest.Drain("n2", false), Failed.class).message())
        .contains("only 2 nodes");
    cluster.await(
        "it is drained", 20_000, () -> cluster.listedNodes().getFirst().state().equals("drained"));
    cluster.admin(asked, new AdminRequest.Remove("n1"), Done.class);
    cluster.run(2_000);

    assertThat(cluster.node("n1").isReady()).isFalse();
    assertThat(cluster.listedNodes())
        .map(AdminReply.NodeInfo::name)
        .containsExactly("n2", "n3", "n4");
    cluster.node("n1").kill();
    assertThat(cluster.isWhole(3)).isTrue();
  }

  @Test
  void aRefusalAfterAnUnansweredTryIsUnknown() {
    TestCluster cluster = TestCluster.ready(5);
    TestNode asked =
        cluster.nodes.stream()
            .filter(node -> !cluster.directoryReplicas().contains(node))
            .findFirst()
            .orElseThrow();
    AdminRequest remove = new AdminRequest.Remove(cluster.directoryLeader().name);
    List<Status> statuses = new ArrayList<>();
    // The link is lost at each step of the call in turn.
    for (int millis = 0; millis < 8; millis++) {
      List<AdminReply> replies = cluster.ask(asked, remove);
      cluster.run(millis);
      cluster.cutOff.add(asked);
      cluster.run(20);
      cluster.cutOff.clear();
      cluster.run(5_000);
      Failed failed = (Failed) replies.getFirst();
      assertThat(failed.message()).contains("not drained");
      statuses.add(failed.status());
    }
    assertThat(statuses).contains(Status.UNKNOWN).endsWith(Status.CONFLICT);
  }

  @Test
  void aSettingReachesEveryNodeAndOutlivesTheDirectory() {
    TestCluster cluster = TestCluster.ready(12);
    cluster.admin(cluster.node("n9"), new AdminRequest.PutSetting("token", "hash"), Done.class);
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);

    TestNode alone = cluster.node("n5");
    alone.start();
    List<Map<String, String>> seen = new ArrayList<>();
    alone.cluster.watchSettings(seen::add);
    assertThat(seen).containsExactly(Map.of("token", "hash"));
  }

  @Test
  void aStoppingNodeLeadsNothing() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode stopping = cluster.node("n1");
    List<String> done = new ArrayList<>();
    stopping.input(() -> stopping.cluster.handOver(() -> done.add("done")));

    cluster.await("it has handed over", 1_000, () -> !done.isEmpty());
    stopping.kill();
    assertThat(cluster.groups()).hasSize(13);
  }

  private static AdminRequest split(int ways, long stallMs) {
    return new AdminRequest.Split("hot", ways, null, stallMs);
  }

  private static AdminRequest move(RangeInfo range, String from, String to) {
    return new AdminRequest.Move(range.id(), from, to, 0);
  }

  private static String outsider(TestCluster cluster, RangeInfo range) {
    return cluster.nodes.stream()
        .map(node -> node.name)
        .filter(name -> !range.replicas().contains(name))
        .findFirst()
        .orElseThrow();
  }
}
