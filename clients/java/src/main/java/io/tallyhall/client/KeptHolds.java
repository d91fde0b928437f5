package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Request;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's unsettled reservations, which are settled when it closes or the JVM exits. */
final class KeptHolds {
  private final IdentityHashMap<CompletableFuture<Void>, HoldKeeper> running =
      new IdentityHashMap<>();
  private final long exitPatienceMs;
  private @Nullable Thread exitHook;
  private boolean closed;

  /**
   * @param exitPatienceMs how long an exit may be delayed, since it may have been called for on the
   *     very thread that settles
   */
  KeptHolds(long exitPatienceMs) {
    this.exitPatienceMs = exitPatienceMs;
  }

  synchronized int size() {
    return running.size();
  }

  /** Starts the steps, which closing then waits for. Null, with nothing started, once closed. */
  @Nullable CompletableFuture<Void> run(
      HoldKeeper keeper, Supplier<CompletableFuture<Void>> steps) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    synchronized (this) {
      if (closed) {
        return null;
      }
      if (exitHook == null) {
        Thread hook = new Thread(this::settleBeforeExit, "tallyhall-exit");
        exitHook = hook;
        unlessExiting(() -> Runtime.getRuntime().addShutdownHook(hook));
      }
      running.put(ended, keeper);
    }
    var unused =
        steps
            .get()
            .whenComplete(
                (nothing, failure) -> {
                  forget(ended);
                  ended.complete(null);
                });
    return ended;
  }

  /** Takes no more, and waits until those it has are settled, and returns what was given up on. */
  List<Request.Decide> close() {
    Thread hook;
    synchronized (this) {
      closed = true;
      hook = exitHook;
    }
    List<Request.Decide> unbilled = settleAll(Long.MAX_VALUE);
    if (hook != null) {
      unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(hook));
    }
    return unbilled;
  }

  private void settleBeforeExit() {
    List<Request.Decide> unbilled = settleAll(exitPatienceMs);
    if (!unbilled.isEmpty()) {
      // Logging has an exit hook too, and may have shut down already.
      System.err.println("tallyhall: " + new UnbilledException(unbilled).getMessage());
    }
  }

  private List<Request.Decide> settleAll(long patienceMs) {
    List<HoldKeeper> keepers;
    CompletableFuture<Void> all;
    synchronized (this) {
      keepers = running.values().stream().distinct().toList();
      all = CompletableFuture.allOf(running.keySet().toArray(CompletableFuture<?>[]::new));
    }
    keepers.forEach(HoldKeeper::close);
    all.completeOnTimeout(null, patienceMs, MILLISECONDS).join();
    return keepers.stream().flatMap(keeper -> keeper.unbilled().stream()).toList();
  }

  private synchronized void forget(CompletableFuture<Void> ended) {
    running.remove(ended);
  }

  private static void unlessExiting(Runnable changeOfHooks) {
    try {
      changeOfHooks.run();
    } catch (IllegalStateException exiting) {
      // The hooks have been started already.
    }
  }
}
