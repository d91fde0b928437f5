package io.tallyhall.server.net;

import java.util.function.LongSupplier;

/** Whether one thread could do no more: it never sleeps, or it mostly waits for a core. */
public final class Fullness {
  private static final double NEVER_SLEEPS = 0.9;

  /** It may sleep while it awaits the other threads of a full machine. */
  private static final double BUSY = 0.6;

  /** On a machine with room, a thread waits for a core about as long as it runs, or less. */
  private static final double MOST_OCCUPIED_PER_RUN = 2.5;

  /** A burst is no shortage. */
  private static final double MEMORY_NANOS = 150e6;

  private final LongSupplier occupiedNanos;
  private final LongSupplier runningNanos;
  private long measuredNanos;
  private long occupiedThen;
  private long runningThen;
  private double occupied;
  private double running;

  /** See {@link Occupancy}. */
  public Fullness(long nowNanos, LongSupplier occupiedNanos, LongSupplier runningNanos) {
    measuredNanos = nowNanos;
    this.occupiedNanos = occupiedNanos;
    this.runningNanos = runningNanos;
  }

  /** It takes system calls. */
  public boolean isFull(long nowNanos) {
    double elapsed = Math.max(1, nowNanos - measuredNanos);
    double weight = Math.min(1, elapsed / MEMORY_NANOS);
    long occupiedNow = occupiedNanos.getAsLong();
    long runningNow = runningNanos.getAsLong();
    occupied += weight * ((occupiedNow - occupiedThen) / elapsed - occupied);
    running += weight * ((runningNow - runningThen) / elapsed - running);
    measuredNanos = nowNanos;
    occupiedThen = occupiedNow;
    runningThen = runningNow;
    return occupied > NEVER_SLEEPS
        || (occupied > BUSY && occupied > MOST_OCCUPIED_PER_RUN * running);
  }
}
