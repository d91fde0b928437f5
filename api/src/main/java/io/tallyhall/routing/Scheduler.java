package io.tallyhall.routing;

/** Time, and tasks for later on the routing thread. */
public interface Scheduler {
  /** Never goes back. */
  long nanos();

  /** Milliseconds since 1970; used only for {@code first_sent_at}. */
  long wallMillis();

  void after(long delayNanos, Runnable task);

  /** Runs the task once this thread has read all that has reached it by now, such as a hang-up. */
  default void afterReadingSockets(Runnable task) {
    task.run();
  }
}
