package io.tallyhall.client;

import io.tallyhall.api.Request.Decide;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One scope's calls, each traced under the caller that opened it. */
record HoldCalls(TallyhallClient client, @Nullable CallTracer tracer) {
  /** With a fallback, it is left in doubt after that one's wait. */
  CompletableFuture<Decision> reserve(Decide reserve, @Nullable Fallback fallback) {
    return traced(
        reserve,
        it -> fallback == null ? client.reserveForHold(it) : client.reserveWithin(it, fallback));
  }

  CompletableFuture<Decision> decide(Decide call) {
    return traced(call, client::decideForHold);
  }

  CompletableFuture<Decision> decideWithin(Decide call, long ms) {
    return traced(call, it -> client.decideForHoldWithin(it, ms));
  }

  CompletableFuture<Decision> decideWhile(Decide call, BooleanSupplier wanted) {
    return traced(call, it -> client.decideWhile(it, wanted));
  }

  CompletableFuture<Decision> traced(
      Decide call, Function<Decide, CompletableFuture<Decision>> send) {
    return traced(tracer, call, send);
  }

  static CompletableFuture<Decision> traced(
      @Nullable CallTracer tracer,
      Decide call,
      Function<Decide, CompletableFuture<Decision>> send) {
    if (tracer == null) {
      return send.apply(call);
    }
    var ended = tracer.start(call);
    CompletableFuture<Decision> result = new CompletableFuture<>();
    // Not the result's own stage, which would never run if the caller cancelled it.
    var unused =
        send.apply(call)
            .thenAccept(
                decision -> {
                  try {
                    ended.accept(decision.answer());
                  } finally {
                    result.complete(decision);
                  }
                });
    return result;
  }
}
