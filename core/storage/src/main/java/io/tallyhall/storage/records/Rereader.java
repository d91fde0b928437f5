package io.tallyhall.storage.records;

import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import java.util.List;

/** Tries the {@link UnreadableBlocks} again, so that a loss ends with the error that caused it. */
final class Rereader {
  static final long INTERVAL_MS = 1_000;

  private static final int BLOCKS_PER_JOB = 64;

  private final Workers workers;
  private final Catalog catalog;
  private boolean reading;

  Rereader(Workers workers, Catalog catalog) {
    this.workers = workers;
    this.catalog = catalog;
  }

  void run() {
    if (reading || catalog.unreadable().isEmpty()) {
      return;
    }
    reading = true;
    List<BadBlock> tried = catalog.unreadable().nextToTry(BLOCKS_PER_JOB);
    List<RecordFile> files = tried.stream().map(BadBlock::file).toList();
    catalog.retain(files);
    workers.submit(
        Workers.Lane.READ,
        () -> tried.stream().flatMap(bad -> bad.readAgain().stream()).toList(),
        stillBad -> {
          reading = false;
          List<BadBlock> passed = tried.stream().filter(bad -> !stillBad.contains(bad)).toList();
          // A block that can be read may yet fail its checksum.
          catalog.report(stillBad.stream().filter(bad -> !bad.readFailed()).toList());
          catalog.readAgain(passed);
          catalog.release(files);
          if (!passed.isEmpty()) {
            run();
          }
        },
        DiskFailures::stopUnlessFull);
  }
}
