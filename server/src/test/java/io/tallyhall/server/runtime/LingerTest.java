package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
  private static final long STEP_NANOS = 1_000_000;

  private record Demand(int peers, double followedRate, double busiestRate)
      implements Linger.Demand {}

  private double followedRate;
  private double busiestRate;
  private Linger linger = new Linger(Linger.AUTOMATIC, 8);
  private long now;

  @Test
  void aLoneCallerIsNeverKeptWaiting() {
    long gap = -1;
    for (int step = 0; step < 100; step++) {
      for (int call = 0; call < 20; call++) {
        linger.requestStarted();
        linger.requestAnswered();
      }
      gap = turn(7);
    }
    assertThat(gap).isZero();
    assertThat(linger.syncWaitNanos()).isZero();
  }

  @Test
  void theGapGrowsWithPeersAndRateUpToABound() {
    assertThat(gapAt(2, 2)).as("too few requests to gather another").isZero();
    assertThat(gapAt(20, 1)).isEqualTo(200_000);
    assertThat(gapAt(20, 4)).isEqualTo(600_000);
    assertThat(gapAt(20, 100)).isEqualTo(1_500_000);
    assertThat(gapAt(2_000, 2)).isEqualTo(600_000);
  }

  @Test
  void aSmallMachineTakesLongerTurnsUnderLoadAndWaitsOnlyForQuickSyncs() {
    linger = new Linger(Linger.AUTOMATIC, 4);

    syncsTake(300_000, 300_000, 50_000_000);
    assertThat(gapAt(20, 2)).isEqualTo(1_000_000);
    busiestRate = 52_500;
    assertThat(gapAt(20, 2)).isEqualTo(1_500_000);
    busiestRate = 500_000;
    assertThat(gapAt(20, 2)).isEqualTo(2_000_000);
    assertThat(linger.syncWaitNanos()).isEqualTo(1_500_000);

    syncsTake(2_000_000);
    assertThat(gapAt(20, 2)).isEqualTo(1_200_000);
    assertThat(linger.syncWaitNanos()).isZero();
  }

  @Test
  void aNodeThatOnlyFollowsKeepsABeatOnceNoLoneCallerCouldBeTheCause() {
    followedRate = 5_000;
    assertThat(gapAt(0, 2)).isZero();

    followedRate = 50_000;
    assertThat(gapAt(0, 2)).isEqualTo(300_000);
  }

  @Test
  void aGivenGapIsKept() {
    linger = new Linger(3_000, 8);
    assertThat(gapAt(20, 2)).isEqualTo(3_000_000);
  }

  private void syncsTake(long... nanos) {
    for (int i = 0; i < 300; i++) {
      linger.syncTook(nanos[i % nanos.length]);
    }
  }

  private long gapAt(int requestsPerStep, int peers) {
    long gap = -1;
    for (int step = 0; step < 100; step++) {
      for (int call = 0; call < requestsPerStep; call++) {
        linger.requestStarted();
      }
      gap = turn(peers);
    }
    return gap;
  }

  private long turn(int peers) {
    long start = now;
    now += STEP_NANOS;
    return linger.endTurn(start, start, new Demand(peers, followedRate, busiestRate)) - start;
  }
}
