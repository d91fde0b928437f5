package io.tallyhall.platform.inmemory;

import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Clock;
import java.util.concurrent.TimeUnit;

/** Time that moves only when told. It is its own agreed clock. */
public final class ManualClock implements Clock, AgreedClock {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private long nanos;
  private long wallJumpMillis;

  public void advanceMillis(long millis) {
    nanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Sets the time of day, and leaves the monotonic clock alone. */
  public void jumpWallMillis(long millis) {
    wallJumpMillis += millis;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return START_MILLIS + wallJumpMillis + TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  @Override
  public boolean isKnown() {
    return true;
  }

  @Override
  public long millis() {
    return wallMillis();
  }
}
