package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.Shortage;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes all the chunks of one {@link RecordExport}, in order. After a failure, begin again. */
public final class RecordImport {
  /** The records would make the store full. */
  public static final class NoRoomException extends Disk.FullException {
    private final Shortage.Resource resource;

    NoRoomException(Shortage.Resource resource) {
      super("no room for the records (" + resource.label() + ")");
      this.resource = resource;
    }

    public Shortage.Resource resource() {
      return resource;
    }
  }

  private final Workers workers;
  private final StoreRoom room;
  private final Catalog catalog;
  private final Bounds bounds;
  private final boolean whole;
  private final long damageAtStart;
  private boolean abandoned;
  private boolean installed;
  private long forgottenThroughMs;
  private long reservedBytes;
  private Runnable onInstall = () -> {};

  // Used by one worker at a time.
  private final FileBatch batch;
  private final Map<Long, Long> agesByFileMs = new HashMap<>();
  private @Nullable RecordFileWriter run;
  private @Nullable IOException failure;
  private long runWindowMs;
  private long chunks;

  RecordImport(
      Workers workers,
      Catalog catalog,
      StoreRoom room,
      Bounds bounds,
      boolean whole,
      FileBatch batch) {
    this.room = room;
    this.whole = whole;
    this.workers = workers;
    this.catalog = catalog;
    this.bounds = bounds;
    this.batch = batch;
    damageAtStart = catalog.damageCount();
  }

  /** The action runs in the turn that adds the files, so one save of the catalog has both. */
  void onInstall(Runnable action) {
    onInstall = action;
  }

  /** Several chunks may be under way; {@code done} is for flow control. A bad chunk fails. */
  public void add(byte[] chunk, Runnable done, Consumer<IOException> failed) {
    if (abandoned) {
      return;
    }
    submit(
        jobFor(chunk),
        written -> {
          forgottenThroughMs = written.forgottenThroughMs();
          done.run();
        },
        failed);
  }

  /** When {@code done} runs the records are synced and found. */
  public void finish(Runnable done, Consumer<IOException> failed) {
    submit(
        batch::finish,
        files -> {
          installed = true;
          releaseMemory();
          // What was lost meanwhile may be newer than the export.
          if (whole && catalog.damageCount() == damageAtStart) {
            catalog.forgetLosses(bounds);
          }
          onInstall.run();
          catalog.noteForgotten(forgottenThroughMs);
          catalog.add(files, file -> requireNonNull(agesByFileMs.get(file.id())));
          catalog.whenSaved(
              () -> {
                if (!abandoned) {
                  done.run();
                }
              });
        },
        failed);
  }

  /** Gives up; no callback runs after it. Records that were already added may stay. */
  public void abandon() {
    if (!abandoned && !installed) {
      workers.submit(Workers.Lane.FLUSH, batch::abandon, _ -> {}, DiskFailures::stopUnlessFull);
    }
    abandoned = true;
    releaseMemory();
  }

  /** A chunk that is refused fails in its turn, after those before it. */
  private Workers.Job<ExportChunk> jobFor(byte[] bytes) {
    try {
      ExportChunk chunk = ExportChunk.decode(bytes);
      reservedBytes += room.reserveFor(chunk);
      long id = catalog.reserveIds(1);
      return () -> write(chunk, id);
    } catch (MalformedException | NoRoomException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void releaseMemory() {
    room.importEnded(reservedBytes);
    reservedBytes = 0;
  }

  private <T> void submit(Workers.Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    if (abandoned) {
      return;
    }
    workers.submit(
        Workers.Lane.FLUSH,
        () -> unlessFailed(job),
        result -> {
          if (!abandoned) {
            done.accept(result);
          }
        },
        cause -> {
          if (!(cause instanceof DamagedException)) {
            DiskFailures.stopUnlessFull(cause);
          }
          if (!abandoned) {
            abandon();
            failed.accept(cause);
          }
        });
  }

  private <T> T unlessFailed(Workers.Job<T> job) throws IOException {
    if (failure == null) {
      try {
        return job.run();
      } catch (MalformedException e) {
        failure = new DamagedException("a chunk of records is not valid: " + e.getMessage());
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  private ExportChunk write(ExportChunk chunk, long id) throws IOException {
    if (chunk.block().length == 0
        && chunk.runRecords() == 0
        && chunk.number() == chunks
        && chunks == 0) {
      return chunk;
    }
    if (chunk.runRecords() > 0) {
      runWindowMs = chunk.windowMs();
      run = batch.begin(id, runWindowMs, chunk.runRecords());
      agesByFileMs.put(id, chunk.ageMs());
    }
    if (chunk.number() != chunks++ || run == null || chunk.windowMs() != runWindowMs) {
      throw new MalformedException("it is out of order");
    }
    Blocks.Reader rows = new Blocks.Reader(runWindowMs);
    if (!rows.start(chunk.block(), 0, chunk.block().length)) {
      throw new MalformedException("it fails its checksum");
    }
    while (rows.nextInBlock()) {
      if (!rows.isWithin(bounds) || !run.accepts(rows)) {
        throw new MalformedException(rows.position() + " is out of place");
      }
      run.add(rows);
    }
    return chunk;
  }
}
