package io.tallyhall.yardstick;

import io.tallyhall.bench.report.Report;
import java.util.Locale;

/**
 * One run of one system, whose answers were verified.
 *
 * @param offeredPerS 0 for a closed loop
 * @param connections of Tallyhall, its clients
 */
record Trial(
    String system,
    TrafficKind load,
    int connections,
    long offeredPerS,
    long decisionsPerS,
    double p50Ms,
    double p99Ms,
    double cpuUsPerDecision) {
  static final double HELD_P99_MS = 10;

  /** The most calls that a connection sends at once. */
  static final int LARGEST_BATCH = 2_048;

  boolean held() {
    return offeredPerS > 0 && p99Ms <= HELD_P99_MS;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%-18s %-5s %11s %14s %,10d/s  p50 %6s  p99 %7s ms %7.1f us",
        system,
        load,
        offeredPerS == 0 ? "closed loop" : Report.count(offeredPerS) + "/s",
        connections + " connections",
        decisionsPerS,
        Report.millis(p50Ms),
        Report.millis(p99Ms),
        cpuUsPerDecision);
  }
}
