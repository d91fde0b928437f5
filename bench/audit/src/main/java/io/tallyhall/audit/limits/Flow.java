package io.tallyhall.audit.limits;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** A growing sum of amounts, each added at some unknown tick between two known ones. */
public final class Flow {
  public final Long2LongOpenHashMap byEarliestTick = new Long2LongOpenHashMap();
  public final Long2LongOpenHashMap byLatestTick = new Long2LongOpenHashMap();

  void add(long amount, long earliestTick, long latestTick) {
    byEarliestTick.addTo(earliestTick, amount);
    byLatestTick.addTo(latestTick, amount);
  }

  void add(Flow other) {
    other.byEarliestTick.forEach((tick, amount) -> byEarliestTick.addTo(tick, amount));
    other.byLatestTick.forEach((tick, amount) -> byLatestTick.addTo(tick, amount));
  }

  Envelope envelope() {
    return new Envelope(Steps.of(byEarliestTick), Steps.of(byLatestTick));
  }

  /** The bounds on the sum during each tick. */
  record Envelope(Steps upper, Steps lower) {
    long atMost(long tick) {
      return upper.through(tick);
    }

    long atLeast(long tick) {
      return lower.through(tick - 1);
    }
  }

  /** Running totals at sorted ticks. */
  record Steps(long[] ticks, long[] totals) {
    static Steps of(Long2LongOpenHashMap amounts) {
      long[] ticks = amounts.keySet().toLongArray();
      Arrays.sort(ticks);
      long[] totals = Arrays.stream(ticks).map(amounts::get).toArray();
      for (int i = 1; i < totals.length; i++) {
        totals[i] = Math.addExact(totals[i - 1], totals[i]);
      }
      return new Steps(ticks, totals);
    }

    long through(long tick) {
      int count = countThrough(tick);
      return count == 0 ? 0 : totals[count - 1];
    }

    /** The first tick with at least that total, which must be reached. */
    long reaching(long total) {
      int low = 0;
      int high = ticks.length - 1;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (totals[middle] < total) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return ticks[low];
    }

    private int countThrough(long tick) {
      int index = Arrays.binarySearch(ticks, tick);
      return index >= 0 ? index + 1 : -index - 1;
    }
  }
}
