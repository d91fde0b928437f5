package io.tallyhall.node.backup;

import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one import's jobs in order, whatever lane they ask for, and beside those of other imports.
 */
final class JobsInOrder implements Workers {
  private final Workers workers;

  /** Each runs a job, and gives the call of its callback. */
  private List<Supplier<Runnable>> waiting = new ArrayList<>();

  private boolean running;

  JobsInOrder(Workers workers) {
    this.workers = workers;
  }

  @Override
  public <T extends @Nullable Object> void submit(
      Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    waiting.add(
        () -> {
          try {
            T result = job.run();
            return () -> done.accept(result);
          } catch (IOException e) {
            return () -> failed.accept(e);
          }
        });
    runWaiting();
  }

  private void runWaiting() {
    if (running || waiting.isEmpty()) {
      return;
    }
    running = true;
    List<Supplier<Runnable>> jobs = waiting;
    waiting = new ArrayList<>();
    workers.submit(
        Lane.EXPORT,
        () -> jobs.stream().map(Supplier::get).toList(),
        callbacks -> {
          callbacks.forEach(Runnable::run);
          running = false;
          runWaiting();
        },
        DiskFailures::stopUnlessFull);
  }
}
