package io.tallyhall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;

/** Time for the steps of a hold, which may outlive their client's thread. */
final class Delays {
  private Delays() {}

  static CompletableFuture<Void> after(long ms) {
    return new CompletableFuture<Void>().completeOnTimeout(null, Math.max(1, ms), MILLISECONDS);
  }

  /** Never goes back. */
  static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
