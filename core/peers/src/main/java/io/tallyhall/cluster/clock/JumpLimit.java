package io.tallyhall.cluster.clock;

import io.tallyhall.storage.records.RecordStore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How far and how soon the agreed time follows a step of most clocks. A range's time never goes
 * back, so a false step that is followed once would stop its periods and holds until the true time
 * caught up. After a step far back, an idle range would charge a past period, and soon forget the
 * keys.
 *
 * @param runningMillis the largest step that is followed. One above the default says that steps are
 *     to be expected, as in tests and on laptops: they are followed at once, and far back too.
 * @param localStampMillis the latest time in any local range; 0 if none has been used
 */
public record JumpLimit(long runningMillis, LongSupplier localStampMillis) {
  /** A node that has just started cannot tell a jump from the time for which it was stopped. */
  public static final long DOWNTIME_MILLIS = TimeUnit.DAYS.toMillis(180);

  static final long LONGEST_WAIT_MILLIS = TimeUnit.MINUTES.toMillis(10);
  static final JumpLimit NONE = new JumpLimit(0, () -> 0);

  /** For a time of day that no running node can judge. */
  boolean allowsStart(long proposedMillis, long stampMillis) {
    long ahead = proposedMillis - stampMillis;
    return stampMillis == 0
        || (ahead <= Math.max(runningMillis, DOWNTIME_MILLIS)
            && (expectsSteps() || -ahead <= runningMillis));
  }

  /**
   * For a time of day that only a minority shows. If it is wrong, its stamps are still so near that
   * the true time {@link #allowsStart may start}.
   */
  boolean allowsMinorityStart(long proposedMillis, long stampMillis) {
    return stampMillis == 0 || allowsStep(proposedMillis - stampMillis);
  }

  boolean allowsStep(long stepMillis) {
    long back = expectsSteps() ? Math.max(runningMillis, DOWNTIME_MILLIS) : runningMillis;
    return -back <= stepMillis && stepMillis <= runningMillis;
  }

  /** A step must last as long as it is large, since that is how long a false one would harm. */
  long waitMillis(long stepMillis) {
    return expectsSteps() ? 0 : Math.min(Math.abs(stepMillis), LONGEST_WAIT_MILLIS);
  }

  private boolean expectsSteps() {
    return runningMillis > RecordStore.MARGIN_MS;
  }
}
