package io.tallyhall.cluster.load;

import io.tallyhall.api.Bounds;
import org.jspecify.annotations.Nullable;

/**
 * One replica's traffic: measured while it leads, and otherwise as its leader last said. A split
 * divides it by width, which is exact for a workspace's slices, and elsewhere a guess.
 */
final class RangeGauge {
  /** A rate is smoothed over about this many requests, within the two bounds of time. */
  private static final double SMOOTHED_REQUESTS = 500;

  private static final double LEAST_SMOOTHING_MILLIS = 900;
  private static final double MOST_SMOOTHING_MILLIS = 2_500;

  /** A rate that grows this many times in one count, and is hot then, is not smoothed. */
  private static final double LEAP = 8;

  /** A shorter count says too little to replace a guess. */
  private static final long LEAST_COUNT_MILLIS = 100;

  boolean leading;
  @Nullable Bounds bounds;

  /** When the traffic was last measured or told, or the role changed. */
  long sinceMillis;

  private double rate;
  private int callers;
  private double claims;

  /** The bounds that {@link #rate} is for. */
  private @Nullable Bounds ratedBounds;

  private boolean guessed = true;

  Traffic traffic() {
    double share = bounds == null || ratedBounds == null ? 1 : bounds.width() / ratedBounds.width();
    return new Traffic(share * rate, callers, share * claims);
  }

  /** Whether its traffic is known well enough to move it by. */
  boolean isKnown() {
    return !guessed
        && (rate == 0
            || ratedBounds == null
            || ratedBounds.withinOneWorkspace()
            || ratedBounds.equals(bounds));
  }

  /** Whether those bounds were this range's when it was last measured. */
  boolean isParentOf(Bounds child) {
    return ratedBounds != null && ratedBounds.covers(child);
  }

  void inherit(RangeGauge parent) {
    rate = parent.rate;
    callers = parent.callers;
    claims = parent.claims;
    ratedBounds = parent.ratedBounds;
    guessed = parent.guessed;
  }

  void tell(Traffic told, long nowMillis) {
    rate = told.rate();
    callers = told.callers();
    claims = told.claims();
    ratedBounds = bounds;
    guessed = false;
    sinceMillis = nowMillis;
  }

  boolean isDueToCount(long nowMillis) {
    return nowMillis - sinceMillis >= LEAST_COUNT_MILLIS;
  }

  /** {@code seenCallers} is 0 until the range has had enough requests to tell. */
  void count(long requests, int seenCallers, double seenClaims, long nowMillis) {
    long elapsed = nowMillis - sinceMillis;
    double before = traffic().rate();
    double latest = requests * 1_000.0 / elapsed;
    double smoothingMillis =
        Math.clamp(
            1_000 * SMOOTHED_REQUESTS / Math.max(1, Math.max(before, latest)),
            LEAST_SMOOTHING_MILLIS,
            MOST_SMOOTHING_MILLIS);
    boolean leapt = latest > Math.max(LEAP * before, NodeLoadMeter.LEAST_HOT_RATE);
    double kept = isKnown() && !leapt ? StrictMath.exp(-elapsed / smoothingMillis) : 0;
    double smoothed = kept * before + (1 - kept) * latest;
    double smoothedClaims = kept * traffic().claims() + (1 - kept) * seenClaims * 1_000 / elapsed;
    tell(
        new Traffic(smoothed, seenCallers == 0 ? callers : seenCallers, smoothedClaims), nowMillis);
  }
}
