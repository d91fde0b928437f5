package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Request;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's unsettled reservations, which are settled when it closes. */
final class KeptHolds {
  private final IdentityHashMap<CompletableFuture<Void>, HoldKeeper> running =
      new IdentityHashMap<>();
  private boolean closing;
  private boolean closed;

  /** Gives their work a moment to end. From now on they resend for no more than one timeout. */
  static void letWorkEnd(List<HoldKeeper> keepers) {
    keepers.forEach(HoldKeeper::close);
    await(keepers.stream().map(keeper -> keeper.workEnded), HoldKeeper.GRACE_MS);
  }

  /**
   * Waits until all that they have counted is billed or logged. The wait is bounded, since an exit
   * may have been called for on the very thread that settles.
   */
  static void billNow(List<HoldKeeper> keepers) {
    long patienceMs = keepers.stream().mapToLong(HoldKeeper::longestBillMs).max().orElse(0);
    IdentityHashMap<HoldKeeper, CompletableFuture<Void>> bills = new IdentityHashMap<>();
    keepers.forEach(keeper -> bills.put(keeper, keeper.billNow()));
    await(bills.values().stream(), patienceMs);
    bills.forEach(
        (keeper, billed) -> {
          if (!billed.isDone()) {
            keeper.logOwed();
          }
        });
  }

  synchronized int size() {
    return running.size();
  }

  /** Starts a new reservation's steps, unless closing has begun. */
  boolean start(HoldKeeper keeper, Supplier<CompletableFuture<Void>> steps) {
    return run(keeper, true, steps) != null;
  }

  /** Starts further steps of a reservation. Null, with nothing started, once closed. */
  @Nullable CompletableFuture<Void> resume(
      HoldKeeper keeper, Supplier<CompletableFuture<Void>> steps) {
    return run(keeper, false, steps);
  }

  /** Takes no more, bills all that the client's work has counted, and returns what was given up. */
  List<Request.Decide> close(TallyhallClient client) {
    Set<HoldKeeper> keepers = new LinkedHashSet<>();
    synchronized (this) {
      closing = true;
      keepers.addAll(running.values());
    }
    letWorkEnd(List.copyOf(keepers));
    ExitHook.UNSETTLED.stream().filter(keeper -> keeper.isOf(client)).forEach(keepers::add);
    billNow(List.copyOf(keepers));
    IdentityHashMap<CompletableFuture<Void>, HoldKeeper> last;
    synchronized (this) {
      closed = true;
      last = new IdentityHashMap<>(running);
    }
    keepers.addAll(last.values());
    billNow(List.copyOf(last.values()));
    await(last.keySet().stream(), client.longestBillMs());
    return keepers.stream().flatMap(keeper -> keeper.unbilled().stream()).toList();
  }

  private @Nullable CompletableFuture<Void> run(
      HoldKeeper keeper, boolean isNew, Supplier<CompletableFuture<Void>> steps) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    synchronized (this) {
      if (isNew ? closing : closed) {
        return null;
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

  private synchronized void forget(CompletableFuture<Void> ended) {
    running.remove(ended);
  }

  private static void await(Stream<CompletableFuture<Void>> futures, long ms) {
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, ms, MILLISECONDS)
        .join();
  }
}
