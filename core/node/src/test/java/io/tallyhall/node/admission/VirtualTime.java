package io.tallyhall.node.admission;

import io.tallyhall.routing.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs tasks in the order of their times, with no waiting. */
final class VirtualTime implements Scheduler {
  static final long MS = 1_000_000;

  private record Task(long atNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::order));
  private long nowNanos;
  private long order;

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return 1_000_000 + nowNanos / MS;
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, order++, task));
  }

  void runUntil(long nanos) {
    while (!tasks.isEmpty() && tasks.element().atNanos <= nanos) {
      Task task = tasks.remove();
      nowNanos = task.atNanos;
      task.action.run();
    }
    nowNanos = nanos;
  }
}
