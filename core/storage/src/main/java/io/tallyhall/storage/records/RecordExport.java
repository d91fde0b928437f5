package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records within some bounds, in chunks: all that were put before the export began, and perhaps
 * some put just after.
 */
public final class RecordExport {
  /** About what a record takes beside its payload. */
  static final int ROW_BYTES = 18;

  private final Workers workers;
  private final Catalog catalog;
  private final Bounds bounds;
  private final int chunkBytes;
  private @Nullable List<RecordFile> view;
  private @Nullable Runnable awaitingView;
  private long[] agesAtViewMs = new long[0];
  private long damageAtView;
  private long forgottenThroughMs;
  private boolean incomplete;
  private boolean lossesAllowed;
  private boolean reading;
  private boolean closed;
  private long fromMs = Long.MIN_VALUE;
  private long throughMs = Long.MAX_VALUE;

  // Used by one worker at a time.
  private final List<BadBlock> badBlocks = new ArrayList<>();
  private @Nullable FileCursor cursor;
  private int fileNumber;
  private long chunks;
  private int runRecords;
  private int skippedBytes;

  RecordExport(Workers workers, Catalog catalog, Bounds bounds, int blockBytes) {
    this.workers = workers;
    this.catalog = catalog;
    this.bounds = bounds;
    chunkBytes = blockBytes * FileCursor.BLOCKS_PER_READ;
  }

  /**
   * Reads the next chunk, of about 128 KB at most, or nothing at the end. One call at a time. Fails
   * with {@link DamagedException} if a record may be missing.
   */
  public void next(Consumer<Optional<byte[]>> done, Consumer<IOException> failed) {
    inWorker(this::read, done, failed);
  }

  /**
   * As {@link #next}, for up to that many steps of a scan. The export may be scanned several times.
   */
  public void next(
      RecordScan scan,
      int maxSteps,
      Consumer<List<RecordScan.Step>> done,
      Consumer<IOException> failed) {
    inWorker(
        files -> {
          List<RecordScan.Step> steps = new ArrayList<>();
          do {
            steps.add(scan.step(files, bounds, chunkBytes, forgottenThroughMs, badBlocks));
          } while (steps.size() < maxSteps && !steps.getLast().last());
          return steps;
        },
        done,
        failed);
  }

  private <T> void inWorker(
      Function<List<RecordFile>, T> read, Consumer<T> done, Consumer<IOException> failed) {
    List<RecordFile> files = view;
    if (closed) {
      return;
    }
    if (files == null) {
      awaitingView = () -> inWorker(read, done, failed);
      return;
    }
    reading = true;
    workers.submit(
        Workers.Lane.EXPORT,
        () -> read.apply(files),
        chunk -> {
          reading = false;
          catalog.report(badBlocks);
          incomplete |= !badBlocks.isEmpty() && catalog.damageCount() != damageAtView;
          badBlocks.clear();
          if (closed) {
            catalog.release(files);
          } else if (incomplete && !lossesAllowed) {
            failed.accept(new DamagedException("records within " + bounds + " were lost"));
          } else {
            done.accept(chunk);
          }
        },
        DiskFailures::stopUnlessFull);
  }

  /** Lets go of the files. Must be called, and may be at any time; no callback runs after it. */
  public void close() {
    if (!closed && !reading && view != null) {
      catalog.release(view);
    }
    closed = true;
  }

  /** For a salvage: gives the records that are left, where it would fail for the lost ones. */
  public void allowLosses() {
    lossesAllowed = true;
  }

  void keepOnly(long endedFromMs, long endedThroughMs) {
    fromMs = endedFromMs;
    throughMs = endedThroughMs;
  }

  /** Called once the recent tables are in files. */
  void takeView(long sinceMark) {
    if (closed) {
      return;
    }
    view =
        catalog.files().stream()
            .filter(file -> file.mark >= sinceMark && file.summary.bounds().overlaps(bounds))
            .filter(file -> file.summary.newestMs() >= fromMs)
            .toList();
    catalog.retain(view);
    agesAtViewMs = view.stream().mapToLong(catalog::ageMs).toArray();
    damageAtView = catalog.damageCount();
    forgottenThroughMs = catalog.forgottenThroughMs();
    incomplete = catalog.isLost(bounds);
    if (awaitingView != null) {
      awaitingView.run();
    }
  }

  private Optional<byte[]> read(List<RecordFile> files) {
    skippedBytes = 0;
    while (fileNumber < files.size()) {
      RecordFile file = files.get(fileNumber);
      long ageMs = agesAtViewMs[fileNumber];
      if (cursor == null) {
        cursor = new FileCursor(file, bounds, badBlocks);
        double share = (double) cursor.bytesLeft() / file.summary.blockBytes();
        runRecords =
            Math.clamp((long) (share * file.summary.records()), 1, (int) RecordFile.MAX_RECORDS);
      }
      Blocks.Writer block = new Blocks.Writer(file.summary.windowMs());
      if (!fill(block, cursor)) {
        cursor = null;
        fileNumber++;
      }
      if (block.size() > 0 || skippedBytes >= chunkBytes) {
        if (block.size() > 0) {
          block.endBlock();
        }
        ExportChunk chunk =
            new ExportChunk(
                chunks++,
                file.summary.windowMs(),
                runRecords,
                forgottenThroughMs,
                block.toArray(),
                ageMs);
        runRecords = 0;
        return Optional.of(chunk.encode());
      }
    }
    return chunks == 0 && forgottenThroughMs != 0
        ? Optional.of(new ExportChunk(chunks++, 0, 0, forgottenThroughMs, new byte[0]).encode())
        : Optional.empty();
  }

  /** False if the file has no more. */
  private boolean fill(Blocks.Writer block, FileCursor rows) {
    while (block.size() + skippedBytes < chunkBytes) {
      if (!rows.next()) {
        return false;
      }
      if (rows.endedAtMs < fromMs || rows.endedAtMs > throughMs) {
        skippedBytes += ROW_BYTES + rows.payloadLength;
      } else if (rows.isWithin(bounds)) {
        block.add(rows);
      }
    }
    return true;
  }
}
