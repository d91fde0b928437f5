package io.tallyhall.server.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Has one I/O thread run its HTTP requests together. A batch's calls go to as many leaders as it
 * has calls, so by itself it costs a frame for each. A round sends each leader one frame for all
 * callers, and a batch's answers come back together. See journal/http-at-scale.md.
 */
public final class RequestRounds {
  /** The time between rounds on a full thread, for each node that it forwards to. */
  private static final double NANOS_PER_LINK = 600_000;

  /** The longest pace of a binary caller. */
  private static final long LONGEST_GAP_NANOS = 16_000_000;

  /** The thread's own rounds gather nearly as much. */
  private static final long SHORTEST_GAP_NANOS = 2_000_000;

  private static final double ROOMY_SHARE = 0.15;
  private static final double FULL_SHARE = 0.5;

  private final EventLoop thread;
  private final IntSupplier links;
  private final DoubleSupplier ioShare;
  private List<Runnable> waiting = new ArrayList<>();
  private long lastNanos;

  /** {@code links} counts the other nodes that this thread has lately forwarded to. */
  public RequestRounds(EventLoop thread, IntSupplier links, DoubleSupplier ioShare) {
    this.thread = thread;
    this.links = links;
    this.ioShare = ioShare;
    lastNanos = thread.ticker().nanoTime();
  }

  /** 0 while there is room for each request to run as it comes. */
  long gapNanos() {
    double shortage = (ioShare.getAsDouble() - ROOMY_SHARE) / (FULL_SHARE - ROOMY_SHARE);
    long gap = (long) (Math.min(1, shortage) * links.getAsInt() * NANOS_PER_LINK);
    return gap < SHORTEST_GAP_NANOS ? 0 : Math.min(gap, LONGEST_GAP_NANOS);
  }

  /** False if the request may run now. Otherwise {@code start} runs in the next round. */
  boolean defers(Runnable start) {
    if (waiting.isEmpty()) {
      long gap = gapNanos();
      if (gap == 0) {
        return false;
      }
      long leftNanos = lastNanos + gap - thread.ticker().nanoTime();
      var _ = thread.schedule(this::runRound, leftNanos, TimeUnit.NANOSECONDS);
    }
    return waiting.add(start);
  }

  private void runRound() {
    lastNanos = thread.ticker().nanoTime();
    List<Runnable> round = waiting;
    waiting = new ArrayList<>();
    round.forEach(Runnable::run);
  }
}
