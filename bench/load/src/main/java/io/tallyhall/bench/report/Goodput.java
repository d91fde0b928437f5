package io.tallyhall.bench.report;

import io.tallyhall.bench.stats.GroupStats;
import io.tallyhall.bench.stats.Series;
import java.util.Arrays;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * First-time decisions heard in time, against what was offered. Rates are means over 3 s.
 *
 * @param offeredAtPeakPerS if this is hardly above the peak, the cluster could have done more
 * @param sentPerS what the generator managed to send of {@code mostOfferedPerS}
 * @param atMostOfferedPerS the mean of the stretches in which about the most was offered
 * @param leastAtMostOfferedPerS the worst of those stretches
 */
public record Goodput(
    long peakPerS,
    long offeredAtPeakPerS,
    long mostOfferedPerS,
    long sentPerS,
    long atMostOfferedPerS,
    long leastAtMostOfferedPerS,
    double shareOfPeak) {
  private static final double ABOUT = 0.97;
  private static final double OVERLOAD = 1.1;

  static Goodput of(GroupStats stats) {
    Series.Rate peak = stats.decisions.peak();
    long most = stats.arrivals.peak().perS();
    int[] steps =
        IntStream.rangeClosed(0, stats.arrivals.counts.size())
            .filter(step -> stats.arrivals.rateFrom(step).perS() >= ABOUT * most)
            .toArray();
    LongSummaryStatistics decided = rates(stats.decisions, steps);
    return new Goodput(
        peak.perS(),
        stats.arrivals.rateFrom(peak.step()).perS(),
        most,
        Math.round(rates(stats.firstSends, steps).getAverage()),
        Math.round(decided.getAverage()),
        decided.getMin(),
        peak.perS() == 0 ? 0 : GroupReport.rounded(decided.getAverage() / peak.perS()));
  }

  boolean showsOverload() {
    return mostOfferedPerS > OVERLOAD * atMostOfferedPerS;
  }

  String describe() {
    return String.format(
        Locale.ROOT,
        "goodput peaked at %,d/s; offered %,d/s (%,d/s sent), it was %,d/s, or %.0f%% of the peak",
        peakPerS,
        mostOfferedPerS,
        sentPerS,
        atMostOfferedPerS,
        100 * shareOfPeak);
  }

  private static LongSummaryStatistics rates(Series series, int[] steps) {
    return Arrays.stream(steps).mapToLong(step -> series.rateFrom(step).perS()).summaryStatistics();
  }
}
