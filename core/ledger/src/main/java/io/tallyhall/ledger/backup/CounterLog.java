package io.tallyhall.ledger.backup;

import io.tallyhall.api.Rules;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When the logged work and refunds of one subject's or member's counter came. */
final class CounterLog {
  private final NavigableMap<Long, Long> billed = new TreeMap<>();
  private final NavigableMap<Long, Long> logged = new TreeMap<>();
  private final NavigableMap<Long, Long> room = new TreeMap<>();

  /** For a line that the backup lacks. */
  void work(long timeMs, long amount) {
    billed.merge(timeMs, amount, CounterLog::sum);
  }

  /** Where keys were lost: for all the lines, billed before or not. */
  void loggedWork(long timeMs, long amount) {
    logged.merge(timeMs, amount, CounterLog::sum);
  }

  void refund(long timeMs, long roomGivenBack) {
    room.merge(timeMs, roomGivenBack, CounterLog::sum);
  }

  long workSince(long timeMs) {
    return Math.max(since(timeMs, billed), since(timeMs, logged));
  }

  long roomSince(long timeMs) {
    return since(timeMs, room);
  }

  private static long since(long timeMs, NavigableMap<Long, Long> amounts) {
    return amounts.tailMap(timeMs).values().stream().reduce(0L, CounterLog::sum);
  }

  private static long sum(long one, long other) {
    return Math.min(Rules.MAX_AMOUNT, one + other);
  }
}
