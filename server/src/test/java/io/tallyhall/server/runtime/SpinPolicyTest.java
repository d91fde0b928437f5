package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinPolicyTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;
  private long cpuNanos;
  private SpinPolicy spinPolicy = new SpinPolicy(8, () -> cpuNanos);

  @Test
  void isKeptOnlyWhileManyRequestsKeepTheThreadBusy() {
    assertThat(awakeMillisOfASecond(100, 0.6, 1)).isGreaterThanOrEqualTo(900);
    assertThat(awakeMillisOfASecond(20, 0.6, 1)).isLessThanOrEqualTo(100);
    assertThat(awakeMillisOfASecond(100, 0.3, 1)).isZero();
  }

  @Test
  void givesWayWhenOthersWantTheCore() {
    assertThat(awakeMillisOfASecond(100, 0.6, 0.7)).isEqualTo(100);
    awakeMillisOfASecond(100, 0.6, 1);
    assertThat(awakeMillisOfASecond(100, 0.6, 1)).isEqualTo(1_000);
  }

  @Test
  void isNeverKeptOnASmallMachine() {
    spinPolicy = new SpinPolicy(4, () -> cpuNanos);
    assertThat(awakeMillisOfASecond(100, 0.6, 1)).isZero();
  }

  /** Takes a turn each millisecond. */
  private int awakeMillisOfASecond(int requestsPerTurn, double shareInTurns, double shareOfCore) {
    int awake = 0;
    for (int turn = 0; turn < 1_000; turn++) {
      nowNanos += MILLI;
      cpuNanos += (long) (shareOfCore * MILLI);
      long startNanos = nowNanos - (long) (shareInTurns * MILLI);
      awake += spinPolicy.endTurn(startNanos, nowNanos, requestsPerTurn) ? 1 : 0;
    }
    return awake;
  }
}
