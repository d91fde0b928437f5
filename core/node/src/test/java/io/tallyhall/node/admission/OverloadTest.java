package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.node.admission.FixedCapacityNode.Trouble;
import io.tallyhall.node.admission.RetryingCallers.Retry;
import io.tallyhall.node.admission.RetryingCallers.Way;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 200 callers and one node, in virtual time. Rates are in calls a millisecond. */
class OverloadTest {
  private final VirtualTime time = new VirtualTime();
  private final FixedCapacityNode node = new FixedCapacityNode(time, 200);
  private RetryingCallers callers = callers(100, Retry.BACKOFF);
  private int nowMs;

  @ParameterizedTest
  @EnumSource(names = {"STALLED", "FROZEN"})
  void aHiccupAtANearlyFullNodeDoesNotBecomeASlowSecond(Trouble trouble) {
    node.decisionsPerMs = 160;
    run(2_000, 135);
    runWith(trouble, 100, 135);
    runOut(1_500, 135);

    assertThat(callers.worstSecondMs(0.99)).isLessThan(330);
    assertThat(node.refusedAtTheEdge + node.refusedInside).isLessThan(20_000);
  }

  /** A reserve's late answer is of no use, so it must be sent only while it can be in time. */
  @ParameterizedTest
  @EnumSource(names = {"SINGLE_ATTEMPT", "JAVA_SEND"})
  void slowCommitsAndASmallShortageCostLittleMoreThanTheirBacklog(Way way) {
    callers.way = way;
    callers.reserves = true;
    run(1_000, 135);
    node.decisionsPerMs = 120;
    node.commitNanos = 40 * MS;
    node.oneWayNanos = 8 * MS;
    run(2_000, 135);
    node.decisionsPerMs = 200;
    runOut(500, 135);

    assertThat(callers.worstSecondMs(0.99)).isLessThan(700);
    assertThat(callers.refusals).isLessThan(1_000);
    assertThat(node.callsRead).as("each about once").isLessThan(3_500 * 136);
  }

  /** Each call's last attempts would be sent with too little time, and crowd out the rest. */
  @Test
  void javaClientsWithShortTimeoutsRecoverFromAFreeze() {
    callers.way = Way.JAVA_CHARGE;
    callers.reserves = true;
    run(1_000, 135);
    runWith(Trouble.FROZEN, 200, 135);
    runOut(1_500, 135);

    assertThat(callers.worstSecondMs(0.99)).isLessThan(1_000);
  }

  @Test
  void andSoDoThoseOfTheLastRelease() {
    callers.way = Way.FORMER_JAVA_CHARGE;
    node.callersAreOutdated = true;
    callers.reserves = true;
    run(1_000, 135);
    runWith(Trouble.FROZEN, 200, 135);
    run(1_500, 135);
    run(1_000, 0);

    assertThat(callers.undecided()).isZero();
    assertThat(callers.worstSecondMs(0.99)).isLessThan(1_000);
  }

  @Test
  void aNearlyFullNodeRecoversFromSlowCommits() {
    recoversFromSlowCommits(Way.JAVA_SEND);
  }

  @Test
  void andSoItDoesForImpatientCallersOverHttp() {
    recoversFromSlowCommits(Way.HTTP);
  }

  private void recoversFromSlowCommits(Way way) {
    callers.way = way;
    callers.reserves = true;
    node.decisionsPerMs = 5;
    run(1_000, 4);
    node.commitNanos = 160 * MS;
    run(2_000, 4);
    node.commitNanos = 12 * MS;
    run(5_000, 4);

    assertThat(callers.undecided()).as("a quarter of a second's calls").isLessThan(1_000);
  }

  @Test
  void patientCallersWaitOutAStallAndNoneIsRefused() {
    callers = callers(2_000, Retry.BACKOFF);
    run(2_000, 135);
    runWith(Trouble.STALLED, 300, 135);
    runOut(1_000, 135);

    assertThat(callers.worstSecondMs(0.99)).isLessThan(400);
    assertThat(node.refusedAtTheEdge + node.refusedInside).isZero();
  }

