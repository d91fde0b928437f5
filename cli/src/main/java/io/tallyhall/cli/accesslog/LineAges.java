package io.tallyhall.cli.accesslog;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells within one scan which lines may be copies of others, and so may have been billed. */
final class LineAges {
  /** Workers write their lines out of order, but not by so many. */
  private static final int MOST_RECENT = 100_000;

  private final SequencedMap<Long, Long> recentTimes = new LinkedHashMap<>();
  private long earlierThroughMs;

  /**
   * @param callsOfThatInstant all that have been read, if they are known
   */
  LineAges(long readThroughMs, @Nullable Set<Long> callsOfThatInstant) {
    earlierThroughMs = callsOfThatInstant == null ? readThroughMs : readThroughMs - 1;
    if (callsOfThatInstant != null) {
      callsOfThatInstant.forEach(call -> recentTimes.put(call, readThroughMs));
    }
  }

  boolean mayHaveBeenRead(long call, long timeMs) {
    boolean isCopy = recentTimes.put(call, timeMs) != null;
    if (recentTimes.size() > MOST_RECENT) {
      long leftMs = recentTimes.pollFirstEntry().getValue();
      earlierThroughMs = Math.max(earlierThroughMs, Math.min(leftMs, System.currentTimeMillis()));
    }
    return isCopy || timeMs <= earlierThroughMs;
  }
}
