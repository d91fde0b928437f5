package io.tallyhall.bench.stats;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Counts by tenth of a second from time zero. */
public final class Series {
  public static final int STEPS_PER_SECOND = 10;

  /** Rates are means over this many steps. */
  public static final int WINDOW = 3 * STEPS_PER_SECOND;

  private static final long STEP_NANOS = 1_000_000_000 / STEPS_PER_SECOND;

  /** The rate in the window that begins at a step. */
  public record Rate(int step, long perS) {}

  public final LongArrayList counts = new LongArrayList();

  public void count(long nanos) {
    add((int) (nanos / STEP_NANOS), 1);
  }

  public void add(Series other) {
    for (int step = 0; step < other.counts.size(); step++) {
      add(step, other.counts.getLong(step));
    }
  }

  public long inSecond(int second) {
    return sum(second * STEPS_PER_SECOND, STEPS_PER_SECOND);
  }

  public long sum(int fromStep, int steps) {
    return IntStream.range(fromStep, Math.min(counts.size(), fromStep + steps))
        .mapToLong(counts::getLong)
        .sum();
  }

  public Rate rateFrom(int step) {
    return new Rate(step, sum(step, WINDOW) * STEPS_PER_SECOND / WINDOW);
  }

  public Rate peak() {
    return IntStream.rangeClosed(0, Math.max(0, counts.size() - WINDOW))
        .mapToObj(this::rateFrom)
        .max(Comparator.comparingLong(Rate::perS))
        .orElseThrow();
  }

  private void add(int step, long count) {
    while (counts.size() <= step) {
      counts.add(0);
    }
    counts.set(step, counts.getLong(step) + count);
  }
}
