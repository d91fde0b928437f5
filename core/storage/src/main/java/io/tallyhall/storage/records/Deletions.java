package io.tallyhall.storage.records;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Deletes files one at a time, and rests after a large one, so that the log's syncs pass between.
 */
final class Deletions {
  /** Blocks. */
  interface Deletion {
    void deleteFrom(Disk disk) throws IOException;
  }

  private static final long BYTES_PER_MS = 256 << 10;

  private record Waiting(Deletion deletion, long bytes) {}

  private final Environment environment;
  private final Queue<Waiting> large = new ArrayDeque<>();

  Deletions(Environment environment) {
    this.environment = environment;
  }

  void add(Deletion deletion, long bytes) {
    if (bytes < BYTES_PER_MS) {
      run(deletion, () -> {});
      return;
    }
    large.add(new Waiting(deletion, bytes));
    if (large.size() == 1) {
      runOldest();
    }
  }

  private void runOldest() {
    Waiting oldest = large.element();
    run(
        oldest.deletion(),
        () -> environment.timers().after(oldest.bytes() / BYTES_PER_MS, this::rested));
  }

  private void rested() {
    large.remove();
    if (!large.isEmpty()) {
      runOldest();
    }
  }

  private void run(Deletion deletion, Runnable then) {
    environment
        .workers()
        .submit(
            Workers.Lane.MERGE,
            () -> {
              deletion.deleteFrom(environment.disk());
              return deletion;
            },
            _ -> then.run(),
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              then.run();
            });
  }
}
