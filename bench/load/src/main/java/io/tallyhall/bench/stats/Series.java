package io.tallyhall.bench.stats;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/** Counts by tenth of a second from time zero. */
public final class Series {
  private static final int STEPS_PER_SECOND = 10;
  private static final long STEP_NANOS = 1_000_000_000 / STEPS_PER_SECOND;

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
    int end = Math.min(counts.size(), (second + 1) * STEPS_PER_SECOND);
    return IntStream.range(second * STEPS_PER_SECOND, end).mapToLong(counts::getLong).sum();
  }

  private void add(int step, long count) {
    while (counts.size() <= step) {
      counts.add(0);
    }
    counts.set(step, counts.getLong(step) + count);
  }
}
