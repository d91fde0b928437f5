package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.fairness.LongMap;
import java.util.ArrayDeque;

/**
 * When the keys that have lately ended undecided were first tried. A program that repeats a call
 * has it dated anew, and new calls would then overtake it in every queue, however long it waits.
 */
final class FirstTries {
  /** Twice the longest pause of a usual backoff. */
  private static final long KEPT_NANOS = 2_000_000_000;

  private record Try(long keyHash, long sinceMs, long untilNanos) {}

  private final LongMap<Try> byKey = new LongMap<>();
  private final ArrayDeque<Try> byAge = new ArrayDeque<>();
  private final int most;

  FirstTries(int most) {
    this.most = most;
  }

  boolean isEmpty() {
    return byAge.isEmpty();
  }

  void endedUndecided(Position key, long sinceMs, long nowNanos) {
    if (byAge.size() < most) {
      Try ended = new Try(Attempt.hashOf(key), sinceMs, nowNanos + KEPT_NANOS);
      byKey.put(ended.keyHash(), ended);
      byAge.add(ended);
    }
  }

  /** For a call that is dated {@code firstSentAtMs}. */
  long sinceMs(Position key, long firstSentAtMs, long nowNanos) {
    while (!byAge.isEmpty() && nowNanos - byAge.element().untilNanos() >= 0) {
      Try oldest = byAge.remove();
      byKey.remove(oldest.keyHash(), oldest);
    }
    Try earlier = byKey.get(Attempt.hashOf(key));
    return earlier == null ? firstSentAtMs : Math.min(earlier.sinceMs(), firstSentAtMs);
  }
}
