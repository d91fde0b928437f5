package io.tallyhall.cluster.admin;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.platform.Clock;
import java.util.List;
import java.util.function.Consumer;

/**
 * A vouch's ticket stands for the runs that the operator spoke of, so a late copy cannot reach a
 * later disk. Any node can work it out, since a vouch must do without the directory.
 */
public final class VouchTickets {
  /** A ticket is good in its own span of time and the next. */
  private static final long SPAN_MILLIS = 15_000;

  private final Clock clock;

  public VouchTickets(Clock clock) {
    this.clock = clock;
  }

  /** Goes on only if the caller still waits now that the runs are known, or its ticket has them. */
  public void confirm(
      List<Long> runs, AdminCaller caller, Consumer<AdminReply> reply, Runnable then) {
    if (runs.isEmpty()) {
      then.run();
    } else if (caller.ticket() != AdminCaller.NO_TICKET && !admits(caller.ticket(), runs)) {
      reply.accept(
          new Failed(Status.BUSY, "the ticket is old, or a node has started or stopped since"));
    } else {
      caller.confirm(
          next(runs),
          waits -> {
            if (waits) {
              then.run();
            } else {
              reply.accept(new Failed(Status.INVALID, "the caller no longer waits"));
            }
          });
    }
  }

  private long next(List<Long> runs) {
    return ticket(runs, span());
  }

  private boolean admits(long ticket, List<Long> runs) {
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
