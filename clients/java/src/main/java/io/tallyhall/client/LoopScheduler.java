package io.tallyhall.client;

import io.netty.channel.EventLoop;
import io.tallyhall.routing.Scheduler;
import java.util.concurrent.TimeUnit;

/** The system's clocks and an event loop's timers. */
record LoopScheduler(EventLoop loop) implements Scheduler {
  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    if (!loop.isShuttingDown()) {
      var unused = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
