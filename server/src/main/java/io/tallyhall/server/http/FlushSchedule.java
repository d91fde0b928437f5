package io.tallyhall.server.http;

/**
 * When one I/O thread writes the answers of streamed batches. Under load they leave together every
 * few milliseconds. Their callers then send fewer and larger batches at about the same moment, and
 * those share the frames in which they are forwarded.
 */
final class FlushSchedule {
  static final long PERIOD_NANOS = 4_000_000;

  /** Fewer batches than this in one period are not worth delaying. */
  static final int BATCHES_UNDER_LOAD = 10;

  private long period;
  private int batches;
  private int batchesBefore;

  void batchArrived(long nowNanos) {
    advanceTo(nowNanos);
    batches++;
  }

  boolean isUnderLoad(long nowNanos) {
    advanceTo(nowNanos);
    return Math.max(batches, batchesBefore) >= BATCHES_UNDER_LOAD;
  }

  static long nanosToNext(long nowNanos) {
    return PERIOD_NANOS - Math.floorMod(nowNanos, PERIOD_NANOS);
  }

  private void advanceTo(long nowNanos) {
    long now = Math.floorDiv(nowNanos, PERIOD_NANOS);
    if (now != period) {
      batchesBefore = now == period + 1 ? batches : 0;
      batches = 0;
      period = now;
    }
  }
}
