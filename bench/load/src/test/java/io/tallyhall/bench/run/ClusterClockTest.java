package io.tallyhall.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  /** A node whose answers take a random time each way. */
  private static final class Remote implements ClusterClock.Source {
    final Random random;
    final double slowestMs;
    double aheadMs;
    double nowMs;
    int readings;
    int setBackAtReading = -1;

    Remote(long seed, double slowestMs) {
      this.slowestMs = slowestMs;
      random = new Random(seed);
      aheadMs = 1.8e12 + random.nextDouble(1e6);
    }

    @Override
    public long epochSecond() {
      aheadMs -= readings++ == setBackAtReading ? 7_300 : 0;
      nowMs += random.nextDouble(slowestMs);
      long second = (long) ((nowMs + aheadMs) / 1_000);
      nowMs += random.nextDouble(slowestMs);
      return second;
    }

    @Override
    public double localMs() {
      return nowMs;
    }

    @Override
    public void sleepUntil(double localMs) {
      nowMs = Math.max(nowMs, localMs);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.5, 2.5, 2100", "0.5, 75, 1100", "20, 75, 1100"})
  void findsHowFarAClockOfWholeSecondsIsAhead(double slowestMs, double goalMs, double mostMs)
      throws Exception {
    for (long seed = 0; seed < 1_000; seed++) {
      Remote remote = new Remote(seed, slowestMs);
      ClusterClock clock = ClusterClock.measure(remote, goalMs);

      assertThat(clock.errorMs()).isBetween(0.0, goalMs);
      assertThat(clock.aheadMs()).isCloseTo(remote.aheadMs, within(clock.errorMs() + 0.01));
      assertThat(remote.nowMs).isLessThan(mostMs);
      assertThat(remote.readings).isLessThan(130);
    }
  }

  @Test
  void statesAnHonestErrorWhenTheGoalIsOutOfReachOrTheClockIsSet() throws Exception {
    for (long seed = 0; seed < 1_000; seed++) {
      Remote remote = new Remote(seed, seed % 2 == 0 ? 1 : 700);
      remote.setBackAtReading = 1;
      ClusterClock clock = ClusterClock.measure(remote, 2.5);

      assertThat(clock.aheadMs()).isCloseTo(remote.aheadMs, within(clock.errorMs() + 0.01));
    }
  }

  @Test
  void countsDriftAndTheLaterRoundTripAsError() {
    assertThat(new ClusterClock(100, 2).errorMsUntil(new ClusterClock(93, 1))).isEqualTo(8);
    assertThat(new ClusterClock(100, 2).errorMsUntil(new ClusterClock(100, 1))).isEqualTo(2);
  }
}
