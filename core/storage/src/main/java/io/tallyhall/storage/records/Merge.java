package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Merges some files of one window into one, in a worker, a step at a time. */
final class Merge {
  /** How a step ended; the last has the merged file, unless no record could be read. */
  record Step(List<BadBlock> badBlocks, Optional<List<RecordFile>> output) {}

  final List<RecordFile> inputs;
  final long records;

  private final long id;
  private final FileBatch batch;
  private final List<BadBlock> badBlocks = new ArrayList<>();

  /** A binary heap with the least position on top, and of equal ones the newest. */
  private final FileCursor[] heap;

  private int cursors;
  private @Nullable RecordFileWriter writer;

  Merge(List<RecordFile> inputs, long id, FileBatch batch) {
    this.inputs = inputs;
    this.id = id;
    this.batch = batch;
    records = inputs.stream().mapToLong(file -> file.summary.records()).sum();
    heap = new FileCursor[inputs.size()];
  }

  long bytes() {
    return inputs.stream().mapToLong(file -> file.summary.fileBytes()).sum();
  }

  Step step(int maxRecords) throws IOException {
    try {
      if (writer == null) {
        writer = batch.begin(id, inputs.getFirst().summary.windowMs(), records);
        start();
      }
      copy(writer, maxRecords);
      Step step =
          new Step(
              List.copyOf(badBlocks),
              cursors == 0 ? Optional.of(batch.finish()) : Optional.empty());
      badBlocks.clear();
      return step;
    } catch (Disk.FullException e) {
      batch.abandon();
      throw e;
    }
  }

  private void start() {
    for (RecordFile input : inputs) {
      FileCursor cursor = new FileCursor(input, Bounds.ALL, badBlocks);
      if (cursor.next()) {
        heap[cursors++] = cursor;
      }
    }
    for (int i = cursors / 2 - 1; i >= 0; i--) {
      sink(i);
    }
  }

  private void copy(RecordFileWriter output, int maxRecords) throws IOException {
    for (int i = 0; i < maxRecords && cursors > 0; i++) {
      FileCursor least = heap[0];
      if (output.accepts(least)) {
        output.add(least);
      }
      if (!least.next()) {
        heap[0] = heap[--cursors];
      }
      sink(0);
    }
  }

  private void sink(int from) {
    FileCursor sinking = heap[from];
    int at = from;
    for (int child = 2 * at + 1; child < cursors; child = 2 * at + 1) {
      if (child + 1 < cursors && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], sinking)) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = sinking;
  }

  private static boolean precedes(Row one, Row other) {
    int order = one.compareTo(other.workspace, other.keyHigh, other.keyLow);
    return order != 0 ? order < 0 : one.endedAtMs > other.endedAtMs;
  }
}
