package io.tallyhall.yardstick;

import io.tallyhall.bench.report.Report;
import java.util.Locale;

/**
 * One run of one system, whose answers were verified.
 *
 * @param offeredPerS 0 for a closed loop
 * @param connections 0 where the workload file decides
 * @param generatorLagP99Ms 0 for a peer
 */
record Trial(
    String system,
    TrafficKind load,
    int connections,
    long offeredPerS,
    long decisionsPerS,
    double p50Ms,
    double p99Ms,
    double cpuUsPerDecision,
    double generatorLagP99Ms) {
  static final double HELD_P99_MS = 10;

  private static final double KEPT_UP_SHARE = 0.97;

  boolean held() {
    return offeredPerS > 0 && p99Ms <= HELD_P99_MS;
  }

  boolean keptUp() {
    return decisionsPerS >= KEPT_UP_SHARE * offeredPerS;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%-9s %-5s %11s %14s %,10d/s  p99 %9s ms %7.1f us",
        system,
        load,
        offeredPerS == 0 ? "closed loop" : Report.count(offeredPerS) + "/s",
        connections == 0
            ? "lag " + Report.millis(generatorLagP99Ms) + " ms"
            : connections + " connections",
        decisionsPerS,
        Report.millis(p99Ms),
        cpuUsPerDecision);
  }
}
