package io.tallyhall.transport.socket;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Runs a connection's flush after the loop's current work, and no sooner than a set gap after the
 * last one. The first write after a quiet spell therefore never waits.
 */
public final class PacedFlush {
  private final EventLoop loop;
  private final Runnable flush;
  private final Runnable run = this::run;
  private long gapNanos;
  private long lastNanos;
  private boolean due;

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
    if (!due) {
      due = true;
      long waitNanos = gapNanos == 0 ? 0 : lastNanos + gapNanos - loop.ticker().nanoTime();
      if (waitNanos > 0 && !loop.isShuttingDown()) {
        var unused = loop.schedule(run, waitNanos, TimeUnit.NANOSECONDS);
      } else {
        loop.execute(run);
      }
    }
  }

  private void run() {
    due = false;
    if (gapNanos > 0) {
      lastNanos = loop.ticker().nanoTime();
    }
    flush.run();
  }
}
