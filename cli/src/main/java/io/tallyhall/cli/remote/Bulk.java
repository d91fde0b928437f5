package io.tallyhall.cli.remote;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one call per item, many at a time, with a line of progress every second. */
final class Bulk {
  private static final int CALLS_AT_ONCE = 128;

  interface Step<T> {
    void run(T item) throws IOException;
  }

  interface Read<T> {
    @Nullable T of(String workspace) throws IOException;
  }

  private Bulk() {}

  /** What was read of each workspace, sorted by name, leaving out those that gave null. */
  static <T> Map<String, T> readEach(List<String> workspaces, PrintWriter progress, Read<T> read)
      throws IOException {
    Map<String, T> results = new ConcurrentSkipListMap<>();
    forEach(
        workspaces,
        "workspaces",
        progress,
        workspace -> {
          try {
            T result = read.of(workspace);
            if (result != null) {
              results.put(workspace, result);
            }
          } catch (IOException e) {
            throw new IOException(workspace + ": " + e.getMessage(), e);
          }
        });
    return results;
  }

  /** The first failure stops the rest, and is thrown once the calls under way have ended. */
  static <T> void forEach(List<T> items, String noun, PrintWriter progress, Step<T> step)
      throws IOException {
    AtomicInteger done = new AtomicInteger();
    Supplier<String> count =
        () -> TextTable.grouped(done.get()) + " of " + TextTable.grouped(items.size()) + " " + noun;
    try (var ticker = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          ticker.scheduleAtFixedRate(() -> progress.println(count.get()), 1, 1, TimeUnit.SECONDS);
      forEach(
          items,
          CALLS_AT_ONCE,
          item -> {
            step.run(item);
            done.incrementAndGet();
          });
    } catch (IOException e) {
      throw new IOException("stopped after " + count.get() + ": " + e.getMessage(), e);
    }
  }

  /** The same without progress, and with that many at a time. */
  static <T> void forEach(List<T> items, int atOnce, Step<T> step) throws IOException {
    AtomicInteger next = new AtomicInteger();
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Runnable worker =
        () -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < items.size(); ) {
              step.run(items.get(i));
            }
          } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          }
        };
    try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < atOnce; i++) {
        workers.execute(worker);
      }
    }
    Throwable first = failure.get();
    if (first != null) {
      throw first instanceof IOException known ? known : new IOException(first.getMessage(), first);
    }
  }
}
