package io.tallyhall.yardstick;

/** Looks for the highest rate that is held: by doubling or halving, then by bisection. */
final class RateSearch {
  private static final double CLOSE_ENOUGH = 1.08;

  interface Probe {
    boolean holds(long rate) throws Exception;
  }

  private RateSearch() {}

  /** The highest rate that held within that many probes, or 0. */
  static long highest(long first, int probes, Probe probe) throws Exception {
    long held = 0;
    long failed = Long.MAX_VALUE;
    long rate = first;
    for (int i = 0; i < probes && rate > 0 && failed > held * CLOSE_ENOUGH; i++) {
      if (probe.holds(rate)) {
        held = rate;
      } else {
        failed = rate;
      }
      if (failed == Long.MAX_VALUE) {
        rate = 2 * held;
      } else {
        rate = held == 0 ? failed / 2 : Math.round(Math.sqrt((double) held * failed));
      }
    }
    return held;
  }
}
