package io.tallyhall.yardstick;

import java.util.NavigableSet;
import java.util.TreeSet;

/** Looks for the highest rate that passes: by doubling or halving, then by bisection. */
final class RateSearch {
  private static final double CLOSE_ENOUGH = 1.08;

  interface Probe {
    boolean passes(long rate) throws Exception;
  }

  private final NavigableSet<Long> failures = new TreeSet<>();
  private long passed;

  /** Takes in a run, which may be another search's. A pass outweighs any failure below it. */
  void note(long rate, boolean passes) {
    if (passes) {
      passed = Math.max(passed, rate);
    } else {
      failures.add(rate);
    }
  }

  /** The highest rate that passed within that many further probes, or 0. */
  long highest(long first, int probes, Probe probe) throws Exception {
    for (int i = 0; i < probes; i++) {
      long rate = next(first);
      if (rate == 0) {
        break;
      }
      note(rate, probe.passes(rate));
    }
    return passed;
  }

  /** 0 once the search is over. */
  private long next(long first) {
    Long failed = failures.higher(passed);
    if (failed == null) {
      return passed == 0 ? first : 2 * passed;
    } else if (passed == 0) {
      return failed / 2;
    }
    return failed <= passed * CLOSE_ENOUGH ? 0 : Math.round(Math.sqrt((double) passed * failed));
  }
}
