package io.tallyhall.server.runtime;

import io.tallyhall.platform.Clock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that owns a node's logic. Each turn it runs what peers and workers sent, then a
 * bounded helping of clients' requests, then the logic's own turn, and then hands the results over.
 * It parks until there is input or the logic is due.
 */
public final class DecisionThread implements Executor {

  /** Beyond this many waiting bytes, peers' frames are dropped as a full network would. */
  private static final long MAX_WAITING_FRAME_BYTES = 64 << 20;

  /** Generous, because the ranges start only some, and queue the rest more fairly than this can. */
  private static final int REQUESTS_PER_TURN = 2_048;

  private static final int URGENT_TASKS_PER_TURN = 1_024;

  /** Below this rate of requests, waiting would gather too few to be worth any delay. */
  private static final long BUSY_REQUESTS_PER_SECOND = 5_000;

  private static final long RATE_WINDOW_NANOS = 20_000_000;

  private record Batch(int requests, Runnable action) {}

  private final Clock clock;
  private final long turnNanos;
  private final Queue<Runnable> urgent = new MpscUnboundedArrayQueue<>(1_024);
  private final Queue<Batch> batches = new MpscUnboundedArrayQueue<>(1_024);
  private final AtomicInteger waitingRequests = new AtomicInteger();
  private final AtomicLong waitingFrameBytes = new AtomicLong();
  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicReference<@Nullable Thread> parked = new AtomicReference<>();
  private final Queue<Runnable> handovers = new ArrayDeque<>();

  private long windowStartNanos;
  private long requestsInWindow;
  private boolean paced;

  /** A busy node starts a turn at most every {@code turnMicros}. */
  public DecisionThread(Clock clock, int turnMicros) {
    this.clock = clock;
    this.turnNanos = turnMicros * 1_000L;
  }

  /** {@code turn} returns the {@link Clock#nanos} at which it must next run. */
  public void start(LongSupplier turn) {
    Thread.ofPlatform()
        .name("decision")
        .daemon()
        .uncaughtExceptionHandler(Halt::because)
        .start(() -> loop(turn));
  }

  /** Runs ahead of clients and is never refused, so callers bound how many they have waiting. */
  @Override
  public void execute(Runnable task) {
    urgent.add(task);
    wake();
  }

  /** Runs ahead of clients, unless too many frames wait already. */
  public void offerFrame(byte[] frame, Consumer<byte[]> receiver) {
    if (waitingFrameBytes.get() < MAX_WAITING_FRAME_BYTES) {
      waitingFrameBytes.addAndGet(frame.length);
      execute(
          () -> {
            waitingFrameBytes.addAndGet(-frame.length);
            receiver.accept(frame);
          });
    }
  }

  /** Never refused: each {@link NodeLink} bounds how many it has waiting. */
  public void submitRequests(int count, Runnable action) {
    waitingRequests.addAndGet(count);
    batches.add(new Batch(count, action));
    wake();
  }

  /** From this thread only: runs when the current turn ends, so its results can leave together. */
  public void afterTurn(Runnable handover) {
    handovers.add(handover);
  }

  public int waitingRequests() {
    return waitingRequests.get();
  }

  /** The time spent other than parked. */
  public long busyNanos() {
    return busyNanos.get();
  }

  private void loop(LongSupplier turn) {
    while (true) {
      long startNanos = clock.nanos();
      runUrgent();
      runRequests();
      long dueNanos = turn.getAsLong();
      while (!handovers.isEmpty()) {
        handovers.remove().run();
      }
      long endNanos = clock.nanos();
      busyNanos.lazySet(busyNanos.get() + endNanos - startNanos);
      if (isPaced(endNanos) && endNanos - startNanos < turnNanos) {
        // Unannounced, so that nobody pays for a wake-up, and the next turn's inputs share messages
        // and a sync.
        LockSupport.parkNanos(startNanos + turnNanos - endNanos);
        endNanos = clock.nanos();
      }
      if (dueNanos > endNanos) {
        park(dueNanos - endNanos);
      }
    }
  }

  private boolean isPaced(long nowNanos) {
    long elapsed = nowNanos - windowStartNanos;
    if (elapsed >= RATE_WINDOW_NANOS) {
      paced = requestsInWindow * 1e9 / elapsed >= BUSY_REQUESTS_PER_SECOND;
      windowStartNanos = nowNanos;
      requestsInWindow = 0;
    }
    return paced;
  }

  private void runUrgent() {
    Runnable task;
    for (int i = 0; i < URGENT_TASKS_PER_TURN && (task = urgent.poll()) != null; i++) {
      task.run();
    }
  }

  private void runRequests() {
    int taken = 0;
    Batch batch;
    while (taken < REQUESTS_PER_TURN && (batch = batches.poll()) != null) {
      taken += batch.requests();
      batch.action().run();
    }
    waitingRequests.addAndGet(-taken);
    requestsInWindow += taken;
  }

  /** Announces the sleep before the last look at the queues, so no producer's wake-up is lost. */
  private void park(long nanos) {
    parked.set(Thread.currentThread());
    if (urgent.isEmpty() && batches.isEmpty()) {
      LockSupport.parkNanos(nanos);
    }
    parked.set(null);
  }

  private void wake() {
    if (parked.get() != null) {
      LockSupport.unpark(parked.getAndSet(null));
    }
  }
}
