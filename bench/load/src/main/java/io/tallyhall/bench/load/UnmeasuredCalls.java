package io.tallyhall.bench.load;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** Works through errands on a lane, with a bounded number under way. */
final class UnmeasuredCalls {
  private static final long TIMEOUT_MS = 60_000;

  final CompletableFuture<Void> done = new CompletableFuture<>();

  private final Lane lane;
  private final Iterator<UnmeasuredCall> errands;
  private final int window;
  private int underWay;
  private boolean filling;

  UnmeasuredCalls(Lane lane, Iterator<UnmeasuredCall> errands, int window) {
    this.lane = lane;
    this.errands = errands;
    this.window = window;
  }

  /** A loop rather than recursion, since a request can be answered as it is sent. */
  void fill() {
    if (filling) {
      return;
    }
    filling = true;
    try {
      while (underWay < window && !done.isDone() && errands.hasNext()) {
        send(errands.next());
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
    filling = false;
    if (underWay == 0) {
      done.complete(null);
    }
  }

  private void send(UnmeasuredCall errand) {
    long sentAt = lane.now();
    underWay++;
    lane.errandClient
        .resender()
        .send(
            errand.request(),
            TIMEOUT_MS,
            answer -> {
              underWay--;
              try {
                errand.listener().answered(answer, sentAt, lane.now());
              } catch (RuntimeException e) {
                done.completeExceptionally(e);
              }
              fill();
            });
  }
}
