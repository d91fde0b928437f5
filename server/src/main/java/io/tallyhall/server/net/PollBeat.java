package io.tallyhall.server.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes a busy I/O thread look at its sockets on a beat. Waking a thread costs its sender and
 * itself about as much as the frame, so between beats it sleeps where no packet or task wakes it.
 */
final class PollBeat implements IoHandler {
  static final long BEAT_NANOS = 500_000;

  /** Below this the delay buys too little. */
  private static final int LEAST_EVENTS_PER_BEAT = 3;

  private static final long WINDOW_NANOS = 20_000_000;

  private final IoHandler poller;
  private final LongSupplier nanos;
  private final LongConsumer sleep;
  private long lastPollNanos;
  private long windowStartNanos;
  private long events;
  private boolean busy;

  PollBeat(IoHandler poller) {
    this(poller, System::nanoTime, LockSupport::parkNanos);
  }

  PollBeat(IoHandler poller, LongSupplier nanos, LongConsumer sleep) {
    this.poller = poller;
    this.nanos = nanos;
    this.sleep = sleep;
    this.windowStartNanos = nanos.getAsLong();
  }

  @Override
  public int run(IoHandlerContext context) {
    long now = nanos.getAsLong();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      busy = events * BEAT_NANOS >= LEAST_EVENTS_PER_BEAT * (now - windowStartNanos);
      windowStartNanos = now;
      events = 0;
    }
    long waitNanos = busy && context.canBlock() ? lastPollNanos + BEAT_NANOS - now : 0;
    if (waitNanos > 0) {
      sleep.accept(waitNanos);
    }
    lastPollNanos = now + Math.max(0, waitNanos);
    int handled = poller.run(context);
    events += handled;
    return handled;
  }

  @Override
  public void initialize() {
    poller.initialize();
  }

  @Override
  public void prepareToDestroy() {
    poller.prepareToDestroy();
  }

  @Override
  public void destroy() {
    poller.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return poller.register(handle);
  }

  @Override
  public void wakeup() {
    poller.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return poller.isCompatible(handleType);
  }
}
