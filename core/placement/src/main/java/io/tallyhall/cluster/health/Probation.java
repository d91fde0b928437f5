package io.tallyhall.cluster.health;

/**
 * How long a node's fault is held against it. It may look well only because it has given its load
 * away, so each relapse doubles that time.
 */
final class Probation {
  private static final long FIRST_MILLIS = 5_000;
  private static final long LONGEST_MILLIS = 10 * 60_000;

  /** A fault is a relapse if it comes within this many probations of the last one's end. */
  private static final int RELAPSE_PROBATIONS = 6;

  private long lengthMillis;
  private long endMillis = Long.MIN_VALUE;

  void faultShown(long nowMillis) {
    if (!lasts(nowMillis)) {
      boolean relapse = nowMillis < endMillis + RELAPSE_PROBATIONS * lengthMillis;
      lengthMillis = relapse ? Math.min(2 * lengthMillis, LONGEST_MILLIS) : FIRST_MILLIS;
    }
    endMillis = nowMillis + lengthMillis;
  }

  boolean lasts(long nowMillis) {
    return nowMillis < endMillis;
  }
}
