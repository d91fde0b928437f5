package io.tallyhall.bench.load;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** Works through unmeasured calls on a lane, with a bounded number under way. */
final class UnmeasuredCalls {
  private static final long TIMEOUT_MS = 60_000;

  final CompletableFuture<Void> done = new CompletableFuture<>();

  private final Lane lane;
  private final Iterator<UnmeasuredCall> calls;
  private final int window;
  private int underWay;
  private boolean filling;

  UnmeasuredCalls(Lane lane, Iterator<UnmeasuredCall> calls, int window) {
    this.lane = lane;
    this.calls = calls;
    this.window = window;
  }

  /** A loop rather than recursion, since a request can be answered as it is sent. */
  void fill() {
    if (filling) {
      return;
    }
    filling = true;
    try {
      while (underWay < window && !done.isDone() && calls.hasNext()) {
        send(calls.next());
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
    filling = false;
    if (underWay == 0) {
      done.complete(null);
    }
  }

  private void send(UnmeasuredCall call) {
    long sentAt = lane.now();
    underWay++;
    lane.unmeasuredClient
        .resender()
        .send(
            call.request(),
            TIMEOUT_MS,
            answer -> {
              underWay--;
              try {
                call.listener().answered(answer, sentAt, lane.now());
              } catch (RuntimeException e) {
                done.completeExceptionally(e);
              }
              fill();
            });
  }
}
