package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.net.ClusterFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of different releases, and nodes with different settings, in one cluster. */
class UpgradeTest {
  private static final int TODAY = ClusterFormat.NEWEST;
  private static final int NEXT = TODAY + 1;
  private static final long DAY = 86_400_000;

  private final TestCluster cluster = TestCluster.ready(3);

  @Test
  void aNewClusterUsesTheNewestFormat() {
    assertThat(cluster.nodes).allMatch(node -> formatOf(node) == 9);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 8})
  void aClusterOfAnOlderReleaseGoesOnOnceItsNodesAreAllStartedOnThisOne(int earlier) {
    TestCluster old = new TestCluster(1).plan(3);
    old.nodes.forEach(node -> node.format = earlier);
    old.startAll().run(10_000);
    old.nodes.forEach(TestNode::kill);
    for (TestNode next : old.nodes) {
      assertThat(old.running()).allMatch(node -> formatOf(node) == earlier);
      next.format = TODAY;
      next.start();
      old.run(10_000);
    }
    assertThat(old.nodes).allMatch(node -> node.isReady() && formatOf(node) == TODAY);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aNodeDoesNotJoinThoseOfAnOlderReleaseAndCanGoBack(int earlier) {
    TestCluster old = new TestCluster(1).plan(3);
    old.nodes.forEach(node -> node.format = earlier);
    old.startAll().run(10_000);
    TestNode first = old.node("n1");
    first.kill();
    old.run(5_000);
    first.format = TODAY;
    first.start();
    old.run(20_000);
    assertThat(old.nodes).allMatch(node -> node.isReady() == (node != first));

    first.kill();
    first.format = earlier;
    first.start();
    old.await("it is back", 30_000, first::isReady);
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterFormat.RELEASE_0_7, ClusterFormat.RELEASE_0_8})
  void aClusterKeepsTheLastReleasesFormatUntilItsLastNodeIsUpgraded(int earlier) {
    TestCluster old = new TestCluster(1).plan(3);
    old.nodes.forEach(node -> node.format = earlier);
    old.startAll().run(10_000);
    for (TestNode next : old.nodes) {
      assertThat(old.nodes).allMatch(node -> formatOf(node) == earlier);
      next.kill();
      next.format = TODAY;
      next.start();
      old.run(5_000);
    }
    assertThat(old.nodes).allMatch(node -> formatOf(node) == TODAY);
  }

  @Test
  void aNewFormatBeginsOnlyWhenEveryMemberReadsIt() {
    upgrade("n1");
    upgrade("n2");
    cluster.node("n3").kill();
    cluster.run(10_000);
    assertThat(cluster.running()).allMatch(node -> formatOf(node) == TODAY);

    upgrade("n3");
    assertThat(cluster.nodes).allMatch(node -> formatOf(node) == NEXT);
    assertThat(cluster.isWhole(3)).isTrue();
  }

  @Test
  void aNodeMayGoBackUntilThen() {
    upgrade("n1");
    cluster.node("n1").format = TODAY;
    restart("n1");
    assertThat(cluster.node("n1").isReady()).isTrue();
  }

  @Test
  void afterThatAnOlderReleaseNeitherStartsNorJoins() {
    cluster.nodes.forEach(node -> upgrade(node.name));
    cluster.plan(1).node("n4").start();
    cluster.run(10_000);
    assertThat(cluster.node("n4").isReady()).isFalse();

    cluster.node("n1").format = TODAY;
    assertThatThrownBy(() -> restart("n1"))
        .hasMessageContaining("uses format " + NEXT)
        .hasMessageContaining("reads " + TODAY);
  }

  @Test
  void theLongestRetentionThatAnyMemberWasGivenHoldsOnAll() {
    cluster.node("n2").retentionMs = 3 * DAY;
    restart("n2");
    assertRetention(3 * DAY);

    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    assertRetention(3 * DAY);

    cluster.node("n2").retentionMs = 2 * DAY;
    cluster.startAll().run(5_000);
    assertRetention(2 * DAY);
  }

  private void assertRetention(long millis) {
    assertThat(cluster.running()).allMatch(node -> node.cluster.retentionMs() == millis);
  }

  private void upgrade(String name) {
    cluster.node(name).format = NEXT;
    restart(name);
  }

  private void restart(String name) {
    cluster.node(name).kill();
    cluster.node(name).start();
    cluster.run(5_000);
  }

  private static int formatOf(TestNode node) {
    return node.cluster.transport().format().inUse();
  }
}
