package io.tallyhall.platform;

import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** Tasks for later on the decision thread. Those due at one instant run in the order given. */
public final class Timers {
  private record Task(long dueNanos, long order, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return dueNanos == other.dueNanos
          ? Long.compare(order, other.order)
          : Long.compare(dueNanos, other.dueNanos);
    }
  }

  private final Clock clock;
  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long scheduled;

  public Timers(Clock clock) {
    this.clock = clock;
  }

  /** The monotonic time that tasks are scheduled by. */
  public long nowMillis() {
    return clock.monotonicMillis();
  }

  /** A task cannot be cancelled; it should check whether it is still wanted. */
  public void after(long delayMillis, Runnable action) {
    add(clock.nanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis), action);
  }

  /** Repeats on multiples of the interval, so that an idle node wakes once for many tasks. */
  public void every(long intervalMillis, Runnable action) {
    long interval = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    add(
        (Math.floorDiv(clock.nanos(), interval) + 1) * interval,
        () -> {
          every(intervalMillis, action);
          action.run();
        });
  }

  public void runDue() {
    long now = clock.nanos();
    while (nextDueNanos() <= now) {
      tasks.remove().action().run();
    }
  }

  /** {@link Long#MAX_VALUE} if nothing waits. */
  public long nextDueNanos() {
    Task next = tasks.peek();
    return next == null ? Long.MAX_VALUE : next.dueNanos();
  }

  private void add(long dueNanos, Runnable action) {
    tasks.add(new Task(dueNanos, scheduled++, action));
  }
}
