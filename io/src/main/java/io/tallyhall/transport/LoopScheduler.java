package io.tallyhall.transport;

import io.netty.channel.EventLoop;
import io.tallyhall.routing.Scheduler;
import java.util.concurrent.TimeUnit;

/** The system's clocks and an event loop's timers. */
public record LoopScheduler(EventLoop loop) implements Scheduler {
  /** An event loop runs its timers at most twice between two looks at its sockets. */
  private static final int TIMERS_PER_READ = 3;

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

  @Override
  public void afterReadingSockets(Runnable task) {
    afterTimers(TIMERS_PER_READ, task);
  }

  private void afterTimers(int count, Runnable task) {
    after(0, count == 1 ? task : () -> afterTimers(count - 1, task));
  }
}
