package io.tallyhall.bench.stats;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One group's figures, kept by one thread and then added to the others'. */
public final class GroupStats {
  /** By kind, then second of intended start. */
  public final Map<CallKind, List<CallStats>> bySecond = new EnumMap<>(CallKind.class);

  /** Calls from the second in which the warm-up ends, but from before its end. */
  public final Map<CallKind, CallStats> lastOfWarmup = new EnumMap<>(CallKind.class);

  /** These are by when they happened, not by intended start. */
  public Series decisions = new Series();

  public Series refusals = new Series();
  public Series retries = new Series();

  /** Of first-time requests: their intended starts, first sends, and decisions or deadlines. */
  public Series arrivals = new Series();

  public Series firstSends = new Series();
  public Series endings = new Series();

  /** First-time decisions heard between the end of the warm-up and the end of arrivals. */
  public long timedDecisions;

  /** When the last request that was ever refused got its decision. */
  public long lastRefusedDecidedAt;

  /** Calls of any kind that the client library saw turned away, and the resends that it made. */
  public long libraryTurnedAway;

  public long libraryResends;

  /** Final answers that decide nothing, such as {@code unauthorized}, by status. */
  public final Map<String, Long> unexpected = new TreeMap<>();

  /** Where a call that was meant to start then is counted. */
  public CallStats of(CallKind kind, long startNanos, long warmupNanos) {
    long second = startNanos / 1_000_000_000;
    return startNanos < warmupNanos && second == warmupNanos / 1_000_000_000
        ? lastOfWarmup.computeIfAbsent(kind, _ -> new CallStats())
        : slot(kind, (int) second);
  }

  /** All calls meant to start in that second. */
  public CallStats inSecond(CallKind kind, int second, double warmupS) {
    CallStats sum = new CallStats();
    sum.add(slot(kind, second));
    if (second == (int) warmupS && lastOfWarmup.containsKey(kind)) {
      sum.add(lastOfWarmup.get(kind));
    }
    return sum;
  }

  /** The calls from the end of the warm-up on, by second. */
  public List<CallStats> afterWarmup(CallKind kind, double warmupS) {
    return bySecond.getOrDefault(kind, List.of()).stream().skip((int) warmupS).toList();
  }

  public CallStats total(CallKind kind) {
    CallStats sum = new CallStats();
    bySecond.getOrDefault(kind, List.of()).forEach(sum::add);
    sum.add(lastOfWarmup.getOrDefault(kind, new CallStats()));
    return sum;
  }

  public void add(GroupStats other) {
    other.bySecond.forEach(
        (kind, seconds) -> {
          for (int second = 0; second < seconds.size(); second++) {
            slot(kind, second).add(seconds.get(second));
          }
        });
    other.lastOfWarmup.forEach(
        (kind, calls) -> lastOfWarmup.computeIfAbsent(kind, _ -> new CallStats()).add(calls));
    decisions.add(other.decisions);
    refusals.add(other.refusals);
    retries.add(other.retries);
    arrivals.add(other.arrivals);
    firstSends.add(other.firstSends);
    endings.add(other.endings);
    timedDecisions += other.timedDecisions;
    libraryTurnedAway += other.libraryTurnedAway;
    libraryResends += other.libraryResends;
    lastRefusedDecidedAt = Math.max(lastRefusedDecidedAt, other.lastRefusedDecidedAt);
    other.unexpected.forEach((status, count) -> unexpected.merge(status, count, Long::sum));
  }

  private CallStats slot(CallKind kind, int second) {
    List<CallStats> seconds = bySecond.computeIfAbsent(kind, _ -> new ArrayList<>());
    while (seconds.size() <= second) {
      seconds.add(new CallStats());
    }
    return seconds.get(second);
  }
}