  @Test
  void aWaitInAnOverloadIsTheBacklogOverTheRate() {
    node.decisionsPerMs = 60;
    run(2_000, 31);
    node.decisionsPerMs = 20;
    run(4_000, 31);
    runOut(8_000, 15);

    assertThat(callers.mostUndecided()).as("44,000 if no work were wasted").isLessThan(52_000);
    // Commits go first, and a caller may be pausing for a second when its turn comes.
    int chargesPerMs = 20 - 31 / 4;
    assertThat(callers.worstSecondMs(0.99))
        .isLessThan(callers.mostUndecided() / chargesPerMs + 1_000);
  }

  @Test
  void aStormOnOneBeatWaitsInItsClientsAndDrains() {
    callers = callers(200, Retry.ON_THE_BEAT);
    node.decisionsPerMs = 250;
    run(2_000, 100);
    runWith(Trouble.MOVING, 3_000, 100);
    int stallEndMs = nowMs;
    runOut(6_000, 100);

    assertThat(callers.lastLateMs() - stallEndMs).isLessThan(3_000);
    assertThat(node.refusedAtTheEdge + node.refusedInside).isLessThan(100_000);
  }

  /** If they were served in their order, no charge would wait much longer than the outage. */
  @ParameterizedTest
  @EnumSource(names = {"SINGLE_ATTEMPT", "JAVA_SEND"})
  void afterAnOutageOfFiveSecondsANodeWithAFifthToSpareMeetsADeadlineOfFifteen(Way way) {
    meetsTheDeadlineAfterAnOutage(way);
  }

  @Test
  void andSoItDoesIfProgramsRepeatTheJavaClientsCharge() {
    meetsTheDeadlineAfterAnOutage(Way.JAVA_CHARGE);
  }

  @Test
  void andSoItDoesIfProgramsHangUpOverHttp() {
    meetsTheDeadlineAfterAnOutage(Way.HTTP);
  }

  /** As after a power cut. No poll is in time, so a reserve is heard only if its own trip is. */
  @Test
  void aSlowNodeWithSlowFollowersKeepsItsTripsShortEnoughToDrain() {
    callers.reserves = true;
    node.followersAreSlow = true;
    node.commitNanos = 25 * MS;
    node.decisionsPerMs = 8;
    run(2_000, 4);
    runWith(Trouble.MOVING, 5_000, 4);
    run(12_000, 4);

    assertThat(callers.undecided()).as("a quarter of a second's calls").isLessThan(1_000);
    assertThat(callers.worstSecondMs(0.99)).isLessThan(15_000);
  }

  @Test
  @ExpectedToFail(
      value = "a hold's state must be current, and no replica can confirm it in time",
      withExceptions = AssertionError.class)
  void reservesAreHeardThoughEveryRoundTripIsLongerThanTheTimeout() {
    callers.reserves = true;
    node.followersAreSlow = true;
    node.commitNanos = 160 * MS;
    run(1_000, 1);
    run(5_000, 0);

    assertThat(callers.undecided()).isZero();
  }

  private void meetsTheDeadlineAfterAnOutage(Way way) {
    callers = callers(250, Retry.BACKOFF);
    callers.way = way;
    node.decisionsPerMs = 1.25;
    run(2_000, 1);
    runWith(Trouble.MOVING, 5_000, 1);
    run(16_000, 1);
    run(6_000, 0);

    assertThat(callers.undecided()).isZero();
    assertThat(callers.worstSecondMs(0.99)).isLessThan(15_000);
  }

  private RetryingCallers callers(long timeoutMs, Retry retry) {
    return new RetryingCallers(time, node, 200, timeoutMs, retry);
  }

  private void runWith(Trouble trouble, int millis, int rate) {
    node.trouble = trouble;
    run(millis, rate);
    node.trouble = Trouble.NONE;
  }

  private void runOut(int millis, int rate) {
    run(millis, rate);
    run(15_000, 0);
    assertThat(callers.undecided()).isZero();
  }

  private void run(int millis, int rate) {
    for (int end = nowMs + millis; nowMs < end; nowMs++) {
      time.runUntil(nowMs * MS);
      callers.start(rate);
      node.workForAMillisecond();
    }
  }
}
