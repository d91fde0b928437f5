package io.tallyhall.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tallyhall.transport.socket.BestTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a lane in rounds: read, take a turn, write. A selector sleeps in whole milliseconds, so a
 * lane with arrivals to start sleeps outside it, on a beat. No packet then has to wake it.
 */
final class LaneThread {
  /** In place of a beat: a round whenever a packet or a task comes, and else each millisecond. */
  static final long WHEN_WOKEN = 0;

  private static final long LONGEST_SELECT_NANOS = 1_000_000;

  /** So that tasks that make more tasks do not keep the lane from reading. */
  private static final long MOST_TASK_NANOS = 5_000_000;

  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(null, BestTransport.POLLERS_OF_ALL_SOCKETS);
  private Runnable turn = () -> {};
  private long beatNanos = WHEN_WOKEN;
  private @Nullable RuntimeException failure;

  private LaneThread() {}

  static LaneThread start(String name) {
    LaneThread lane = new LaneThread();
    Thread thread = new FastThreadLocalThread(lane::run, name);
    thread.setDaemon(true);
    lane.loop.setOwningThread(thread);
    thread.start();
    return lane;
  }

  EventLoop loop() {
    return loop;
  }

  /** On this thread. If a turn throws there are no more, and every later question fails. */
  void takeTurns(Runnable newTurn, long newBeatNanos) {
    turn = newTurn;
    beatNanos = newBeatNanos;
  }

  /** From any thread. */
  <T> CompletableFuture<T> ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (failure != null) {
            throw failure;
          }
          return question.get();
        },
        loop);
  }

  /** Closes the sockets and ends the thread. */
  void stop() {
    loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void run() {
    while (!loop.isTerminated()) {
      long startNanos = System.nanoTime();
      if (beatNanos == WHEN_WOKEN) {
        loop.run(LONGEST_SELECT_NANOS, MOST_TASK_NANOS);
      } else {
        loop.runNow(MOST_TASK_NANOS);
      }
      if (!loop.isShuttingDown()) {
        takeTurn();
        loop.runNonBlockingTasks(MOST_TASK_NANOS);
        LockSupport.parkNanos(startNanos + beatNanos - System.nanoTime());
      }
    }
  }

  private void takeTurn() {
    try {
      turn.run();
    } catch (RuntimeException e) {
      failure = e;
      takeTurns(() -> {}, WHEN_WOKEN);
    }
  }
}
