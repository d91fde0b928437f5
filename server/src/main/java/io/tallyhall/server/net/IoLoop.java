package io.tallyhall.server.net;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.tallyhall.platform.Clock;
import io.tallyhall.transport.socket.BestTransport;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An I/O thread that keeps to its node's {@link Beat}. Waking a thread costs about as much as a
 * frame, and a request cannot start before the next turn anyway. So between rounds it sleeps where
 * no packet wakes it. Nor do answers if its next round is near, since a decision thread would pay
 * for waking every I/O thread in every turn.
 */
final class IoLoop extends SingleThreadIoEventLoop implements IoThread {
  private static final long MOST_TASK_NANOS = 1_000_000;

  private final Beat beat;
  private final Clock clock;
  private final Occupancy occupancy = new Occupancy();
  private volatile @Nullable Thread sleeper;
  private volatile long wakeNanos;
  private long roundNanos;
  private boolean behind;

  IoLoop(
      IoEventLoopGroup parent, Executor thread, IoHandlerFactory pollers, Beat beat, Clock clock) {
    super(parent, thread, pollers);
    this.beat = beat;
    this.clock = clock;
    beat.watchIoThread(occupancy::nanos);
  }

  @Override
  public EventLoop loop() {
    return this;
  }

  @Override
  public void executeSoon(Runnable task) {
    execute(task);
    Thread asleep = sleeper;
    if (asleep != null && wakeNanos - clock.nanos() > Beat.LEAST_ROUND_GAP_NANOS) {
      LockSupport.unpark(asleep);
    }
  }

  @Override
  public void fellBehind() {
    behind = true;
  }

  @Override
  public void httpRequestRead() {
    beat.httpRequestRead();
  }

  @Override
  public long occupiedNanos() {
    return occupancy.nanos();
  }

  @Override
  protected void run() {
    occupancy.watchThisThread();
    super.run();
  }

  @Override
  protected int runIo() {
    if (!behind) {
      sleepUntil(roundNanos + beat.roundGapNanos());
    }
    behind = false;
    roundNanos = clock.nanos();
    // Answers first, since what is read now waits for a turn anyway.
    runAllTasks(MOST_TASK_NANOS);
    int sockets = super.runIo();
    behind |= sockets >= BestTransport.MAX_SOCKETS_PER_ROUND;
    return sockets;
  }

  /** Announces the sleep before the last look at the tasks, so that no wake-up is lost. */
  private void sleepUntil(long untilNanos) {
    long nanos = untilNanos - clock.nanos();
    if (nanos > 0) {
      wakeNanos = untilNanos;
      sleeper = Thread.currentThread();
      if (!hasTasks()) {
        LockSupport.parkNanos(nanos);
      }
      sleeper = null;
    }
  }
}
