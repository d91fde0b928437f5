package io.tallyhall.cli.accesslog;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Tells within one scan which lines may be copies of others, and so may have been billed. */
final class LineAges {
  /** Workers write their lines out of order, but not by so many. */
  private static final int MOST_RECENT = 100_000;

  private final SequencedMap<Long, Long> recentTimes = new LinkedHashMap<>();
  private long earlierThroughMs;

  LineAges(long readThroughMs) {
    earlierThroughMs = readThroughMs;
  }

  boolean mayHaveBeenRead(LogLine line, long timeMs) {
    boolean isCopy =
        recentTimes.put(Long.parseUnsignedLong(line.hash(), 0, 16, 16), timeMs) != null;
    if (recentTimes.size() > MOST_RECENT) {
      long leftMs = recentTimes.pollFirstEntry().getValue();
      earlierThroughMs = Math.max(earlierThroughMs, Math.min(leftMs, System.currentTimeMillis()));
    }
    return isCopy || timeMs <= earlierThroughMs;
  }
}
