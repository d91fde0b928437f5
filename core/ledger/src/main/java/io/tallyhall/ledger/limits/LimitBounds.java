package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Refuses a PUT for which a limit set has no room. From cluster format 7. */
public final class LimitBounds {
  /**
   * A holder logs the whole set in one entry. This is half the longest, which leaves room for the
   * live limits to be resized and deleted.
   */
  private static final int MOST_BYTES = 4 << 20;

  /**
   * Of the limits for each subject or member whose counters can still be read. A late report is
   * never refused, so even a full row must have room for two counters of each.
   */
  public static final int MOST_WITH_COUNTERS = 512;

  /** One takes the limit's own counters back, and one takes over its predecessor's. */
  private static final int LINKS_OF_A_PUT = 2;

  private final LimitSet limitSet;
  private final boolean isFull;
  private final boolean boundsCounters;

  public LimitBounds(LimitSet limitSet, boolean usesFormat8) {
    boundsCounters = usesFormat8;
    this.limitSet = limitSet;
    isFull = bytesOf(limitSet) > MOST_BYTES;
  }

  public static int bytesOf(LimitSet limitSet) {
    ByteWriter out = new ByteWriter();
    limitSet.write(out);
    return out.size();
  }

  /** Cluster format 6 refuses no cut. It makes room by forgetting the oldest. */
  public static Limit withRoomInFormat6(
      LimitSet limitSet, Limit limit, Period current, long nowMs) {
    return peaksOf(limitSet.resizedIn(limit, current, ChangeRule.FORMAT_6, nowMs))
            > Peak.FORMAT_6_MOST
        ? limit.with(requireNonNull(limit.sizes()).withoutOldestPeak())
        : limit;
  }

  /** Why the set cannot take that PUT in that period, or null. */
  public @Nullable String refusal(PlanLimit put, Period current, long nowMs) {
    Limit same = limitSet.find(put.name(), put.spec());
    Limit next = limitSet.afterPut(put, ChangeRule.FORMAT_7, nowMs);
    if (peaksOf(limitSet.resizedIn(next, current, ChangeRule.FORMAT_7, nowMs)) > Peak.MOST) {
      return "a limit for each subject or member may be cut "
          + Peak.MOST
          + " times in a row within two periods";
    } else if (same != null && same.live()) {
      return null;
    } else if (isFull) {
      return "a workspace's limits may take " + (MOST_BYTES >> 20) + " MiB, deleted ones included";
    } else if (boundsCounters && !put.spec().isPooled() && hasNoRoomForCounters(same, nowMs)) {
      return "a workspace may have "
          + MOST_WITH_COUNTERS
          + " limits for each subject or member, with those deleted in their last two periods";
    }
    boolean hasRoomForLinks =
        limitSet.namesakes(put.name()).stream()
            .filter(limit -> !limit.equals(same) && limit.spec().sharesItsSizeWith(put.spec()))
            .allMatch(
                limit ->
                    limitSet.linksInUse(limit, nowMs).size() + LINKS_OF_A_PUT
                        <= LimitSet.MOST_SUCCESSORS);
    return hasRoomForLinks ? null : put.name() + " has been replaced in too many recent periods";
  }

  private boolean hasNoRoomForCounters(@Nullable Limit returning, long nowMs) {
    return limitSet.remembered().stream()
            .filter(limit -> !limit.spec().isPooled() && !limit.equals(returning))
            .filter(limit -> mayHaveCounters(limit, nowMs))
            .count()
        >= MOST_WITH_COUNTERS;
  }

  private static boolean mayHaveCounters(Limit limit, long nowMs) {
    return limit.live()
        || limit.spec().period() == PeriodKind.LIFETIME
        || nowMs - limit.liveUntilMs() <= 2 * limit.spec().longestPeriodMs();
  }

  private static int peaksOf(Limit limit) {
    Sizes sizes = limit.sizes();
    return sizes == null ? 0 : sizes.peaks().size();
  }
}
