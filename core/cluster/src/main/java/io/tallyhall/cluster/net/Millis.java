package io.tallyhall.cluster.net;

import io.tallyhall.platform.Clock;

/** The monotonic clock in the unit that cluster timeouts are written in. */
public final class Millis {
  private Millis() {}

  public static long now(Clock clock) {
    return Math.floorDiv(clock.nanos(), 1_000_000);
  }
}
