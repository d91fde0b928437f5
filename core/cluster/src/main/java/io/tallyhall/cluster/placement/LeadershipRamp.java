package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.platform.Timers;

/**
 * Lets a node that has just started or recovered take leadership gradually, while its code is
 * compiled, its caches fill and callers connect.
 */
public final class LeadershipRamp {
  /** It takes this long to reach the led load of the node that offers it ranges. */
  private static final long RAMP_MILLIS = 8_000;

  private final Timers timers;
  private long rampEndMillis;
  private long nextMillis = Long.MIN_VALUE;

  public LeadershipRamp(Timers timers) {
    this.timers = timers;
    this.rampEndMillis = timers.nowMillis() + RAMP_MILLIS;
  }

  /** Call a few times a second. */
  public void tick(Load own) {
    if (!own.canLead()) {
      rampEndMillis = timers.nowMillis() + RAMP_MILLIS;
    }
  }

  /** Whether to lead that range now. A giver that is short of time cannot wait. */
  boolean admits(double rate, Load giver) {
    long now = timers.nowMillis();
    if (now >= rampEndMillis || giver.strain() > 0) {
      return true;
    }
    if (now < nextMillis) {
      return false;
    }
    nextMillis = now + (long) (RAMP_MILLIS * rate / giver.ledWeight());
    return true;
  }
}
