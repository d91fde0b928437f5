package io.tallyhall.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  @Test
  void findsHowFarAnotherClockIsAheadWithinItsStatedError() throws Exception {
    ClusterClock clock = ClusterClock.measure(() -> System.nanoTime() / 1e6 + 228);

    assertThat(clock.aheadMs()).isCloseTo(228, within(clock.errorMs() + 0.001));
  }

  @Test
  void countsDriftAndTheLaterRoundTripAsError() {
    assertThat(new ClusterClock(100, 2).errorMsUntil(new ClusterClock(93, 1))).isEqualTo(8);
    assertThat(new ClusterClock(100, 2).errorMsUntil(new ClusterClock(100, 1))).isEqualTo(2);
  }
}
