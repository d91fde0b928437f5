package io.tallyhall.platform.fake;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, in the caller's unit. Events due at one instant run in the order given. */
public final class EventQueue {
  private record Event(long due, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return due != other.due ? Long.compare(due, other.due) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now;
  private long scheduled;

  public long now() {
    return now;
  }

  /** How many events there have been. */
  public long scheduled() {
    return scheduled;
  }

  public void at(long due, Runnable action) {
    events.add(new Event(due, scheduled++, action));
  }

  public void after(long delay, Runnable action) {
    at(now + Math.max(0, delay), action);
  }

  public void runFor(long duration) {
    long end = now + duration;
    while (!events.isEmpty() && events.element().due <= end) {
      Event next = events.remove();
      now = Math.max(now, next.due);
      next.action.run();
    }
    now = end;
  }

  /** Looks at the condition every {@code step}; false if it did not come true within the limit. */
  public boolean runUntil(BooleanSupplier condition, long step, long limit) {
    for (long end = now + limit; !condition.getAsBoolean(); runFor(step)) {
      if (now >= end) {
        return false;
      }
    }
    return true;
  }

  /** Moves the time and runs nothing, so the events that fall due are late. */
  public void skip(long duration) {
    now += duration;
  }
}
