package io.tallyhall.storage.records;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Memory;
import io.tallyhall.storage.LargeFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Files that a worker writes one after another, and that are kept or thrown away together. */
final class FileBatch {
  private final Environment environment;
  private final int blockBytes;
  private final int syncEveryBytes;
  private final List<RecordFile> finished = new ArrayList<>();
  private @Nullable RecordFileWriter writer;

  FileBatch(Environment environment, int blockBytes) {
    this(environment, blockBytes, LargeFileWriter.SYNC_EVERY_BYTES);
  }

  /** With the usual syncs, a copy spent two thirds of its time waiting for them. */
  static FileBatch forImport(Environment environment, int blockBytes) {
    return new FileBatch(environment, blockBytes, 4 * LargeFileWriter.SYNC_EVERY_BYTES);
  }

  private FileBatch(Environment environment, int blockBytes, int syncEveryBytes) {
    this.syncEveryBytes = syncEveryBytes;
    this.environment = environment;
    this.blockBytes = blockBytes;
  }

  /** {@code expectedRecords} sizes the filter; a wrong guess costs only memory or reads. */
  RecordFileWriter begin(long id, long windowMs, long expectedRecords) throws IOException {
    return begin(
        id, Window.of(windowMs), memory -> BloomFilter.forRecords(memory, expectedRecords), 0);
  }

  RecordFileWriter begin(
      long id, Window window, Function<Memory, KeyFilter.Builder> filter, long origin)
      throws IOException {
    RecordFileWriter begun = begin(id, window, origin);
    begun.useFilter(filter.apply(memory()));
    return begun;
  }

  /** The caller gives it a filter before it is finished. */
  RecordFileWriter begin(long id, Window window, long origin) throws IOException {
    finish();
    writer =
        new RecordFileWriter(environment.disk(), id, window, origin, blockBytes, syncEveryBytes);
    return writer;
  }

  Memory memory() {
    return environment.memory();
  }

  /** Hands over the files that are finished, which are then no part of the batch. */
  List<RecordFile> takeFinished() {
    List<RecordFile> taken = List.copyOf(finished);
    finished.clear();
    return taken;
  }

  /** All the files, durable. Empty ones are left out. */
  List<RecordFile> finish() throws IOException {
    if (writer != null && writer.isEmpty()) {
      writer.abandon();
    } else if (writer != null) {
      finished.add(writer.finish());
    }
    writer = null;
    return finished;
  }

  FileBatch abandon() throws IOException {
    if (writer != null) {
      writer.abandon();
      writer = null;
    }
    while (!finished.isEmpty()) {
      finished.removeLast().delete(environment.disk());
    }
    return this;
  }
}
