package io.tallyhall.replication.local;

/** The gaps in a stream of messages. The longest is remembered for one to two periods. */
final class Gaps {
  private static final int MESSAGES_IN_THE_MEAN = 64;

  private final long periodNanos;
  private long periodBeganNanos;
  private long longestNow;
  private long longestBefore;
  private long mean;

  /** {@code assumedNanos} stands for the gaps that came before {@code nowNanos}. */
  Gaps(long periodNanos, long assumedNanos, long nowNanos) {
    this.periodNanos = periodNanos;
    periodBeganNanos = nowNanos;
    longestBefore = assumedNanos;
    mean = assumedNanos;
  }

  void add(long gapNanos, long nowNanos) {
    if (nowNanos - periodBeganNanos >= periodNanos) {
      periodBeganNanos = nowNanos;
      longestBefore = longestNow;
      longestNow = 0;
    }
    longestNow = Math.max(longestNow, gapNanos);
    mean += (gapNanos - mean) / MESSAGES_IN_THE_MEAN;
  }

  long longestNanos() {
    return Math.max(longestNow, longestBefore);
  }

  long meanNanos() {
    return mean;
  }
}
