package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the decision thread's turns while that is stuck in a call to the disk, so that heartbeats
 * go on. Only one of the two threads is ever in the logic.
 */
final class StandIn {
  /** A call that is under way at two looks in a row is stuck. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long TAKEN_OVER = -1;

  private final Executor inATurn;

  /** Rises at each call's start and end, so it is odd during one. */
  private final AtomicLong step = new AtomicLong();

  private final Semaphore handedBack = new Semaphore(0);
  private volatile boolean dormant = true;
  private @Nullable Thread thread;
  private @Nullable Thread covered;
  private boolean recalled;

  /** {@code inATurn} runs a task in the next turn, whichever thread takes it. */
  StandIn(Executor inATurn) {
    this.inATurn = inATurn;
  }

  /** {@code passTo} gives a thread what else it needs to take turns. */
  Thread start(Runnable turn, Consumer<Thread> passTo) {
    thread =
        Thread.ofPlatform()
            .name("decision-2")
            .daemon()
            .uncaughtExceptionHandler(Halt::because)
            .start(() -> watch(turn, passTo));
    return thread;
  }

  boolean isThisThread() {
    return Thread.currentThread().equals(thread);
  }

  /** From the decision thread, between a turn's steps. Whole turns may pass before it returns. */
  void cover(Runnable blockingCall) {
    covered = Thread.currentThread();
    long call = step.incrementAndGet();
    if (dormant) {
      LockSupport.unpark(thread);
    }
    blockingCall.run();
    if (!step.compareAndSet(call, call + 1)) {
      inATurn.execute(() -> recalled = true);
      handedBack.acquireUninterruptibly();
      step.set(call + 1);
    }
  }

  private void watch(Runnable turn, Consumer<Thread> passTo) {
    while (true) {
      dormant = false;
      long before = step.get();
      long lookAtNanos = System.nanoTime() + LOOK_NANOS;
      for (long left = LOOK_NANOS; left > 0; left = lookAtNanos - System.nanoTime()) {
        LockSupport.parkNanos(left);
      }
      if (before % 2 == 0) {
        sleepWhileAt(before);
      } else if (before != TAKEN_OVER && step.compareAndSet(before, TAKEN_OVER)) {
        takeTurns(turn, passTo);
      }
    }
  }

  /** Announces the sleep before its last look, so that no call goes unwatched. */
  private void sleepWhileAt(long quietStep) {
    while (step.get() == quietStep) {
      if (dormant) {
        LockSupport.park();
      }
      dormant = true;
    }
  }

  private void takeTurns(Runnable turn, Consumer<Thread> passTo) {
    passTo.accept(Thread.currentThread());
    for (recalled = false; !recalled; ) {
      turn.run();
    }
    passTo.accept(requireNonNull(covered));
    handedBack.release();
  }
}
