package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.placement.Move;
import io.tallyhall.cluster.placement.PlacementSettings;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator may stop a node at any time after it was listed as drained. */
class DrainedNodeTest {
  private static final RpcMethod<Move, RpcMethod.Nothing> HAS_COPY =
      new RpcMethod<>("has-copy", Move.class, RpcMethod.Nothing.class);

  @Test
  void aMoveThatHasWaitedItsTurnGivesItNoVote() {
    TestCluster cluster = TestCluster.ready(5);
    RangeInfo range = cluster.ranges(null).getFirst();
    List<TestNode> outside =
        cluster.nodes.stream().filter(node -> !range.replicas().contains(node.name)).toList();
    List<String> followers =
        range.replicas().stream().filter(name -> !name.equals(range.leader())).toList();
    TestNode asked = cluster.node(followers.getFirst());
    TestNode leaving = outside.getLast();
    cluster.ask(
        asked,
        new AdminRequest.Move(range.id(), followers.getFirst(), outside.getFirst().name, 15_000));
    cluster.run(1_000);
    List<AdminReply> waiting =
        cluster.ask(asked, new AdminRequest.Move(range.id(), followers.getLast(), leaving.name, 0));
    cluster.run(500);

    drain(cluster, leaving);

    assertNeverVotes(cluster, leaving);
    assertThat(waiting).singleElement().isInstanceOf(AdminReply.Failed.class);
  }

  @ParameterizedTest
  @CsvSource({"4,false", "6,false", "4,true", "6,true"})
  void norDoesAMoveThatBeginsAfterwards(int nodes, boolean firstQuestionIsLost) {
    TestCluster cluster = TestCluster.ready(nodes);
    TestNode leaving = cluster.nodes.getLast();
    drain(cluster, leaving);
    RangeInfo range = cluster.ranges(null).getFirst();
    if (firstQuestionIsLost) {
      cluster.cutOff.add(leaving);
    }

    cluster.ask(
        cluster.node("n1"),
        new AdminRequest.Move(range.id(), range.replicas().getFirst(), leaving.name, 0));
    cluster.at(cluster.nanos() + 10_000_000, cluster.cutOff::clear);

    assertNeverVotes(cluster, leaving);
    assertThat(cluster.isWhole(range.replicas().size())).isTrue();
    assertThat(isDrained(cluster, leaving)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norDoesAMoveOfPlacementThatNeverHearsOfTheDrain(int seed) {
    TestCluster cluster = new TestCluster(seed);
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, false);
    cluster.plan(3).startAll().plan(2).startAll().run(20_000);
    TestNode giver = cluster.node("n3");
    List<TestNode> empty = cluster.nodes.subList(3, 5);
    Predicate<TestNode> tookAnOffer = node -> node.served.containsKey("offer");
    cluster.latencyNanos = 10_000_000;
    cluster.ask(giver, new AdminRequest.Drain(giver.name, false));
    cluster.await("an offer", 10_000, () -> empty.stream().anyMatch(tookAnOffer));
    TestNode leaving = empty.stream().filter(tookAnOffer).findFirst().orElseThrow();
    leaving.cluster.base().rpc.serve(HAS_COPY, (_, _, _) -> {});
    cluster.run(15);
    cluster.cutOff.add(giver);

    drain(cluster, leaving);
    cluster.cutOff.clear();

    assertNeverVotes(cluster, leaving);
  }

  @Test
  void aNodeThatWasStillStartingIsDrainedOnlyOnceItKnows() {
    for (int millis = 0; millis < 1_500; millis += 250) {
      TestCluster cluster = TestCluster.ready(3).plan(1).startAll();
      TestNode leaving = cluster.nodes.getLast();
      cluster.run(millis);

      drain(cluster, leaving);

      for (int look = 0; look < 100; look++) {
        assertThat(leaving.cluster.load().open()).isFalse();
        assertThat(isDrained(cluster, leaving)).isTrue();
        cluster.run(20);
      }
    }
  }

  private static void drain(TestCluster cluster, TestNode node) {
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Drain(node.name, false), AdminReply.Done.class);
    cluster.await("it is drained", 12_000, () -> isDrained(cluster, node));
  }

  private static boolean isDrained(TestCluster cluster, TestNode node) {
    return cluster.listedNodes().stream()
        .anyMatch(listed -> listed.name().equals(node.name) && listed.state().equals("drained"));
  }

  private static void assertNeverVotes(TestCluster cluster, TestNode node) {
    for (int millis = 0; millis < 20_000; millis += 10) {
      cluster.run(10);
      assertThat(cluster.groups()).noneMatch(group -> group.voters().contains(node.id()));
    }
  }
}
