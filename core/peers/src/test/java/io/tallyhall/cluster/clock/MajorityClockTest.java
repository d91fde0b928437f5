package io.tallyhall.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.clock.Electorate.Place;
import io.tallyhall.platform.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final String FELLOW_SLEEPER = "n1";
  private static final Set<String> WITNESSES = Set.of(FELLOW_SLEEPER, "n2", "n3", "n4");

  private static final String SELF = "n0";

  /** The voters of each range that is here. */
  private List<Set<String>> ranges = List.of(Set.of(SELF, "n1", "n2", "n3", "n4"));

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

    agreed.hear("n2", report(9_000, true));
    monotonicMillis++;
    vote(FELLOW_SLEEPER, report(0, fellowTrustsItself));
    assertThat(agreed.isKnown()).as("on the other sleeper's word").isFalse();
    for (String awake : List.of("n2", "n3", "n4")) {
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

    vote("n2", report(-9_000, true));
    assertThat(agreed.isKnown()).isFalse();
    vote("n3", report(0, true));
    assertThat(agreed.isKnown()).isTrue();
  }

  @Test
  void twoOfFiveThatLeapTogetherHaveNoTimeUntilAMajorityAnswers() {
    hearAll();
    monotonicMillis += 10_000;
    tally(WITNESSES);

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
      tally(Set.of(FELLOW_SLEEPER, "n2", "n3"));
    }

    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.mayForgetBy()).isFalse();
  }

  @Test
  void twoOfFourOutvoteOneBesideADeadOneButNotTwo() {
    Set<String> three = Set.of("n1", "n2", "n3");
    three.forEach(witness -> agreed.vote(witness, report(0, true), monotonicMillis));
    tally(three);
    for (int second = 0; second < 10; second++) {
      monotonicMillis += 1_000;
      agreed.vote("n1", report(0, true), monotonicMillis);
      agreed.vote("n2", report(-2_000, true), monotonicMillis);
      tally(three);
    }
    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isZero();

    agreed.vote("n3", report(-2_000, true), monotonicMillis);
    tally(three);
    assertThat(agreed.isKnown()).isFalse();
  }

  @Test
  void twoOfFourThatHaveAllRestartedOutvoteOneBesideADeadOne() {
    ranges = List.of(Set.of(SELF, "n1", "n2"), Set.of(SELF, "n2", "n3"));
    for (int second = 0; second < 60; second++) {
      monotonicMillis += 1_000;
      agreed.vote("n1", report(0, false), monotonicMillis);
      agreed.vote("n2", report(2 * 86_400_000, false), monotonicMillis);
      tally(Set.of("n1", "n2", "n3"));

      assertThat(agreed.mayStampBy()).isEqualTo(second >= 15);
      assertThat(agreed.mayForgetBy()).isFalse();
    }
    assertThat(agreed.errorMillis()).isZero();
  }

  @Test
  void mostOfOneRangeGivesItsTimeToNobodyElse() {
    ranges = List.of(Set.of(SELF, "n1", "n2"), Set.of(SELF, "n3", "n4"));
    for (int second = 0; second < 60; second++) {
      monotonicMillis += 1_000;
      vote("n1", report(9_000, true));
      vote("n2", report(9_000, true));

      assertThat(agreed.isKnown()).isFalse();
    }
  }

  @Test
  void twoRangesWhoseMajoritiesDisagreeAreATie() {
    ranges = List.of(Set.of(SELF, "n1", "n2"), Set.of(SELF, "n3", "n4"));
    hearAll();
    for (int second = 0; second < 60; second++) {
      monotonicMillis += 1_000;
      vote("n1", report(0, true));
      vote("n3", report(-9_000, true));
    }
    assertThat(agreed.mayStampBy()).isTrue();

    vote("n4", report(-9_000, true));

    assertThat(agreed.isKnown()).isFalse();
  }

  @Test
  void mostOfARangeNeverBelievesASharedLeapBeyondTheLimit() {
    ranges = List.of(Set.of(SELF, "n1", "n2"));
    long stamp = own.wallMillis();
    agreed.limitJumps(new JumpLimit(3_600_000, () -> stamp));
    hearAll();
    monotonicMillis += 2 * 3_600_000;
    for (int second = 0; second < 60; second++) {
      monotonicMillis += 1_000;
      vote("n1", agreed.reportTo("n1"));

      assertThat(agreed.isKnown()).isFalse();
    }
  }

  @Test
  void aRightClockThatIsNearAWrongOneTipsNoRange() {
    hearAll();
    vote("n1", report(700, true));
    vote("n3", report(300, true));
    Set<String> range = Set.of(SELF, "n1", "n2");

    assertThat(agreed.mightTip(range, Set.of(SELF, "n1", "n3"))).isFalse();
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
      var stepped = new ClockReport(now + 330 * day, now, true, 0, null, true);
      WITNESSES.forEach(witness -> vote(witness, stepped));
    }

    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isEqualTo(-330 * day);
  }

  @Test
  void aJoinerThatKnowsOfOneNodeOrNoneDoesNotBelieveItself() {
    tally(Set.of());
    assertThat(agreed.isKnown()).isFalse();
    agreed.vote("n2", report(-7_200_000, true), monotonicMillis);
    tally(Set.of("n2"));
    assertThat(agreed.isKnown()).isFalse();

    agreed.vote("n3", report(-7_200_000, true), monotonicMillis);
    tally(Set.of("n2", "n3"));
    assertThat(agreed.isKnown()).isTrue();
    assertThat(agreed.errorMillis()).isEqualTo(7_200_000);
  }

  private void tally(Set<String> witnesses) {
    Map<String, Place> places = new HashMap<>(Map.of(SELF, new Place("zone", "here")));
    witnesses.forEach(witness -> places.put(witness, new Place("zone", "host" + witness)));
    agreed.tally(new Electorate(SELF, places, this::areMostOfARange), false);
  }

  private boolean areMostOfARange(Set<String> nodes) {
    return ranges.stream()
        .anyMatch(range -> 2 * range.stream().filter(nodes::contains).count() > range.size());
  }

  private void hearAll() {
    WITNESSES.forEach(witness -> vote(witness, report(0, true)));
    assertThat(agreed.isKnown()).isTrue();
  }

  private void vote(String witness, ClockReport report) {
    agreed.vote(witness, report, monotonicMillis);
    tally(WITNESSES);
  }

  private ClockReport report(long aheadMillis, boolean kept) {
    long millis = own.wallMillis() + aheadMillis;
    return new ClockReport(millis, kept ? millis : null, kept, 0, null, kept);
  }
}
