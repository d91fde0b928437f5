package io.tallyhall.bench.load;

import io.tallyhall.bench.workload.RateCurve;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A Poisson stream of intended starts, which never waits for an answer. */
final class Arrivals {
  /** So that a lane that is behind still reads its sockets. */
  private static final int MOST_PER_TURN = 1_024;

  private final RateCurve curve;
  private final DoubleUnaryOperator shareAt;
  private final long tickNanos;
  private final double endS;
  private final RandomGenerator random;
  private final LongConsumer start;
  private double timeS;
  private long nextAt;

  /**
   * @param shareAt the multiple of the curve that this stream sends, by time
   * @param tickNanos starts are postponed to a multiple of this
   */
  Arrivals(
      RateCurve curve,
      DoubleUnaryOperator shareAt,
      long tickNanos,
      double endS,
      RandomGenerator random,
      LongConsumer start) {
    this.curve = curve;
    this.shareAt = shareAt;
    this.tickNanos = tickNanos;
    this.endS = endS;
    this.random = random;
    this.start = start;
    advance();
  }

  void startDue(long now) {
    for (int i = 0; i < MOST_PER_TURN && nextAt <= now; i++) {
      start.accept(nextAt);
      advance();
    }
  }

  /** For a generator that is late: what is overdue by then is never sent. */
  void skipTo(long now) {
    if (nextAt < now) {
      timeS = now / 1e9;
      advance();
    }
  }

  boolean isOver() {
    return nextAt == Long.MAX_VALUE;
  }

  private void advance() {
    timeS = curve.after(timeS, random.nextExponential() / shareAt.applyAsDouble(timeS));
    nextAt =
        timeS < endS ? Math.ceilDiv((long) (timeS * 1e9), tickNanos) * tickNanos : Long.MAX_VALUE;
  }
}
