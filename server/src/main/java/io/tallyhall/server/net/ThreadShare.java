package io.tallyhall.server.net;

import java.util.function.LongSupplier;

/** How much of its time one thread has lately been occupied. */
final class ThreadShare {
  static final double SMOOTHING = 0.25;

  private final LongSupplier occupiedNanos;
  private long lastNanos;
  private double share;

  ThreadShare(LongSupplier occupiedNanos) {
    this.occupiedNanos = occupiedNanos;
  }

  double measure(long elapsedNanos) {
    long nanos = occupiedNanos.getAsLong();
    share += SMOOTHING * (Math.clamp((double) (nanos - lastNanos) / elapsedNanos, 0, 1) - share);
    lastNanos = nanos;
    return share;
  }
}
