package io.tallyhall.cluster.directory;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * For how long each way of reports has been open. A gap counts for little, so the first report
 * after a stall does not make all the others overdue.
 */
final class Listening {
  private static final long LONGEST_GAP_MILLIS = 1_000;

  private record Way(long openMillis, long heardMillis) {}

  private final Map<Long, Way> ways = new HashMap<>();

  void heard(long way, long nowMillis) {
    Way was = ways.getOrDefault(way, new Way(0, nowMillis));
    long gap = Math.min(nowMillis - was.heardMillis(), LONGEST_GAP_MILLIS);
    ways.put(way, new Way(was.openMillis() + gap, nowMillis));
  }

  long openMillis(long way) {
    Way known = ways.get(way);
    return known == null ? 0 : known.openMillis();
  }

  void forget(LongPredicate way) {
    ways.keySet().removeIf(way::test);
  }
}
