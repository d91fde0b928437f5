package io.tallyhall.server.faults;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Holds back the sends of one connection, and keeps their order as TCP does. For one thread. */
final class DelayLine {
  private record Send(long dueNanos, Runnable action) {}

  private final EventExecutor thread;
  private final Queue<Send> held = new ArrayDeque<>();

  DelayLine(EventExecutor thread) {
    this.thread = thread;
  }

  void after(long delayNanos, Runnable action) {
    if (delayNanos == 0 && held.isEmpty()) {
      action.run();
      return;
    }
    held.add(new Send(thread.ticker().nanoTime() + delayNanos, action));
    if (held.size() == 1) {
      var _ = thread.schedule(this::release, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void release() {
    while (!held.isEmpty()) {
      long waitNanos = held.element().dueNanos() - thread.ticker().nanoTime();
      if (waitNanos > 0) {
        var _ = thread.schedule(this::release, waitNanos, TimeUnit.NANOSECONDS);
        return;
      }
      // Removed only afterwards, so that what the action sends goes behind it.
      held.element().action().run();
      held.remove();
    }
  }
}
