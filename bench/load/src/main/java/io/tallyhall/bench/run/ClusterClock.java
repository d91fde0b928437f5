package io.tallyhall.bench.run;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Another machine's clock, as measured from this one.
 *
 * @param aheadMs how far it was ahead of {@link System#nanoTime}, in milliseconds
 * @param errorMs the most that this can be wrong by
 */
record ClusterClock(double aheadMs, double errorMs) {
  private static final int SECOND_MS = 1_000;
  private static final int MOST_TICKS = 8;
  private static final int READINGS_PER_TICK = 64;

  /** A clock that shows whole seconds, as the Date header does, and this machine's own. */
  interface Source {
    long epochSecond() throws IOException, InterruptedException;

    default double localMs() {
      return monotonicMs();
    }

    default void sleepUntil(double localMs) throws InterruptedException {
      TimeUnit.MICROSECONDS.sleep((long) ((localMs - localMs()) * 1e3));
    }
  }

  /** For a run of one part, which has nobody to agree with. */
  static ClusterClock own() {
    return new ClusterClock((double) System.currentTimeMillis() - monotonicMs(), 0);
  }

  /**
   * Finds the moment at which the source's second changes. Each tick that it watches narrows that
   * 64 times, down to about a round trip.
   */
  static ClusterClock measure(Source source, double goalMs)
      throws IOException, InterruptedException {
    ClusterClock known = read(source);
    for (int tick = 0; tick < MOST_TICKS && known.errorMs > goalMs; tick++) {
      double nextSecondMs = Math.ceil((source.localMs() + known.least()) / SECOND_MS) * SECOND_MS;
      double stepMs = 2 * known.errorMs / READINGS_PER_TICK;
      double askAtMs = nextSecondMs - known.most();
      for (int i = 0; i < READINGS_PER_TICK && askAtMs < nextSecondMs - known.least(); i++) {
        source.sleepUntil(askAtMs);
        known = known.narrowedBy(read(source));
        askAtMs = Math.max(askAtMs + stepMs, source.localMs());
      }
    }
    return known;
  }

  private static ClusterClock read(Source source) throws IOException, InterruptedException {
    double askedMs = source.localMs();
    double secondMs = (double) source.epochSecond() * SECOND_MS;
    return between(secondMs - source.localMs(), secondMs + SECOND_MS - askedMs);
  }

  private static ClusterClock between(double leastMs, double mostMs) {
    return new ClusterClock((leastMs + mostMs) / 2, (mostMs - leastMs) / 2);
  }

  /** Readings that contradict each other show that the clock was set, so only the later counts. */
  private ClusterClock narrowedBy(ClusterClock later) {
    ClusterClock both = between(Math.max(least(), later.least()), Math.min(most(), later.most()));
    return both.errorMs < 0 ? later : both;
  }

  private double least() {
    return aheadMs - errorMs;
  }

  private double most() {
    return aheadMs + errorMs;
  }

  long nowMs() {
    return (long) (monotonicMs() + aheadMs);
  }

  /** The {@link System#nanoTime} of that instant. */
  long nanoTimeOf(long epochMs) {
    return (long) (((double) epochMs - aheadMs) * TimeUnit.MILLISECONDS.toNanos(1));
  }

  /** The most that this measurement can have been wrong by, up to the later one. */
  double errorMsUntil(ClusterClock later) {
    return Math.max(errorMs, Math.abs(later.aheadMs - aheadMs) + later.errorMs);
  }

  private static double monotonicMs() {
    return System.nanoTime() / 1e6;
  }
}
