package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A costly response that is the same for every caller. One is made at a time, and all who ask
 * meanwhile share the next, so none gets one that was begun before it asked. Any thread may ask.
 */
final class SharedReply {
  static final int MAX_WAITING = 4_096;

  /** However many ask, the decision thread is then asked at most 20 times a second. */
  private static final Executor AFTER_A_REST =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, HttpCall.OFF_THREAD);

  /** Gathers what the response needs, then hands over how to write it. */
  interface Maker {
    void make(Consumer<Supplier<FullHttpResponse>> gathered);
  }

  private final Maker maker;
  private final Executor next;
  private List<Consumer<FullHttpResponse>> waiting = new ArrayList<>();
  private boolean making;

  SharedReply(Maker maker) {
    this(maker, AFTER_A_REST);
  }

  SharedReply(Maker maker, Executor next) {
    this.maker = maker;
    this.next = next;
  }

  void serve(HttpCall call) {
    ask(call::replyFromAnyThread);
  }

  synchronized void ask(Consumer<FullHttpResponse> caller) {
    if (waiting.size() >= MAX_WAITING) {
      caller.accept(Responses.busy(MAX_WAITING + " calls already wait for this answer"));
      return;
    }
    waiting.add(caller);
    if (!making) {
      making = true;
      begin();
    }
  }

  private synchronized void begin() {
    List<Consumer<FullHttpResponse>> callers = waiting;
    waiting = new ArrayList<>();
    maker.make(writer -> share(writer, callers));
  }

  private void share(Supplier<FullHttpResponse> writer, List<Consumer<FullHttpResponse>> callers) {
    try {
      FullHttpResponse response = writer.get();
      callers.forEach(caller -> caller.accept(response.retainedDuplicate()));
      response.release();
    } finally {
      end();
    }
  }

  private synchronized void end() {
    making = !waiting.isEmpty();
    if (making) {
      next.execute(this::begin);
    }
  }
}
