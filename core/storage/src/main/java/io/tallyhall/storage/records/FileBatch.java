package io.tallyhall.storage.records;

import io.tallyhall.platform.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Files that a worker writes one after another, and that are kept or thrown away together. */
final class FileBatch {
  private final Environment environment;
  private final int blockBytes;
  private final List<RecordFile> finished = new ArrayList<>();
  private @Nullable RecordFileWriter writer;

  FileBatch(Environment environment, int blockBytes) {
    this.environment = environment;
    this.blockBytes = blockBytes;
  }

  RecordFileWriter begin(long id, long windowMs, long expectedRecords) throws IOException {
    finish();
    writer = new RecordFileWriter(environment, id, windowMs, expectedRecords, blockBytes);
    return writer;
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
