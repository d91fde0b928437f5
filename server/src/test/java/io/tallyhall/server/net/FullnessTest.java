package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullnessTest {
  private static final long INTERVAL_NANOS = 40_000_000;

  private long now;
  private long occupied;
  private long running;
  private final Fullness thread = new Fullness(0, () -> occupied, () -> running);

  @ParameterizedTest
  @CsvSource({
    "95, 0, true",
    "15, 55, true",
    // A healthy server of four cores, and a light thread on a crowded machine.
    "39, 38, false",
    "5, 35, false"
  })
  void aThreadIsFullIfItNeverSleepsOrMostlyWaitsForACore(int runs, int waits, boolean isFull) {
    for (int i = 0; i < 20; i++) {
      var _ = pass(runs, waits);
    }
    assertThat(pass(runs, waits)).isEqualTo(isFull);
  }

  @Test
  void aBurstIsNoShortage() {
    assertThat(pass(10, 10)).isFalse();
    assertThat(pass(20, 80)).isFalse();
  }

  private boolean pass(int runsPercent, int waitsPercent) {
    now += INTERVAL_NANOS;
    running += INTERVAL_NANOS * runsPercent / 100;
    occupied += INTERVAL_NANOS * (runsPercent + waitsPercent) / 100;
    return thread.isFull(now);
  }
}
