package io.tallyhall.bench.stats;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Counts by tenth of a second from time zero. */
public final class Series {
  public static final long STEP_NANOS = 100_000_000;

  public final LongArrayList counts = new LongArrayList();

  public void count(long nanos) {
    add((int) (nanos / STEP_NANOS), 1);
  }

  public void add(Series other) {
    for (int step = 0; step < other.counts.size(); step++) {
      add(step, other.counts.getLong(step));
    }
  }

  private void add(int step, long count) {
    while (counts.size() <= step) {
      counts.add(0);
    }
    counts.set(step, counts.getLong(step) + count);
  }
}
