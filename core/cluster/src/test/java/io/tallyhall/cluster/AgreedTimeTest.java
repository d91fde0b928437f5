package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long TWO_DAYS = 2 * 86_400_000L;

  private final TestCluster cluster = TestCluster.ready(3);

  @ParameterizedTest
  @ValueSource(longs = {TWO_DAYS, -TWO_DAYS})
  void aNodeTwoDaysOffUsesItsPeersTimeEvenAfterARestart(long skew) {
    cluster.node("n1").skewMillis = skew;
    assertTrueTimeFor(10_000);

    cluster.node("n1").kill();
    cluster.node("n1").start();
    assertTrueTimeFor(10_000);
    assertThat(cluster.node("n1").isReady()).isTrue();
  }

  @Test
  void twoNodesThatAreWrongInTurnAreNotAMajority() {
    cluster.node("n1").skewMillis = TWO_DAYS;
    assertTrueTimeFor(5_000);
    cluster.node("n1").kill();
    cluster.node("n2").skewMillis = TWO_DAYS;
    assertTrueTimeFor(20_000);
  }

  @Test
  void aNodeThatIsCutOffHoldsTheTimeThoughItsClockJumps() {
    cluster.cutOff.add(cluster.node("n1"));
    cluster.node("n1").skewMillis = TWO_DAYS;
    assertTrueTimeFor(20_000);
    assertThat(cluster.node("n1").agreedClock().isKnown()).isTrue();
  }

  @Test
  void aNodeThatRestartsAloneDoesNotKnowTheTime() {
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    cluster.run(10_000);
    assertThat(cluster.node("n1").agreedClock().isKnown()).isFalse();
  }

  @Test
  void aJoiningNodeWithNoReplicasIsOutvotedToo() {
    cluster.plan(1).node("n4").skewMillis = TWO_DAYS;
    cluster.node("n4").start();
    assertTrueTimeFor(10_000);
    assertThat(cluster.node("n4").isReady()).isTrue();
  }

  @Test
  void aChangeThatEveryClockMakesIsFollowed() {
    cluster.nodes.forEach(node -> node.skewMillis = TWO_DAYS);
    cluster.run(9_000);
    assertThat(cluster.nodes).allMatch(node -> Math.abs(error(node) - TWO_DAYS) < 10);
  }

  private void assertTrueTimeFor(long millis) {
    for (long passed = 0; passed < millis; passed += 20) {
      cluster.run(20);
      assertThat(cluster.running())
          .allMatch(node -> !node.agreedClock().isKnown() || Math.abs(error(node)) < 10);
    }
  }

  private long error(TestNode node) {
    return node.agreedClock().millis() - cluster.wallMillis();
  }
}
