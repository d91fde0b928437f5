package io.tallyhall.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Clock;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final long FELLOW_SLEEPER = 1;
  private static final Set<Long> WITNESSES = Set.of(FELLOW_SLEEPER, 2L, 3L, 4L);

  private long monotonicMillis;
  private final Clock own =
      new Clock() {
        @Override
        public long nanos() {
          return monotonicMillis * 1_000_000;
        }

        @Override
        public long wallMillis() {
          return 1_900_000_000_000L + monotonicMillis;
        }
      };
  private final MajorityClock agreed = new MajorityClock(own);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuspendedNodeCatchesUpThoughAFellowSleeperAlwaysAnswersFirst(boolean fellowTrustsItself) {
    hearAll();

    agreed.hear(2, report(9_000, true));
    monotonicMillis++;
    vote(FELLOW_SLEEPER, report(0, fellowTrustsItself));
    assertThat(agreed.isKnown()).as("on the other sleeper's word").isFalse();
    for (long awake = 2; awake <= 4; awake++) {
      vote(awake, report(9_000, true));
    }

    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isEqualTo(-9_000);
  }

  @Test
  void twoOfFiveHaveNoTimeUntilAThirdAgrees() {
    hearAll();
    monotonicMillis += 10_000;
    vote(FELLOW_SLEEPER, report(0, true));
    assertThat(agreed.isKnown()).isFalse();

    vote(2, report(-9_000, true));
    assertThat(agreed.isKnown()).isFalse();
    vote(3, report(0, true));
    assertThat(agreed.isKnown()).isTrue();
  }

  @Test
  void twoOfFiveThatLeapTogetherHaveNoTimeUntilAMajorityAnswers() {
    hearAll();
    monotonicMillis += 10_000;
    agreed.tally(WITNESSES, false);

    for (int second = 0; second < 20; second++) {
      monotonicMillis += 1_000;
      vote(FELLOW_SLEEPER, agreed.reportTo(FELLOW_SLEEPER));
      assertThat(agreed.isKnown()).isFalse();
    }

    hearAll();
  }

  @Test
  void aTimeThatOnlyHalfHaveConfirmedDropsNoRecords() {
    hearAll();
    assertThat(agreed.mayForgetBy()).isTrue();

    for (int second = 0; second < 20; second++) {
      monotonicMillis += 1_000;
      agreed.vote(FELLOW_SLEEPER, agreed.reportTo(FELLOW_SLEEPER), monotonicMillis);
      agreed.tally(Set.of(FELLOW_SLEEPER, 2L, 3L), false);
    }

    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.mayForgetBy()).isFalse();
  }

  @Test
  void twoOfFourOutvoteOneBesideADeadOneButNotTwo() {
    Set<Long> three = Set.of(1L, 2L, 3L);
    three.forEach(witness -> agreed.vote(witness, report(0, true), monotonicMillis));
    agreed.tally(three, false);
    for (int second = 0; second < 10; second++) {
      monotonicMillis += 1_000;
      agreed.vote(1, report(0, true), monotonicMillis);
      agreed.vote(2, report(-2_000, true), monotonicMillis);
      agreed.tally(three, false);
    }
    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isZero();

    agreed.vote(3, report(-2_000, true), monotonicMillis);
    agreed.tally(three, false);
    assertThat(agreed.isKnown()).isFalse();
  }

  @Test
  void twoOfFourThatHaveAllRestartedDoNotOutvoteOneBesideADeadOne() {
    for (int second = 0; second < 60; second++) {
      monotonicMillis += 1_000;
      agreed.vote(1, report(0, false), monotonicMillis);
      agreed.vote(2, report(2 * 86_400_000, false), monotonicMillis);
      agreed.tally(Set.of(1L, 2L, 3L), false);
    }
    assertThat(agreed.isKnown()).isFalse();

    agreed.vote(2, report(0, false), monotonicMillis);
    agreed.tally(Set.of(1L, 2L, 3L), false);
    assertThat(agreed.isKnown()).as("once that clock is set").isTrue();
  }

  @Test
  void aStepAheadCountsOnlyFromTheLatestStamp() {
    long day = 86_400_000;
    long stamp = own.wallMillis() + 300 * day;
    agreed.limitJumps(new JumpLimit(180 * day, () -> stamp));
    hearAll();

    for (int second = 0; second < 10; second++) {
      monotonicMillis += 1_000;
      long now = own.wallMillis();
      var stepped = new ClockReport(now + 330 * day, now, true, 0, null);
      WITNESSES.forEach(witness -> vote(witness, stepped));
    }

    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isEqualTo(-330 * day);
  }

  @Test
  void aJoinerThatKnowsOfOneNodeOrNoneDoesNotBelieveItself() {
    agreed.tally(Set.of(), false);
    assertThat(agreed.isKnown()).isFalse();
    agreed.vote(2, report(-7_200_000, true), monotonicMillis);
    agreed.tally(Set.of(2L), false);
    assertThat(agreed.isKnown()).isFalse();

    agreed.vote(3, report(-7_200_000, true), monotonicMillis);
    agreed.tally(Set.of(2L, 3L), false);
    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isEqualTo(7_200_000);
  }

  private void hearAll() {
    WITNESSES.forEach(witness -> vote(witness, report(0, true)));
    assertThat(agreed.isKnown()).isTrue();
  }

  private void vote(long witness, ClockReport report) {
    agreed.vote(witness, report, monotonicMillis);
    agreed.tally(WITNESSES, false);
  }

  private ClockReport report(long aheadMillis, boolean kept) {
    long millis = own.wallMillis() + aheadMillis;
    return new ClockReport(millis, kept ? millis : null, kept, 0, null);
  }
}
