package io.tallyhall.ledger.limits;

import java.util.concurrent.TimeUnit;

/**
 * Tells a workspace from an earlier one of its name in the ids of alerts. A purge leaves nothing to
 * count by, but it takes over a day, and a log has the day of the first limit even if it lacks the
 * instant.
 */
public final class LifeDate {
  /** These days begin at an odd time, since many jobs sign customers up at midnight. */
  private static final long DAY_BEGINS_AT_MS = 13_061_500;

  private LifeDate() {}

  public static long of(LimitSet limitSet) {
    return dayOf(limitSet.remembered().getFirst().createdAtMs());
  }

  public static long dayOf(long timeMs) {
    return Math.floorDiv(timeMs - DAY_BEGINS_AT_MS, TimeUnit.DAYS.toMillis(1));
  }

  /** If not, the workspace is from before cluster format 9, and keeps the ids of that time. */
  public static boolean isInIds(LimitSet limitSet) {
    return limitSet.remembered().getFirst().alertPast().datesItsLife();
  }

  /** Whether an earlier life may have had that period too. */
  public static boolean isInIdsOf(LimitSet limitSet, long periodStartMs) {
    return isInIds(limitSet) && dayOf(periodStartMs) <= of(limitSet);
  }
}
