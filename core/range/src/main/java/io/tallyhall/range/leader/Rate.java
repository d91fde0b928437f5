package io.tallyhall.range.leader;

/** Events a second, smoothed over about half a second. */
public final class Rate {
  private static final double SMOOTHING_NANOS = 5e8;
  private static final double PEAK_MEMORY_NANOS = 30e9;

  private long sinceTick;
  private long tickedAtNanos;
  private double perSecond;
  private double peak;

  public Rate(long nowNanos) {
    tickedAtNanos = nowNanos;
  }

  public void count() {
    sinceTick++;
  }

  public void count(int events) {
    sinceTick += events;
  }

  public void tick(long nowNanos) {
    double elapsed = (double) (nowNanos - tickedAtNanos);
    perSecond = (perSecond * SMOOTHING_NANOS + sinceTick * 1e9) / (SMOOTHING_NANOS + elapsed);
    peak = Math.max(perSecond, peak * Math.exp(-elapsed / PEAK_MEMORY_NANOS));
    sinceTick = 0;
    tickedAtNanos = nowNanos;
  }

  public double perSecond() {
    return perSecond;
  }

  /** The highest rate of about the last half minute. */
  public double recentPeak() {
    return peak;
  }
}
