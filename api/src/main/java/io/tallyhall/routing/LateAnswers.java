package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * How long one node's overdue attempts have lately taken to be decided. Its own links may be slow,
 * or those of the ranges that it asks, and a ping shows neither.
 */
final class LateAnswers {
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(Router.LATE_ANSWER_MS);

  /** More than it takes to notice that a node has fallen silent. */
  private static final long LEAST_HEARD_NANOS = MILLISECONDS.toNanos(1_000);

  private boolean any;
  private long firstAtNanos;
  private long lastAtNanos;
  private long longestMs;

  /**
   * A pause makes many late at once, so an attempt counts in full only if it began after a late
   * answer. Any other counts for the time in which the node was heard from.
   */
  void note(Attempt attempt, long nowNanos) {
    if (!isRemembered(nowNanos)) {
      any = true;
      firstAtNanos = nowNanos;
      longestMs = 0;
    }
    lastAtNanos = nowNanos;
    long heardNanos = attempt.sweepsSinceSent * Router.SWEEP_NANOS;
    if (attempt.beganNanos - firstAtNanos >= 0) {
      longestMs = Math.max(longestMs, NANOSECONDS.toMillis(nowNanos - attempt.beganNanos));
    } else if (heardNanos > LEAST_HEARD_NANOS) {
      longestMs = Math.max(longestMs, NANOSECONDS.toMillis(heardNanos));
    }
  }

  long longestMs(long nowNanos) {
    return isRemembered(nowNanos) ? longestMs : 0;
  }

  private boolean isRemembered(long nowNanos) {
    return any && nowNanos - lastAtNanos < MEMORY_NANOS;
  }
}
