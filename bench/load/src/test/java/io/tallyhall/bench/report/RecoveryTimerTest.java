package io.tallyhall.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.bench.report.PartResult.PerformedEvent;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** One request a millisecond for 30 s, with a fault from 10 to 13 s. */
class RecoveryTimerTest {
  private static final long MS = 1_000_000;

  @Test
  void aBacklogThatIsServedLastStillCountsUntilItIsDecided() {
    Recovery recovery = recovery(at -> at >= 10_000 && at < 13_000 ? 17_000 - at : 5);
    assertThat(recovery.normalAfterEndS()).isBetween(4.0, 4.1);
    assertThat(recovery.normalAfterS()).isBetween(7.0, 7.1);
    assertThat(recovery.largestBacklog()).isBetween(3_000L, 3_010L);
    assertThat(recovery.drainedAfterEndS()).isEqualTo(4.1);
    assertThat(recovery.secondWave()).isZero();
    assertThat(recovery.relapses()).isZero();
  }

  @Test
  void aLaterPileUpIsARelapseAndASecondWave() {
    Recovery recovery =
        recovery(
            at ->
                at >= 10_000 && at < 13_000
                    ? 13_005 - at
                    : at >= 20_000 && at < 21_000 ? 21_005 - at : 5);
    assertThat(recovery.normalAfterEndS()).isLessThan(0.1);
    assertThat(recovery.relapses()).isOne();
    assertThat(recovery.secondWave()).isEqualTo(1_000);
  }

  @Test
  void aRunThatStaysSlowNeverRecovers() {
    Recovery recovery = recovery(at -> at >= 10_000 ? 500 : 5);
    assertThat(recovery.normalAfterS()).isNull();
    assertThat(recovery.drainedAfterEndS()).isNull();
  }

  @Test
  void goodputIsTakenWhereMostIsOffered() {
    GroupStats stats = new GroupStats();
    for (long at = 0; at < 20_000; at++) {
      for (int i = 0; i < (at < 10_000 ? 2 : 10); i++) {
        stats.arrivals.count(at * MS);
      }
      for (int i = 0; i < (at < 10_000 ? 2 : 1); i++) {
        stats.decisions.count(at * MS);
      }
    }
    Goodput goodput = Goodput.of(stats);
    assertThat(goodput.peakPerS()).isEqualTo(2_000);
    assertThat(goodput.mostOfferedPerS()).isEqualTo(10_000);
    assertThat(goodput.shareOfPeak()).isBetween(0.49, 0.51);
  }

  private static Recovery recovery(LongUnaryOperator waitMs) {
    GroupStats stats = new GroupStats();
    for (long at = 0; at < 30_000; at++) {
      long wait = waitMs.applyAsLong(at);
      stats.of(CallKind.DECISIONS, at * MS, 0).waits.record(wait * MS);
      stats.arrivals.count(at * MS);
      stats.endings.count((at + wait) * MS);
    }
    RecoveryTimer timer =
        new RecoveryTimer(stats, List.of(new PerformedEvent(10, "stall", 5, 3.0)), 30, 2);
    return timer.recoveries(timer.usualP99Ms()).getFirst();
  }
}
