package io.tallyhall.server.runtime;

import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A stage of a node's start that runs beside the others, on a thread of its own. */
public final class Meanwhile<T> {
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private Meanwhile() {}

  public static <T> Meanwhile<T> begin(String name, Workers.Job<T> stage) {
    Meanwhile<T> begun = new Meanwhile<>();
    Thread.ofPlatform().name(name).daemon().start(() -> begun.run(stage));
    return begun;
  }

  /** Returns or throws what the stage did. */
  public T await() {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw new UncheckedIOException(failure.getMessage(), failure);
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  private void run(Workers.Job<T> stage) {
    try {
      result.complete(stage.run());
    } catch (IOException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }
}
