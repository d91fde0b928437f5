package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * Reads every file about once a day, or more often in a small store, so that rot is mended while
 * other replicas still have the records. It goes from newer files to older ones.
 *
 * <p>Rot seldom comes alone, so after any damage one pass goes a hundred times as fast.
 */
final class Scrubber {
  static final long INTERVAL_MS = 1_000;

  private static final long HURRIED_INTERVAL_MS = 10;
  private static final long STEPS_PER_PASS = TimeUnit.DAYS.toMillis(1) / INTERVAL_MS;
  private static final int LEAST_BLOCKS_PER_STEP = 32;

  private record Findings(List<BadBlock> badBlocks, boolean tailIsBad) {}

  private final Environment environment;
  private final Catalog catalog;
  private final Merger merger;
  private final int blockBytes;

  private long fileId;
  private int block;
  private int filesToHurry;
  private boolean busy;

  Scrubber(Environment environment, int blockBytes, Catalog catalog, Merger merger) {
    this.environment = environment;

    this.blockBytes = blockBytes;
    this.catalog = catalog;
    this.merger = merger;
  }

  void hurry() {
    filesToHurry = catalog.files().size() + 1;
    step();
  }

  void step() {
    if (busy || catalog.files().isEmpty()) {
      return;
    }
    RecordFile file = nextFile();
    long blocks =
        Math.max(LEAST_BLOCKS_PER_STEP, catalog.live().diskBytes / blockBytes / STEPS_PER_PASS + 1);
    int from = file.summary.id() == fileId && block < file.index.blocks() ? block : 0;
    int to = (int) Math.min(file.index.blocks(), from + blocks);
    fileId = file.summary.id();
    block = to;
    busy = true;

    catalog.retain(List.of(file));
    environment
        .workers()
        .submit(
            Workers.Lane.EXPORT,
            () -> read(file, from, to),
            found -> {

              // A merge that has read the file meanwhile has reported what it lacks.
              if (catalog.files().contains(file)) {
                catalog.report(found.badBlocks());
              }
              if (found.tailIsBad()) {
                // The index and the filter are sound in memory, but the next start would lose the
                // file.
                merger.rewrite(Set.of(file.name()));
              }
              catalog.release(List.of(file));
              stepped(to == file.index.blocks());
            },
            DiskFailures::stopUnlessFull);
  }

  private void stepped(boolean endedFile) {
    filesToHurry -= endedFile && filesToHurry > 0 ? 1 : 0;
    // Failed reads may pass, and until then each makes more keys unavailable.
    busy = filesToHurry > 0 && catalog.unreadable().isEmpty();
    if (busy) {
      environment
          .timers()
          .after(
              HURRIED_INTERVAL_MS,
              () -> {
                busy = false;
                step();
              });
    }
  }

  private RecordFile nextFile() {
    List<RecordFile> files = catalog.files();
    if (fileId == 0) {
      // At random, since a node that restarts often must not always begin with the same file.
      return files.get(Math.floorMod(catalog.run(), files.size()));
    }
    Comparator<RecordFile> byId = Comparator.comparingLong(file -> file.summary.id());
    return files.stream()
        .filter(
            file ->
                file.summary.id() < fileId
                    || (file.summary.id() == fileId && block < file.index.blocks()))
        .max(byId)
        .orElseGet(() -> Collections.max(files, byId));
  }

  private static Findings read(RecordFile file, int from, int to) {
    List<BadBlock> badBlocks = new ArrayList<>();
    var cursor =
        new FileCursor(
            file, new Bounds(file.index.first(from), file.index.first(to - 1)), badBlocks);
    while (cursor.hasBlocksLeft()) {
      cursor.startBlock();
    }
    return new Findings(badBlocks, to == file.index.blocks() && !isTailSound(file));
  }

  private static boolean isTailSound(RecordFile file) {
    CRC32C checksum = new CRC32C();
    try {
      long size = file.file.size();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(RecordFile.COPY_BYTES / 2, size));
      for (long at = file.summary.blockBytes(); at < size; at += buffer.capacity()) {
        int length = (int) Math.min(buffer.capacity(), size - at);
        file.file.read(at, buffer.clear().limit(length));
        checksum.update(buffer.array(), 0, length);
      }
    } catch (IOException _) {
      return false;
    }
    return (int) checksum.getValue() == file.summary.checksum();
  }
}
