package io.tallyhall.platform;

/** This machine's own clocks. */
public interface Clock {
  /** Never goes back; used for every timeout. */
  long nanos();

  /** {@link #nanos} in milliseconds. */
  default long monotonicMillis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  /** Milliseconds since 1970. It may be wrong, so decisions use {@link AgreedClock}. */
  long wallMillis();
}
