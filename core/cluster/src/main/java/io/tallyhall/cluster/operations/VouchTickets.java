package io.tallyhall.cluster.operations;

import io.tallyhall.platform.Clock;
import java.util.List;

/**
 * A vouch's ticket stands for the runs that the operator spoke of, so a late copy cannot reach a
 * later disk. Any node can work it out, since a vouch must do without the directory.
 */
final class VouchTickets {
  /** A ticket is good in its own span of time and the next. */
  private static final long SPAN_MILLIS = 15_000;

  private final Clock clock;

  VouchTickets(Clock clock) {
    this.clock = clock;
  }

  long next(List<Long> runs) {
    return ticket(runs, span());
  }

  boolean admits(long ticket, List<Long> runs) {
    long span = span();
    return ticket == ticket(runs, span) || ticket == ticket(runs, span - 1);
  }

  private long span() {
    return clock.wallMillis() / SPAN_MILLIS;
  }

  /** Runs are random, so their sum tells one set from another. The result is positive. */
  private static long ticket(List<Long> runs, long span) {
    return (runs.stream().reduce(span, Long::sum) << 1 | 1) & Long.MAX_VALUE;
  }
}
