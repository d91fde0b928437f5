package io.tallyhall.cluster.placement;

/** When a mean node's rate last changed, which tells whether the layout has proved itself. */
final class LoadChanges {
  /** A rate that grows this many times in one or two samples has leapt. No ramp is as steep. */
  private static final double LEAP = 2.5;

  private static final long SAMPLE_MILLIS = 3_000;

  /** Long enough for the cuts, the leaders' copies and then the followers'. */
  private static final long SETTLING_MILLIS = 12_000;

  private double steadyRate;
  private long steadySinceMillis;
  private double lastSample;
  private double sampleBefore;
  private long sampledMillis = Long.MIN_VALUE;
  private long settledMillis = Long.MIN_VALUE;

  void note(double rate, long nowMillis) {
    if (Math.abs(rate - steadyRate) >= Tolerance.SHARE * steadyRate) {
      steadyRate = rate;
      steadySinceMillis = nowMillis;
    }
    if (sampledMillis <= nowMillis - SAMPLE_MILLIS) {
      sampleBefore = lastSample;
      lastSample = rate;
      sampledMillis = nowMillis;
    }
    if (sampleBefore > 0 && rate > LEAP * sampleBefore) {
      sampleBefore = rate;
      lastSample = rate;
      settledMillis = nowMillis + SETTLING_MILLIS;
    }
  }

  /** When the rate last changed by a {@linkplain Tolerance#SHARE share}. */
  long steadySinceMillis() {
    return steadySinceMillis;
  }

  boolean hasJustLeapt(long nowMillis) {
    return nowMillis < settledMillis;
  }
}
