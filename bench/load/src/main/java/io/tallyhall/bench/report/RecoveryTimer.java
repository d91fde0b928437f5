package io.tallyhall.bench.report;

import static io.tallyhall.bench.stats.Series.STEPS_PER_SECOND;
import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.report.PartResult.PerformedEvent;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import io.tallyhall.bench.stats.Waits;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Works out one group's {@link Recovery} from each fault, from its first-time requests. */
final class RecoveryTimer {
  /** A second is slow if its p99 is above this multiple of the usual one. */
  private static final double SLOW = 2;

  private static final int CALM_SECONDS = 3;
  private static final long SMALLEST_BACKLOG = 20;
  private static final double WAVE_OF_LARGEST = 0.1;

  private final GroupStats stats;
  private final List<PerformedEvent> faults;
  private final List<Waits> seconds;
  private final int firstTimedSecond;
  private final long[] backlog;

  RecoveryTimer(GroupStats stats, List<PerformedEvent> events, double durationS, double warmupS) {
    this.stats = stats;
    faults = events.stream().filter(it -> it.faultS() != null && it.atS() < durationS).toList();
    seconds =
        IntStream.range(0, (int) Math.ceil(durationS))
            .mapToObj(second -> stats.inSecond(CallKind.DECISIONS, second, warmupS).waits)
            .toList();
    firstTimedSecond = (int) Math.ceil(warmupS);
    backlog = new long[seconds.size() * STEPS_PER_SECOND];
    Arrays.setAll(backlog, step -> stats.arrivals.sum(step, 1) - stats.endings.sum(step, 1));
    Arrays.parallelPrefix(backlog, Long::sum);
  }

  /** The median p99 of the seconds between the warm-up and the first fault, or 0 without any. */
  double usualP99Ms() {
    int end = faults.isEmpty() ? 0 : (int) faults.getFirst().atS();
    double[] sorted =
        IntStream.range(firstTimedSecond, end)
            .mapToDouble(this::p99)
            .filter(it -> it > 0)
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** Empty if there is no usual p99 to return to. */
  List<Recovery> recoveries(double usualP99Ms) {
    return usualP99Ms == 0 || usualP99Ms == Waits.UNDECIDED_MS
        ? List.of()
        : faults.stream().map(fault -> from(fault, usualP99Ms)).toList();
  }

  private Recovery from(PerformedEvent fault, double usualMs) {
    double lastedS = requireNonNull(fault.faultS());
    double endS = fault.atS() + lastedS;
    int first = (int) fault.atS();
    int next =
        faults.stream()
            .mapToInt(it -> (int) it.atS())
            .filter(it -> it > endS)
            .min()
            .orElse(seconds.size());
    int worst =
        IntStream.range(first, next)
            .boxed()
            .max(Comparator.comparingDouble(this::p99))
            .orElseThrow();
    IntPredicate slow = second -> p99(second) > SLOW * usualMs;
    int calm =
        IntStream.range(worst, next)
            .filter(
                from -> IntStream.range(from, Math.min(next, from + CALM_SECONDS)).noneMatch(slow))
            .findFirst()
            .orElse(next);
    // The requests of a slow second may still be waiting when later ones are quick again.
    double normalAtS =
        IntStream.range(first, calm)
            .filter(slow)
            .mapToDouble(this::decidedByS)
            .reduce(fault.atS(), Math::max);

    int lastStep = next * STEPS_PER_SECOND;
    int peak =
        IntStream.range(first * STEPS_PER_SECOND, lastStep)
            .boxed()
            .max(Comparator.comparingLong(step -> backlog[step]))
            .orElseThrow();
    double normalBacklog =
        Math.max(SMALLEST_BACKLOG, stats.arrivals.peak().perS() * SLOW * usualMs / 1e3);
    int drained =
        IntStream.range(peak, lastStep)
            .filter(step -> backlog[step] <= normalBacklog)
            .findFirst()
            .orElse(lastStep);
    double drainedAtS = drained == peak ? 0 : (drained + 1.0) / STEPS_PER_SECOND;
    long wave = Arrays.stream(backlog, drained, lastStep).max().orElse(0);

    return new Recovery(
        fault.what(),
        GroupReport.rounded(fault.atS()),
        GroupReport.rounded(lastedS),
        usualMs,
        p99(worst),
        IntStream.range(first, next)
            .mapToDouble(second -> seconds.get(second).percentileMs(100))
            .reduce(0, Math::max),
        seconds.subList(first, next).stream().mapToLong(Waits::undecided).sum(),
        calm == next ? null : since(fault.atS(), normalAtS),
        calm == next ? null : since(endS, normalAtS),
        (int) IntStream.range(calm, next).filter(slow).count(),
        backlog[peak],
        drained == lastStep ? null : since(endS, drainedAtS),
        wave > Math.max(normalBacklog, WAVE_OF_LARGEST * backlog[peak]) ? wave : 0);
  }

  private double p99(int second) {
    return seconds.get(second).percentileMs(99);
  }

  /** The slowest requests of a second are taken to be its first. */
  private double decidedByS(int second) {
    return second + (p99(second) == Waits.UNDECIDED_MS ? 1 : Math.max(1, p99(second) / 1e3));
  }

  private static Double since(double fromS, double toS) {
    return GroupReport.rounded(Math.max(0, toS - fromS));
  }
}
