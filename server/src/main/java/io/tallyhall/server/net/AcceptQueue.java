package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * The kernel's queue of a port's new connections. Callers that hang up at their timeout connect
 * again, and behind a standing queue each connection is dead by the time that it is accepted. So
 * while that goes on the queue is short, and the kernel has the other callers try again later.
 */
public final class AcceptQueue {
  private static final AttributeKey<AcceptQueue> OF_LISTENER = AttributeKey.valueOf("queue");

  /** Linux queues one more. A full thread accepts one connection in each of its rounds. */
  private static final int SHORT = 1;

  private static final long LOOK_MS = 400;

  // Between two looks.
  private static final int LOSSES_TO_SHORTEN = 32;
  private static final int LOSSES_TO_STAY_SHORT = 4;

  private final Channel listener;
  private final IntConsumer resize;
  private final AtomicInteger losses = new AtomicInteger();
  private boolean wereMany;
  private int length = NetUtil.SOMAXCONN;

  AcceptQueue(Channel listener, IntConsumer resize) {
    this.listener = listener;
    this.resize = resize;
  }

  /** Without epoll a queue keeps its length. */
  static void watch(Channel listener) {
    if (listener instanceof EpollServerSocketChannel port) {
      listener.attr(OF_LISTENER).set(new AcceptQueue(listener, length -> listen(port, length)));
    }
  }

  /** On its thread, which is full: this connection's caller has not waited for its answer. */
  public static void lost(Channel connection) {
    Channel listener = connection.parent();
    AcceptQueue queue = listener == null ? null : listener.attr(OF_LISTENER).get();
    if (queue != null) {
      queue.lost();
    }
  }

  void lost() {
    if (losses.getAndIncrement() == 0) {
      lookLater();
    }
  }

  private void lookLater() {
    var _ = listener.eventLoop().schedule(this::look, LOOK_MS, TimeUnit.MILLISECONDS);
  }

  /** It grows back slowly, since the callers that were put off return together. */
  private void look() {
    int before = length;
    int most = length < NetUtil.SOMAXCONN ? LOSSES_TO_STAY_SHORT : LOSSES_TO_SHORTEN;
    boolean areMany = losses.get() >= most;
    // A process that dies loses its connections once, and a storm goes on.
    boolean isStorm = areMany && (wereMany || length < NetUtil.SOMAXCONN);
    wereMany = areMany;
    length = isStorm ? SHORT : Math.min(2 * length, NetUtil.SOMAXCONN);
    if (length != before && listener.isActive()) {
      resize.accept(length);
    }
    // While it is not 0, a look is due.
    boolean looksAgain = areMany || length < NetUtil.SOMAXCONN;
    losses.set(looksAgain ? 1 : 0);
    if (looksAgain) {
      lookLater();
    }
  }

  private static void listen(EpollServerSocketChannel port, int length) {
    try {
      new Socket(port.fd().intValue()).listen(length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
