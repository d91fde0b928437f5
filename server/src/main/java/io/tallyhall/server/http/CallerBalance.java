package io.tallyhall.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tallyhall.cluster.load.HttpLoad;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Measures a node's I/O threads, and asks HTTP callers to leave it while others would do better.
 */
public final class CallerBalance implements HttpLoad {
  static final AsciiString HEADER = AsciiString.cached("tallyhall-elsewhere");

  private static final long WINDOW_NANOS = 200_000_000;
  private static final double SMOOTHING = 0.5;

  /** Such threads delay the ranges that the node leads too, and with those every other caller. */
  private static final double NEARLY_FULL = 0.85;

  private static final int ASKED_WHEN_NEARLY_FULL = 4;

  private final LongSupplier nanos;
  private final LongSupplier occupiedNanos;
  private final AtomicInteger toAsk = new AtomicInteger();
  private volatile boolean hasCallers;
  private volatile double share;
  private long measuredNanos;
  private long occupiedThen;

  /** {@code occupiedNanos} is the mean of the I/O threads. */
  public CallerBalance(LongSupplier nanos, LongSupplier occupiedNanos) {
    this.nanos = nanos;
    this.occupiedNanos = occupiedNanos;
    measuredNanos = nanos.getAsLong();
  }

  /** Every lane asks. Each thread's figure takes system calls, so only a node with callers pays. */
  @Override
  public synchronized double ioShare() {
    long elapsedNanos = nanos.getAsLong() - measuredNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return share;
    }
    if (hasCallers) {
      hasCallers = false;
      long occupied = occupiedNanos.getAsLong();
      double latest = Math.clamp((double) (occupied - occupiedThen) / elapsedNanos, 0, 1);
      share += SMOOTHING * (latest - share);
      occupiedThen = occupied;
      measuredNanos += elapsedNanos;
    } else {
      share = 0;
    }
    return share;
  }

  @Override
  public void compared(Standing standing) {
    toAsk.set(
        switch (standing) {
          case AS_WELL -> 0;
          case FULLER -> share > NEARLY_FULL ? ASKED_WHEN_NEARLY_FULL : 1;
          case LESS_STEADY -> Integer.MAX_VALUE;
        });
  }

  /** As last measured. */
  public double latestShare() {
    return share;
  }

  /** For every response, on its I/O thread. */
  void tell(HttpHeaders response) {
    if (!hasCallers) {
      hasCallers = true;
    }
    if (toAsk.get() > 0 && share > 0 && toAsk.getAndDecrement() > 0) {
      response.set(HEADER, "true");
    }
  }
}
