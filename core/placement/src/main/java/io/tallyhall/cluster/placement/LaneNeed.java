package io.tallyhall.cluster.placement;

import java.util.concurrent.TimeUnit;

/**
 * Whether a node needs one of its lanes. Each lane in use takes turns and makes syncs of its own,
 * so a light load costs least in one. journal/packed-lanes.md has the figures.
 */
final class LaneNeed {
  /** Of the rate that opens a lane: below this, the lanes before it can take its ranges. */
  private static final double LIGHT = 0.5;

  /** Of that rate. Fewer calls seldom share a sync, so packing them saves less and less. */
  private static final double SHARING_SYNCS = 0.01;

  private static final long LEAST_PATIENCE_MILLIS = 5_000;

  /** Packing copies the lane's records, and the next peak would wait for them to be copied back. */
  private static final long BYTES_PER_MILLI_OF_PATIENCE = 1_000;

  /** So a large store keeps the lanes of its daily peak. */
  private static final long MOST_PATIENCE_MILLIS = TimeUnit.HOURS.toMillis(25);

  /** Each time that the load comes back, the next lull must last this many times as long. */
  private static final int BACKOFF = 4;

  private final int lane;
  private final double callsPerLane;
  private long leastPatienceMillis = LEAST_PATIENCE_MILLIS;
  private long bytesBeforeTheLull;
  private double lullMillis;
  private boolean packed;

  LaneNeed(int lane, double callsPerLane) {
    this.lane = lane;
    this.callsPerLane = callsPerLane;
  }

  /** Whether the lanes before that one can carry a node's {@code calls} a second with ease. */
  boolean isLightFor(int someLane, double calls) {
    return calls < LIGHT * someLane * callsPerLane;
  }

  /**
   * Whether the lane should take no load, and give away what it has.
   *
   * @param calls a second, in all of the node's replicas
   * @param needed whatever the calls, as when this lane or one before it is short of time
   */
  boolean isSpare(long elapsedMillis, double calls, boolean needed, int replicas, long bytes) {
    if (replicas == 0) {
      packed |= lullMillis > 0;
      lullMillis = 0;
      return !needed && calls < lane * callsPerLane;
    }
    if (needed || !isLightFor(lane, calls)) {
      if (packed) {
        leastPatienceMillis = Math.min(MOST_PATIENCE_MILLIS, BACKOFF * leastPatienceMillis);
      }
      packed = false;
      lullMillis = 0;
      return false;
    }
    bytesBeforeTheLull = lullMillis == 0 ? bytes : Math.min(bytes, bytesBeforeTheLull);
    lullMillis += elapsedMillis * Math.min(1, calls / (SHARING_SYNCS * callsPerLane));
    long patience = leastPatienceMillis + bytesBeforeTheLull / BYTES_PER_MILLI_OF_PATIENCE;
    packed |= lullMillis >= Math.min(MOST_PATIENCE_MILLIS, patience);
    return packed;
  }
}
