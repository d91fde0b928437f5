package io.tallyhall.server.runtime;

import java.util.function.LongSupplier;

/**
 * Says when the decision thread should spin between turns. A thread that sleeps often wakes on
 * another core, with a cold cache, which cost a hot one a fifth of its capacity. Spinning is worth
 * its CPU only under a heavy load, and only while nobody else wants the core.
 */
final class SpinPolicy {
  private static final int LEAST_CORES = 8;
  private static final double LEAST_REQUESTS_PER_SECOND = 30_000;
  private static final double LEAST_SHARE_IN_TURNS = 0.4;

  /** A spinning thread that gets less of its core is in somebody's way. */
  private static final double LEAST_SHARE_OF_CORE = 0.85;

  private static final long WINDOW_NANOS = 100_000_000;
  private static final int WINDOWS_OF_REST = 10;

  private final boolean hasCores;
  private final LongSupplier cpuNanos;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long nanosInTurns;
  private int requests;
  private int restingWindows;
  private boolean kept;

  /**
   * @param cpuNanos the CPU time of the calling thread
   */
  SpinPolicy(int cores, LongSupplier cpuNanos) {
    this.hasCores = cores >= LEAST_CORES;
    this.cpuNanos = cpuNanos;
  }

  /** Ends a turn, and returns whether to stay awake until the next. */
  boolean endTurn(long startNanos, long nowNanos, int requestsTaken) {
    nanosInTurns += nowNanos - startNanos;
    requests += requestsTaken;
    long elapsed = nowNanos - windowStartNanos;
    if (elapsed >= WINDOW_NANOS) {
      long cpu = cpuNanos.getAsLong();
      boolean inTheWay = kept && cpu - windowStartCpuNanos < LEAST_SHARE_OF_CORE * elapsed;
      restingWindows = inTheWay ? WINDOWS_OF_REST : Math.max(0, restingWindows - 1);
      kept =
          hasCores
              && restingWindows == 0
              && requests * 1e9 >= LEAST_REQUESTS_PER_SECOND * elapsed
              && nanosInTurns >= LEAST_SHARE_IN_TURNS * elapsed;
      windowStartNanos = nowNanos;
      windowStartCpuNanos = cpu;
      nanosInTurns = 0;
      requests = 0;
    }
    return kept;
  }

  /** A vigil with no turns to end it must still end. */
  long endOfWindowNanos() {
    return windowStartNanos + WINDOW_NANOS;
  }
}
