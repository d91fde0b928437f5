package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * How long one node's overdue attempts have lately taken to be decided. Its own links may be slow,
 * or those of the ranges that it asks, and a ping shows neither.
 */
final class LateAnswers {
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(Router.LATE_ANSWER_MS);

  private boolean any;
  private long firstAtNanos;
  private long lastAtNanos;
  private long longestMs;

  /** A pause makes many late at once, so only an attempt begun after a late answer counts. */
  void note(long beganNanos, long nowNanos) {
    if (!isRemembered(nowNanos)) {
      any = true;
      firstAtNanos = nowNanos;
      longestMs = 0;
    }
    lastAtNanos = nowNanos;
    if (beganNanos - firstAtNanos >= 0) {
      longestMs = Math.max(longestMs, NANOSECONDS.toMillis(nowNanos - beganNanos));
    }
  }

  long longestMs(long nowNanos) {
    return isRemembered(nowNanos) ? longestMs : 0;
  }

  private boolean isRemembered(long nowNanos) {
    return any && nowNanos - lastAtNanos < MEMORY_NANOS;
  }
}
