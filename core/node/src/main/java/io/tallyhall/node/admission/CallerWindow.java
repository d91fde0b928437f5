package io.tallyhall.node.admission;

/**
 * One connection's window. While the node is crowded, the windows together hold only what it can
 * answer in the time that clients keep back. The backlog then waits in the clients, oldest call
 * first, and costs the node nothing. Afterwards a window doubles every second.
 */
final class CallerWindow {
  static final int LEAST = 4;

  private static final double SMOOTHING = 1.0 / 16;
  private static final double DOUBLING_NANOS = 1e9;
  private static final double PATIENCE_HALF_LIFE_NANOS = 2.8e9;

  private final Room room;
  private double usualTimeoutMs = Double.NaN;

  /** Remembered, since attempts that have waited in the client show only what is left of it. */
  private double wholeTimeoutMs;

  private long sizedAtNanos;
  private double crowdedAtNanos = Double.NEGATIVE_INFINITY;

  CallerWindow(Room room) {
    this.room = room;
  }

  void requestRead(long timeoutMs) {
    long countedMs = Math.min(timeoutMs, Room.MOST_PATIENCE_MS);
    usualTimeoutMs =
        Double.isNaN(usualTimeoutMs)
            ? countedMs
            : usualTimeoutMs + (countedMs - usualTimeoutMs) * SMOOTHING;
  }

  /**
   * @param unanswered the attempts of all connections that are in the node
   * @param overrunAtNanos when the node last refused more than it served
   * @param part this connection's part of a crowded node
   */
  int size(long nowNanos, int unanswered, double overrunAtNanos, double part) {
    double faded =
        wholeTimeoutMs * Math.pow(0.5, (nowNanos - sizedAtNanos) / PATIENCE_HALF_LIFE_NANOS);
    wholeTimeoutMs = usualTimeoutMs > faded ? usualTimeoutMs : faded;
    sizedAtNanos = nowNanos;
    int whole = room.within((long) wholeTimeoutMs);
    crowdedAtNanos = unanswered >= whole / 2 ? nowNanos : Math.max(crowdedAtNanos, overrunAtNanos);
    double crowded = room.afterWaiting((long) wholeTimeoutMs) * part;
    double grown = crowded * Math.pow(2, (nowNanos - crowdedAtNanos) / DOUBLING_NANOS);
    return Math.max(least(), (int) Math.min(grown, whole / 2.0));
  }

  void crowded(long nowNanos) {
    crowdedAtNanos = nowNanos;
  }

  int least() {
    return Math.min(LEAST, room.most());
  }
}
