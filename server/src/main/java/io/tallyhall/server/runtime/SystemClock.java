package io.tallyhall.server.runtime;

import io.tallyhall.platform.Clock;

/**
 * The machine's clocks. {@link #nanos} starts near 0, so that deadlines compare without wrapping.
 */
public final class SystemClock implements Clock {
  private final long originNanos = System.nanoTime();

  private volatile long skewMillis;

  @Override
  public long nanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis() + skewMillis;
  }

  /** For fault tests: makes the time of day wrong by this much. */
  public void skew(long millis) {
    skewMillis = millis;
  }
}
