package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long TWO_DAYS = 2 * 86_400_000L;

  private static final long YEAR = 365 * 86_400_000L;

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
  void aNodeThatIsCutOffHoldsTheTimeUntilItsClockJumps() {
    TestNode node = cluster.node("n1");
    cluster.cutOff.add(node);
    assertTrueTimeFor(20_000);
    assertThat(node.agreedClock().isKnown()).isTrue();

    node.skewMillis = TWO_DAYS;
    assertTrueTimeFor(20_000);
    assertThat(node.agreedClock().isKnown()).isFalse();
  }

  @Test
  void aStepOfOneClockCostsOneRoundTripEvenWithAPeerDown() {
    cluster.node("n3").kill();
    TestNode node = cluster.node("n1");
    node.skewMillis = TWO_DAYS;
    node.input(node.agreedClock()::isKnown);

    cluster.await("it knows the time again", 5, node.agreedClock()::isKnown);
    assertTrueTimeFor(10_000);
  }

  @Test
  void aMachineWhoseClocksBothStoodStillLearnsItFromTheFirstHeartbeat() {
    TestNode node = cluster.node("n1");
    cluster.nodes.forEach(each -> each.latestStampMs = cluster.wallMillis());
    cluster.run(2_000);
    node.skewMillis = -60_000;
    cluster.sleep(node, 60_000);
    cluster.run(1_000);

    assertTrueTimeFor(6_000);
    assertThat(node.agreedClock().isKnown()).isTrue();
  }

  @Test
  void aLostMachineCountsOnceAgainstTheTimeWhateverIdentitiesItHad() {
    TestNode lost = cluster.node("n3");
    lost.wipe();
    lost.start();
    TestNode node = cluster.node("n1");
    cluster.await("both are peers", 60_000, () -> node.cluster.replicas().peers().size() == 3);
    cluster.run(1);
    lost.kill();
    cluster.sleep(node, 2_000);

    cluster.await("it knows the time again", 2_000, node.agreedClock()::isKnown);
  }

  @Test
  void aMachineThatSleptDoesNotGoOnFromWhereItsMonotonicClockStood() {
    TestNode node = cluster.node("n1");
    cluster.run(2_000);
    cluster.sleep(node, 3_600_000);

    assertTrueTimeFor(3_000);
    assertThat(node.agreedClock().isKnown()).isTrue();
  }

  @Test
  void aNodeThatRestartsAloneDoesNotKnowTheTime() {
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    cluster.run(10_000);
    assertThat(cluster.node("n1").agreedClock().isKnown()).isFalse();
  }

  @Test
  void statusSaysWhenNoTwoClocksAgree() {
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").skewMillis = TWO_DAYS;
    cluster.node("n2").skewMillis = -TWO_DAYS;
    cluster.nodes.forEach(TestNode::start);
    cluster.run(5_000);

    assertThat(
            cluster
                .admin(cluster.node("n3"), new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .unavailable())
        .hasSize(12)
        .allMatch(wait -> wait.waitsFor().startsWith("an agreed time"));
  }

  @Test
  void aJoiningNodeWithNoReplicasIsOutvotedToo() {
    cluster.plan(1).node("n4").skewMillis = TWO_DAYS;
    cluster.node("n4").start();
    assertTrueTimeFor(10_000);
    assertThat(cluster.node("n4").isReady()).isTrue();
  }

  @Test
  void aChangeThatEveryClockMakesIsFollowedBeforeAnythingIsDecided() {
    cluster.nodes.forEach(node -> node.skewMillis = TWO_DAYS);
    cluster.run(9_000);
    assertThat(cluster.nodes).allMatch(node -> Math.abs(error(node) - TWO_DAYS) < 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * 3_600_000, TWO_DAYS, YEAR, -YEAR})
  void aJumpOfEveryClockIsRefusedUntilTheyComeBack(long skew) {
    decideSomething();
    cluster.nodes.forEach(node -> node.skewMillis = skew);
    assertTrueTimeFor(60_000);
    cluster.nodes.forEach(node -> node.skewMillis = 0);
    assertTrueTimeFor(1_000);

    assertThat(cluster.nodes).allMatch(node -> node.agreedClock().isKnown());
  }

  @Test
  void aSmallJumpOfEveryClockIsFollowedAndSoIsTheWayBackFromThePast() {
    decideSomething();
    for (long skew : new long[] {1_800_000, -YEAR / 3, 1_800_000}) {
      cluster.nodes.forEach(node -> node.skewMillis = skew);
      cluster.run(9_000);
      assertThat(cluster.nodes).allMatch(node -> Math.abs(error(node) - skew) < 10);
    }
  }

  @Test
  void aNodeThatAloneSleptForHoursBelievesItsPeers() {
    decideSomething();
    cluster.run(2_000);
    cluster.sleep(cluster.node("n1"), 3 * 3_600_000);
    assertTrueTimeFor(3_000);

    assertThat(cluster.node("n1").agreedClock().isKnown()).isTrue();
  }

  @Test
  void aRestartAcceptsDaysOfDowntimeButAYearOnlyOnTheOperatorsWord() {
    decideSomething();
    assertThat(knowTheTimeAfterARestart(TWO_DAYS)).isTrue();
    assertThat(knowTheTimeAfterARestart(YEAR)).isFalse();
    cluster.nodes.forEach(node -> node.maxClockJumpMs = 2 * YEAR);
    assertThat(knowTheTimeAfterARestart(YEAR)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {TWO_DAYS, YEAR})
  void aFalseTimeThatWasCorrectedBeforeAnyDecisionIsNotBelievedLater(long skew) {
    for (long passing : new long[] {skew, 0}) {
      cluster.nodes.forEach(node -> node.skewMillis = passing);
      cluster.run(9_000);
    }
    decideSomething();

    cluster.nodes.forEach(node -> node.skewMillis = skew);
    assertTrueTimeFor(20_000);
  }

  @Test
  void norIsOneThatWasCorrectedJustAsTheLogWasApplied() {
    cluster.nodes.forEach(node -> node.skewMillis = YEAR);
    cluster.run(9_000);
    for (TestNode node : cluster.nodes) {
      node.skewMillis = 0;
      node.latestStampMs = cluster.wallMillis();
    }
    cluster.run(9_000);
    assertThat(cluster.nodes).allMatch(node -> node.agreedClock().isKnown());

    cluster.nodes.forEach(node -> node.skewMillis = YEAR);
    assertTrueTimeFor(20_000);
  }

  private boolean knowTheTimeAfterARestart(long skew) {
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(node -> node.skewMillis = skew);
    cluster.nodes.forEach(TestNode::start);
    cluster.run(5_000);
    return cluster.nodes.stream().anyMatch(node -> node.agreedClock().isKnown());
  }

  private void decideSomething() {
    cluster.node("n1").latestStampMs = cluster.wallMillis();
    cluster.run(2_000);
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
