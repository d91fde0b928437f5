package io.tallyhall.storage.records;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/** Frees large files one at a time and in small steps, so that the log's syncs pass between. */
final class Deletions {
  /** Blocks. */
  interface Deletion {
    void deleteFrom(Disk disk) throws IOException;
  }

  private static final long BYTES_PER_MS = 256 << 10;
  private static final long STEP_BYTES = 4 << 20;

  private final Environment environment;
  private final Queue<RecordFile> large = new ArrayDeque<>();

  Deletions(Environment environment) {
    this.environment = environment;
  }

  void addSmall(Deletion deletion) {
    run(Workers.Lane.MERGE, deletion, () -> {});
  }

  void add(RecordFile file) {
    if (file.summary.fileBytes() < BYTES_PER_MS) {
      addSmall(file::delete);
      return;
    }
    large.add(file);
    if (large.size() == 1) {
      beginOldest();
    }
  }

  private void beginOldest() {
    step(large.element(), large.element().summary.fileBytes());
  }

  private void step(RecordFile file, long bytes) {
    if (bytes <= STEP_BYTES) {
      run(Workers.Lane.MERGE, file::delete, () -> restAfter(bytes, this::deleted));
      return;
    }
    long left = bytes - STEP_BYTES;
    // Between the steps of a merge, its inputs would be freed more slowly than it writes.
    run(
        Workers.Lane.EXPORT,
        disk -> disk.freeBeyond(file.name(), left),
        () -> restAfter(STEP_BYTES, () -> step(file, left)));
  }

  private void restAfter(long freedBytes, Runnable then) {
    environment.timers().after(freedBytes / BYTES_PER_MS, then);
  }

  private void deleted() {
    large.remove();
    if (!large.isEmpty()) {
      beginOldest();
    }
  }

  private void run(Workers.Lane lane, Deletion deletion, Runnable then) {
    environment
        .workers()
        .submit(
            lane,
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
