package io.tallyhall.client.socket;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's flush after the loop's current work, and no sooner than a set gap after the
 * last one. The first write after a quiet spell therefore never waits.
 */
public final class PacedFlush {
  private final EventLoop loop;
  private final Runnable flush;
  private final Runnable run = this::run;
  private final Runnable afterWork = this::afterWork;
  private long gapNanos;
  private long lastNanos;
  private long leastWaitNanos;
  private boolean due;
  private boolean hurried;
  private @Nullable Future<?> timer;

  public PacedFlush(EventLoop loop, Runnable flush) {
    this.loop = loop;
    this.flush = flush;
    this.lastNanos = loop.ticker().nanoTime() - TimeUnit.SECONDS.toNanos(1);
  }

  public void setGapMicros(int micros) {
    gapNanos = TimeUnit.MICROSECONDS.toNanos(micros);
  }

  /** There is something to write. */
  public void request() {
    request(0);
  }

  /** More is expected, so this waits half a gap at least, unless it is hurried. */
  public void requestExpectingMore() {
    request(gapNanos / 2);
  }

  private void request(long leastWaitNanos) {
    if (!due) {
      due = true;
      this.leastWaitNanos = leastWaitNanos;
      hurried = false;
      loop.execute(afterWork);
    }
  }

  /** Waiting would gather nothing more. */
  public void hurry() {
    hurried = true;
    if (timer != null && timer.cancel(false)) {
      timer = null;
      loop.execute(run);
    }
  }

  /** Only now is a timer set, since most flushes have been hurried by then. */
  private void afterWork() {
    long waitNanos =
        gapNanos == 0 || hurried
            ? 0
            : Math.max(leastWaitNanos, lastNanos + gapNanos - loop.ticker().nanoTime());
    if (waitNanos > 0 && !loop.isShuttingDown()) {
      timer = loop.schedule(run, waitNanos, TimeUnit.NANOSECONDS);
    } else {
      run();
    }
  }

  private void run() {
    timer = null;
    due = false;
    if (gapNanos > 0) {
      lastNanos = loop.ticker().nanoTime();
    }
    flush.run();
  }
}
