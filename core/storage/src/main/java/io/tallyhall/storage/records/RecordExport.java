package io.tallyhall.storage.records;

import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The records of a span, in chunks: all that were put before the export began. */
public final class RecordExport {
  /** About what a record takes beside its payload. */
  static final int ROW_BYTES = 18;

  private final Workers workers;
  private final Catalog catalog;
  private final RecordSpan span;
  private final int chunkBytes;
  private final BiFunction<ExportView, List<BadBlock>, ExportView.Chunks> format;
  private @Nullable ExportView view;
  private @Nullable Runnable awaitingView;
  private long damageAtView;
  private boolean incomplete;
  private boolean lossesAllowed;
  private boolean reading;
  private boolean closed;

  // Used by one worker at a time.
  private final List<BadBlock> badBlocks = new ArrayList<>();
  private ExportView.@Nullable Chunks chunks;

  RecordExport(
      Workers workers,
      Catalog catalog,
      RecordSpan span,
      int blockBytes,
      BiFunction<ExportView, List<BadBlock>, ExportView.Chunks> format) {
    this.workers = workers;
    this.catalog = catalog;
    this.span = span;
    this.format = format;
    chunkBytes = blockBytes * FileCursor.BLOCKS_PER_READ;
  }

  /**
   * Reads the next chunk, of about 128 KB at most, or nothing at the end. One call at a time. Fails
   * with {@link DamagedException} if a record may be missing.
   */
  public void next(Consumer<Optional<byte[]>> done, Consumer<IOException> failed) {
    next(1, read -> done.accept(read.stream().findFirst()), failed);
  }

  /** The same for that many chunks. Fewer mean that they are the last. */
  public void next(int count, Consumer<List<byte[]>> done, Consumer<IOException> failed) {
    inWorker(
        taken -> {
          chunks = chunks == null ? format.apply(taken, badBlocks) : chunks;
          List<byte[]> read = new ArrayList<>();
          for (int i = 0; i < count && read.size() == i; i++) {
            chunks.next().ifPresent(read::add);
          }
          return read;
        },
        done,
        failed);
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
        taken -> {
          List<RecordScan.Step> steps = new ArrayList<>();
          do {
            steps.add(scan.step(taken, badBlocks));
          } while (steps.size() < maxSteps && !steps.getLast().last());
          return steps;
        },
        done,
        failed);
  }

  private <T> void inWorker(
      Function<ExportView, T> read, Consumer<T> done, Consumer<IOException> failed) {
    ExportView taken = view;
    if (closed) {
      return;
    }
    if (taken == null) {
      awaitingView = () -> inWorker(read, done, failed);
      return;
    }
    reading = true;
    workers.submit(
        Workers.Lane.EXPORT,
        () -> read.apply(taken),
        chunk -> {
          catalog.report(badBlocks);
          reading = false;
          incomplete |= !badBlocks.isEmpty() && catalog.damageCount() != damageAtView;
          badBlocks.clear();
          if (closed) {
            catalog.release(taken.files());
          } else if (incomplete && !lossesAllowed) {
            failed.accept(new DamagedException("records within " + span.bounds() + " were lost"));
          } else {
            done.accept(chunk);
          }
        },
        DiskFailures::stopUnlessFull);
  }

  /** Lets go of the files. Must be called, and may be at any time; no callback runs after it. */
  public void close() {
    if (!closed && !reading && view != null) {
      catalog.release(view.files());
    }
    closed = true;
  }

  /** For a salvage: gives the records that are left, where it would fail for the lost ones. */
  public void allowLosses() {
    lossesAllowed = true;
  }

  /** Called once the recent tables are in files. It leaves out the files that the taker has. */
  void takeView(long sinceMark, Set<Long> held) {
    if (closed) {
      return;
    }
    List<ExportView.Source> sources =
        catalog
            .live()
            .overlapping(span.bounds())
            .filter(file -> file.mark >= sinceMark && file.summary.newestMs() >= span.fromMs())
            .map(
                file ->
                    new ExportView.Source(
                        file,
                        catalog.ageMs(file),
                        catalog.isSound(file) ? file.summary.fingerprint(span) : 0))
            .filter(source -> !held.contains(source.fingerprint()))
            .toList();
    view = new ExportView(span, sources, catalog.forgottenThroughMs(), chunkBytes);
    catalog.retain(view.files());
    damageAtView = catalog.damageCount();
    incomplete = catalog.mayLack(span);
    if (awaitingView != null) {
      awaitingView.run();
    }
  }
}
