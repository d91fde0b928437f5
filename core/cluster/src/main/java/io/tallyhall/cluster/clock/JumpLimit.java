package io.tallyhall.cluster.clock;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How far the agreed time may jump. A range's time never goes back, so a false jump that is
 * followed once would stop its periods and holds until the true time caught up. After a jump far
 * back, a range that was not in use would charge a past period, and soon forget the keys.
 *
 * @param runningMillis the largest jump that a node follows once it has known the time
 * @param localStampMillis the latest time in any local range; 0 if none has been used
 */
public record JumpLimit(long runningMillis, LongSupplier localStampMillis) {
  /** A node that has just started cannot tell a jump from the time for which it was stopped. */
  public static final long DOWNTIME_MILLIS = TimeUnit.DAYS.toMillis(180);

  static final long NEVER_KNOWN = Long.MIN_VALUE;
  static final JumpLimit NONE = new JumpLimit(0, () -> 0);

  /** {@code expectedMillis} is the time by the monotonic clock, or {@link #NEVER_KNOWN}. */
  boolean allows(long proposedMillis, long expectedMillis, long stampMillis) {
    if (stampMillis == 0) {
      return true;
    }
    long atStart = Math.max(runningMillis, DOWNTIME_MILLIS);
    if (expectedMillis == NEVER_KNOWN) {
      return proposedMillis - stampMillis <= atStart;
    }
    // The way back from any false time that was accepted at the start stays open.
    return proposedMillis - Math.max(stampMillis, expectedMillis) <= runningMillis
        && Math.min(stampMillis, expectedMillis) - proposedMillis <= atStart;
  }
}
