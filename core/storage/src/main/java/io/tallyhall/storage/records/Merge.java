package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Merges some files of one window into one, in a worker, a step at a time. */
final class Merge {
  /** How a step ended; the last has the merged file, unless no record was sound. */
  record Step(List<BadBlock> badBlocks, Optional<List<RecordFile>> output, boolean givenUp) {}

  final List<RecordFile> inputs;
  final long records;

  /** The store's {@link RecentRecords#filedRecords} when the merge was chosen. */
  final long filedBefore;

  private final long id;
  private final FileBatch batch;
  private final List<BadBlock> badBlocks = new ArrayList<>();

  /** Blocks that the output can do without, even if they are sound. */
  private final Set<BadBlock> dispensable = new HashSet<>();

  private final MergedRows rows = new MergedRows();
  private @Nullable RecordFileWriter writer;

  Merge(List<RecordFile> inputs, long filedBefore, long id, FileBatch batch) {
    this.filedBefore = filedBefore;
    this.inputs = inputs;
    this.id = id;
    this.batch = batch;
    for (RecordFile file : inputs) {
      file.badBlocks.forEach(block -> dispensable.add(new BadBlock(file, block, true)));
    }
    records = inputs.stream().mapToLong(file -> file.summary.records()).sum();
  }

  /** The output takes no more than its inputs, which stay until it is whole. */
  long memoryBytes() {
    return inputs.stream().mapToLong(file -> file.summary.memoryBytes()).sum();
  }

  Step step(int maxRecords) throws IOException {
    try {
      if (writer == null) {
        writer = batch.begin(id, inputs.getFirst().summary.windowMs(), records);
        inputs.forEach(input -> rows.add(new FileCursor(input, Bounds.ALL, badBlocks)));
      }
      copy(writer, maxRecords);
      List<BadBlock> skipped = List.copyOf(badBlocks);
      badBlocks.clear();
      if (skipped.stream().anyMatch(bad -> bad.readFailed() && !dispensable.contains(bad))) {
        // The error may pass, and the inputs may be the only copy.
        batch.abandon();
        return new Step(skipped, Optional.empty(), true);
      }
      return new Step(
          skipped, rows.isEmpty() ? Optional.of(batch.finish()) : Optional.empty(), false);
    } catch (Disk.FullException e) {
      batch.abandon();
      throw e;
    }
  }

  private void copy(RecordFileWriter output, int maxRecords) throws IOException {
    for (int i = 0; i < maxRecords && !rows.isEmpty(); i++) {
      Row least = rows.least();
      if (output.accepts(least)) {
        output.add(least);
      }
      rows.advance();
    }
  }
}
