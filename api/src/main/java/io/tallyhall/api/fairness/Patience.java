package io.tallyhall.api.fairness;

/**
 * The one rule for spending a caller's timeout: a queue keeps back what the rest of the way usually
 * takes, but between a quarter and a half of the time left, and may use all else. So even the
 * attempt that has waited longest is answered in time, and queues can serve the oldest first.
 */
public enum Patience {
  /** The way is a commit, and a busy node's pace in both directions. */
  IN_CLIENT(50_000_000),
  /** The way is a commit, and the pace of answers. */
  IN_NODE(30_000_000);

  private final long usualWayNanos;

  Patience(long usualWayNanos) {
    this.usualWayNanos = usualWayNanos;
  }

  /** When an attempt that begins to wait now must have left the queue. */
  public long expiryNanos(long nowNanos, long deadlineNanos) {
    return deadlineNanos - keptBackNanos(deadlineNanos - nowNanos);
  }

  /** Of the time that an attempt has left, what it must still have when it leaves the queue. */
  public long keptBackNanos(long leftNanos) {
    return Math.min(leftNanos / 2, Math.max(leftNanos / 4, usualWayNanos));
  }
}
