package io.tallyhall.server.net;

import io.netty.channel.EventLoop;

/** An I/O thread, as the hand-overs to and from the decision thread see it. */
public interface IoThread {
  /** Its tasks may wait for the {@link Beat}. */
  EventLoop loop();

  /** From any thread. The task waits for less than a millisecond, however long the beat. */
  void executeSoon(Runnable task);

  /** On this thread: a socket has more than a round may read, so the next follows at once. */
  void fellBehind();

  default void httpRequestRead() {}

  /** See {@link Occupancy}. */
  long occupiedNanos();
}
