package io.tallyhall.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long TWO_DAYS = 2 * 86_400_000L;

  private static final long YEAR = 365 * 86_400_000L;

  private TestCluster cluster = TestCluster.ready(3);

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

  /** Quick answers in between keep the timeout of a heartbeat short. */
  @Test
  void theLateAnswersOfAStarvedPeerKeepTheTimeKnown() {
    cluster.node("n3").kill();
    TestNode free = cluster.node("n1");
    TestNode starved = cluster.node("n2");
    for (int waking = 0; waking < 20; waking++) {
      starved.holdTurns();
      for (int look = 0; look < 25; look++) {
        cluster.run(100);
        assertThat(free.agreedClock().isKnown()).isTrue();
      }
      starved.resumeTurns();
      cluster.run(30);
    }
  }

  @Test
  void aNodeThatIsCutOffHasNoTimeUntilItHearsAPeer() {
    TestNode node = cluster.node("n1");
    cluster.cutOff.add(node);
    assertTrueTimeFor(20_000);
    assertThat(node.agreedClock().isKnown()).isFalse();

    node.skewMillis = TWO_DAYS;
    assertTrueTimeFor(20_000);
    assertThat(node.agreedClock().isKnown()).isFalse();
    cluster.cutOff.clear();
    cluster.await("it knows the time again", 1_000, node.agreedClock()::isKnown);
    assertTrueTimeFor(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_000, TWO_DAYS})
  void aLeapOfBothClocksOfOneNodeIsNotBelievedForAnInstant(long millis) {
    decideSomething();
    TestNode node = cluster.node("n1");
    leap(node, millis);
    assertThat(node.agreedClock().isKnown()).isFalse();

    assertTrueTimeFor(1_000);
    assertEveryNodeKnowsTheTime();
  }

  @Test
  void aFastClockBesideADeadNodeIsATieThatLastsUntilTheThirdReturns() {
    decideSomething();
    cluster.node("n3").kill();
    runFast(cluster.node("n2"), 30_000);
    assertThat(cluster.running()).noneMatch(node -> node.agreedClock().isKnown());

    cluster.node("n3").start();
    runFast(cluster.node("n2"), 30_000);
    assertEveryNodeKnowsTheTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, -2_000, TWO_DAYS})
  void aWrongClockRestartsBesideADeadNodeWhetherOrNotItIsSetMeanwhile(long skew) {
    decideSomething();
    TestNode node = cluster.node("n1");
    node.skewMillis = skew;
    cluster.run(2_000);
    cluster.node("n3").kill();
    for (long afterwards : new long[] {skew, 0}) {
      node.kill();
      cluster.run(10_000);
      node.skewMillis = afterwards;
      node.start();
      assertTrueTimeFor(3_000);
      assertEveryNodeKnowsTheTime();
    }
  }

  @Test
  void aFarNodeLearnsTheTimeAfterARestart() {
    TestNode node = cluster.node("n1");
    node.kill();
    node.sendDelayNanos = 2_500_000_000L;
    node.start();

    cluster.await("it knows the time", 30_000, () -> node.agreedClock().isKnown());
    assertThat(error(node)).isBetween(-10L, 10L);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000_000, -3_000_000, TWO_DAYS, -TWO_DAYS})
  void aBriefStepOfMostClocksChangesNothingEvenForANodeThatRestarts(long skew) {
    decideSomething();
    cluster.node("n1").skewMillis = skew;
    cluster.node("n2").skewMillis = skew;
    assertTrueTimeFor(30_000);
    assertEveryNodeKnowsTheTime();

    cluster.node("n1").kill();
    cluster.node("n1").start();
    assertTrueTimeFor(30_000);
    assertEveryNodeKnowsTheTime();
  }

  @Test
  void aStartWithClocksFarBehindTheLastDecisionWaitsUntilTheyAreSet() {
    decideSomething();
    assertThat(knowTheTimeAfterARestart(-TWO_DAYS)).isFalse();

    cluster.nodes.forEach(node -> node.skewMillis = 0);
    assertTrueTimeFor(1_000);
    assertEveryNodeKnowsTheTime();
  }

  @Test
  void theHalfOfAClusterThatIsLeftKeepsTheTimeThroughRestartsInTurn() {
    TestCluster four = halfOfFour();

    for (TestNode node : four.nodes.subList(0, 2)) {
      node.kill();
      node.start();
      four.await("it has the time", 20_000, () -> node.agreedClock().isKnown());
    }
  }

  @Test
  void theHalfThatIsLeftGoesOnAfterASharedPauseOfTwoSeconds() {
    TestCluster four = halfOfFour();
    four.running().forEach(node -> leap(node, 2_000));
    four.run(10_000);

    assertThat(four.running()).allMatch(node -> node.agreedClock().mayStampBy());
  }

  @Test
  void theHalfThatIsLeftFindsTheTimeAfterRestartingAtOnce() {
    TestCluster four = halfOfFour();
    List<TestNode> left = four.running();
    left.forEach(TestNode::kill);
    left.forEach(TestNode::start);
    four.run(10_000);
    left.forEach(
        node -> four.admin(node, new AdminRequest.Vouch(node.name), AdminReply.Vouched.class));

    four.await("both are ready", 20_000, () -> left.stream().allMatch(TestNode::isReady));
    assertThat(left).allMatch(node -> node.agreedClock().mayStampBy());
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void aHostOrZoneWithMostOfTheNodesHasOneClock(boolean oneHost, boolean oneZone) {
    crowd(oneHost, oneZone);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 3).forEach(node -> node.skewMillis = TWO_DAYS);

    cluster.nodes.subList(0, 4).forEach(TestNode::start);
    assertTrueTimeFor(20_000);
    cluster.nodes.getLast().start();
    assertTrueTimeFor(5_000);

    assertEveryNodeKnowsTheTime();
  }

  @Test
  void aZoneWithMostOfTheNodesDrawsNoOtherAlongByAStepOrByDrifting() {
    crowd(false, true);
    List<TestNode> zone = cluster.nodes.subList(0, 3);
    zone.forEach(node -> node.skewMillis = 10_000);
    assertTrueTimeFor(20_000);
    zone.forEach(node -> node.skewMillis = 0);

    for (int step = 0; step < 400; step++) {
      zone.forEach(node -> leap(node, 10));
      cluster.run(100);
      assertThat(cluster.nodes.subList(3, 5))
          .allMatch(node -> node.agreedClock().isKnown() && Math.abs(error(node)) < 600);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"leap", "drift", "step"})
  void noRepairGivesAZoneWithWrongClocksMostOfARangeUntilTheyAreMended(String fault) {
    crowd(false, true);
    List<TestNode> zone = cluster.nodes.subList(0, 3);
    TestNode right = cluster.node("n4");
    long dead = cluster.node("n5").id();
    cluster.node("n5").kill();
    zone.forEach(node -> leap(node, fault.equals("leap") ? 3_000_000 : 0));
    zone.forEach(node -> node.skewMillis += fault.equals("step") ? 20_000 : 0);

    for (int step = 0; step < 900; step++) {
      zone.forEach(node -> leap(node, fault.equals("drift") ? 8 : 0));
      cluster.run(100);
      assertThat(cluster.running())
          .filteredOn(node -> node.agreedClock().isKnown())
          .extracting(this::error)
          .as("at step %d", step)
          .allMatch(error -> Math.abs(error) < 1_200);
    }

    assertThat(right.cluster.replicas().peers()).contains(dead);
    zone.forEach(node -> node.skewMillis = 0);
    cluster.await(
        "all is repaired", 60_000, () -> !right.cluster.replicas().peers().contains(dead));
    assertTrueTimeFor(5_000);
  }

  @Test
  void aRepairThatWaitsForWrongClocksDoesNotKeepBeginningCopies() {
    crowd(false, true);
    cluster.node("n5").kill();
    cluster.nodes.subList(0, 3).forEach(node -> node.skewMillis += 20_000);
    cluster.run(60_000);

    Map<Long, List<Long>> members = new HashMap<>();
    Map<Long, Integer> copies = new HashMap<>();
    for (int step = 0; step < 1_500; step++) {
      cluster.run(20);
      for (RangeDescriptor range : cluster.groups()) {
        List<Long> before = members.put(range.group(), range.nodes());
        if (before != null && !before.containsAll(range.nodes())) {
          copies.merge(range.group(), 1, Integer::sum);
        }
      }
    }

    assertThat(copies.values()).as("begun in 30 s, by range").allMatch(count -> count <= 3);
  }

  @Test
  void aMoveToAWrongClockDoesNotKeepADeadVoterFromBeingReplaced() {
    fiveThatHaveDecided();
    AdminReply.RangeInfo range = cluster.ranges(null).getFirst();
    List<String> followers =
        range.replicas().stream().filter(name -> !name.equals(range.leader())).toList();
    TestNode taker =
        cluster.nodes.stream()
            .filter(node -> !range.replicas().contains(node.name))
            .findFirst()
            .orElseThrow();
    TestNode leader = cluster.node(requireNonNull(range.leader()));
    taker.skewMillis = TWO_DAYS;
    cluster.run(2_000);
    long dead = cluster.node(followers.getFirst()).id();
    cluster.node(followers.getFirst()).kill();

    cluster.ask(leader, new AdminRequest.Move(range.id(), followers.getLast(), taker.name, 0));

    assertTrueTimeFor(90_000);
    assertThat(leader.cluster.replicas().peers()).doesNotContain(dead);
  }

  @Test
  void aRepairFindsARightClockForARangeThatHasAWrongOne() {
    fiveThatHaveDecided();
    List<TestNode> wrong = cluster.nodes.subList(0, 2);
    List<Long> both = wrong.stream().map(TestNode::id).toList();
    LongSupplier shared =
        () ->
            wrong.getFirst().cluster.replicas().all().stream()
                .filter(view -> view.voters().containsAll(both))
                .count();
    long before = shared.getAsLong();
    wrong.forEach(node -> node.skewMillis = TWO_DAYS);
    long dead = cluster.node("n5").id();
    cluster.node("n5").kill();

    assertTrueTimeFor(90_000);

    assertThat(cluster.running()).noneMatch(node -> node.cluster.replicas().peers().contains(dead));
    assertThat(shared.getAsLong()).isLessThanOrEqualTo(before);
    assertThat(
            cluster
                .admin(cluster.node("n3"), new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .risks())
        .anyMatch(risk -> risk.contains("the same wrong time"));
  }

  @ParameterizedTest
  @CsvSource({"3456000000, 2", "3456000000, 3", "3000000, 3"})
  void twoWrongClocksOfFiveThatStartEarlyHaveNoTime(long skew, int early) {
    fiveThatHaveDecided();
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 2).forEach(node -> node.skewMillis = skew);

    cluster.nodes.subList(0, early).forEach(TestNode::start);
    assertTrueTimeFor(30_000);
    cluster.nodes.subList(early, 5).forEach(TestNode::start);
    assertTrueTimeFor(5_000);

    assertEveryNodeKnowsTheTime();
  }

  @Test
  void aTimeThatTwoOfFiveBeganAloneEndsWithTheFirstObjection() {
    fiveThatHaveDecided();
    cluster.nodes.forEach(TestNode::kill);
    List<TestNode> two = cluster.nodes.subList(0, 2);
    two.forEach(node -> node.skewMillis = 3_000_000);
    two.forEach(TestNode::start);
    cluster.run(20_000);
    assertEveryNodeKnowsTheTime();

    cluster.node("n3").start();
    cluster.run(100);

    assertTrueTimeFor(30_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {TWO_DAYS, -YEAR})
  void twoRightClocksOfFiveStartBesideOneThatIsFarFromEveryStamp(long skew) {
    fiveThatHaveDecided();
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n3").skewMillis = skew;

    cluster.nodes.subList(0, 3).forEach(TestNode::start);
    assertTrueTimeFor(20_000);

    assertThat(cluster.nodes.subList(0, 2)).allMatch(node -> node.agreedClock().mayStampBy());
  }

  @Test
  void twoNodesOfOneHostDoNotOutvoteTheOnlyOtherHost() {
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n3").machine = "other";
    cluster.nodes.forEach(TestNode::start);
    cluster.run(10_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 2).forEach(node -> node.skewMillis = TWO_DAYS);

    cluster.nodes.forEach(TestNode::start);

    assertTrueTimeFor(30_000);
  }

  @Test
  void withoutTheLargestZoneTheRestHaveTheTimeThroughPausesAndRestartsButDropNoRecords() {
    crowd(false, true);
    cluster.nodes.subList(0, 3).forEach(TestNode::unplug);
    List<TestNode> left = cluster.running();
    for (int step = 0; step < 100; step++) {
      cluster.run(100);
      assertThat(left).allMatch(node -> node.agreedClock().mayStampBy());
    }

    left.forEach(TestNode::kill);
    left.forEach(TestNode::start);
    assertTrueTimeFor(18_000);
    assertThat(left).allMatch(node -> node.agreedClock().mayStampBy());

    left.forEach(node -> leap(node, 5_000));
    cluster.run(18_000);
    assertThat(left).allMatch(node -> node.agreedClock().mayStampBy());
    assertThat(left).noneMatch(node -> node.agreedClock().mayForgetBy());
  }

  @Test
  void twoOfFiveThatRestartWithoutTheRestServeTheRangesThatTheyShare() {
    fiveThatHaveDecided();
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 2).forEach(TestNode::start);
    cluster.run(10_000);
    cluster
        .running()
        .forEach(
            node ->
                cluster.admin(node, new AdminRequest.Vouch(node.name), AdminReply.Vouched.class));

    cluster.run(60_000);

    assertThat(cluster.running().stream().filter(node -> !node.cluster.replicas().led().isEmpty()))
        .isNotEmpty()
        .allMatch(node -> node.cluster.service() == Service.SERVES)
        .noneMatch(TestNode::isReady);
  }

  @Test
  void twoOfFiveThatAreOnlyCutOffStayUnreadyAfterARestart() {
    fiveThatHaveDecided();
    List<TestNode> two = cluster.nodes.subList(0, 2);
    cluster.cutOff.addAll(two);
    cluster.run(2_000);
    TestNode restarted = two.getFirst();
    restarted.kill();
    restarted.start();
    cluster.run(10_000);
    cluster.admin(restarted, new AdminRequest.Vouch(restarted.name), AdminReply.class);
    cluster.run(20_000);

    assertThat(cluster.nodes.subList(2, 5)).allMatch(TestNode::isReady);
    assertThat(restarted.agreedClock().isKnown()).isTrue();
    assertThat(restarted.isReady()).isFalse();
  }

  @Test
  void theDirectoryKeepsItsLeaderWhileNobodyHasTheTime() {
    decideSomething();
    cluster.nodes.forEach(node -> node.skewMillis = YEAR);
    long term = cluster.node("n1").host.view(Groups.DIRECTORY).term();

    cluster.run(20_000);

    assertThat(cluster.nodes).noneMatch(node -> node.agreedClock().isKnown());
    assertThat(cluster.node("n1").host.view(Groups.DIRECTORY).term()).isEqualTo(term);
  }

  @Test
  void aNodeWhosePeersAreMostlyInALostZoneBorrowsClocksAndNeverLacksTheTime() {
    TestCluster five = new TestCluster().plan(5);
    for (int i = 0; i < 5; i++) {
      five.nodes.get(i).zone = "zone" + i % 3;
    }
    five.startAll().run(20_000);

    five.nodes.stream().filter(node -> node.zone.equals("zone1")).forEach(TestNode::unplug);

    for (int step = 0; step < 200; step++) {
      five.run(100);
      assertThat(five.running()).hasSize(3).allMatch(node -> node.agreedClock().isKnown());
    }
  }

  @Test
  void twoOfFiveThatLeapALittleWhileCutOffHaveNoTimeUntilTheCutEnds() {
    TestCluster five = TestCluster.ready(5);
    five.nodes.forEach(node -> node.latestStampMs = five.wallMillis());
    five.run(10_000);
    List<TestNode> two = five.nodes.subList(0, 2);
    five.cutOff.addAll(two);
    five.run(5_000);
    two.forEach(node -> leap(node, 2_000));
    five.run(5_000);
    assertThat(two).noneMatch(node -> node.agreedClock().isKnown());

    five.cutOff.clear();
    five.run(5_000);
    assertThat(two)
        .allMatch(node -> node.agreedClock().mayStampBy())
        .allMatch(node -> Math.abs(node.agreedClock().millis() - five.wallMillis()) < 10);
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
  void statusSaysWhenOnlyTwoClocksOfFourAgreeAfterARestart() {
    TestCluster four = TestCluster.ready(4);
    four.nodes.forEach(TestNode::kill);
    four.node("n1").skewMillis = TWO_DAYS;
    four.nodes.subList(0, 3).forEach(TestNode::start);
    four.run(20_000);

    assertThat(
            four.admin(four.node("n3"), new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .unavailable())
        .anyMatch(wait -> wait.waitsFor().startsWith("an agreed time"));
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
  void aStepOfEveryClockIsFollowedOnceItHasLastedAsLongAsItIsLarge() {
    decideSomething();
    cluster.nodes.forEach(node -> node.skewMillis = 30_000);
    assertTrueTimeFor(29_000);
    cluster.run(3_000);

    assertEveryNodeKnowsTheTime();
    assertThat(cluster.nodes).allMatch(node -> Math.abs(error(node) - 30_000) < 10);
  }

  @Test
  void stepsBackAreFollowedOnlyUntilTheyAddUpToTheLimit() {
    decideSomething();
    for (int step = 0; step < 2; step++) {
      cluster.nodes.forEach(node -> node.skewMillis -= 2_400_000);
      cluster.run(610_000);
      assertThat(cluster.nodes).allMatch(node -> Math.abs(error(node) + 2_400_000) < 10);
    }
    assertThat(cluster.nodes).noneMatch(node -> node.agreedClock().isKnown());
  }

  @Test
  void withARaisedLimitAStepIsFollowedAtOnceAndSoIsTheWayBackFromThePast() {
    cluster.nodes.forEach(node -> node.maxClockJumpMs = TWO_DAYS);
    knowTheTimeAfterARestart(0);
    decideSomething();
    for (long skew : new long[] {1_800_000, -YEAR / 3, 1_800_000}) {
      cluster.nodes.forEach(node -> node.skewMillis = skew);
      cluster.run(2_000);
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

  private static void leap(TestNode node, long millis) {
    node.skewMillis += millis;
    node.bootNanos += millis * 1_000_000;
    node.input(() -> {});
  }

  /** By a fifth. */
  private void runFast(TestNode fast, long millis) {
    for (long passed = 0; passed < millis; passed += 50) {
      leap(fast, 10);
      cluster.run(50);
      assertThat(cluster.running())
          .allMatch(node -> !node.agreedClock().isKnown() || Math.abs(error(node)) < 1_200);
    }
  }

  private void assertEveryNodeKnowsTheTime() {
    assertThat(cluster.running()).allMatch(node -> node.agreedClock().isKnown());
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

  private void fiveThatHaveDecided() {
    cluster = TestCluster.ready(5);
    cluster.nodes.forEach(node -> node.latestStampMs = cluster.wallMillis());
    cluster.run(30_000);
  }

  /** Three of five nodes have one replica of each range between them. */
  private void crowd(boolean oneHost, boolean oneZone) {
    cluster = new TestCluster().plan(5);
    for (int i = 0; i < 5; i++) {
      cluster.nodes.get(i).machine = "host" + (oneHost ? Math.max(i, 2) : i);
      cluster.nodes.get(i).zone = "zone" + (oneZone ? Math.max(i, 2) : 0);
    }
    cluster.startAll().run(60_000);
    decideSomething();
  }

  private static TestCluster halfOfFour() {
    TestCluster four = new TestCluster().plan(4);
    for (int i = 0; i < 4; i++) {
      four.nodes.get(i).zone = "zone" + Math.min(i, 2);
    }
    four.startAll().nodes.forEach(node -> node.latestStampMs = four.wallMillis());
    four.run(30_000);
    four.nodes.subList(2, 4).forEach(TestNode::kill);
    four.run(10_000);
    return four;
  }

  private long error(TestNode node) {
    return node.agreedClock().millis() - cluster.wallMillis();
  }
}
