package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Merges some files, in a worker, a step at a time. */
final class Merge {
  /**
   * @param window holds the windows of all the inputs
   * @param closes the output is closed files of a bounded size, and otherwise one open file
   * @param cuts in order; no output file has positions on both sides of one
   */
  record Plan(List<RecordFile> inputs, Window window, boolean closes, List<Position> cuts) {
    /** For files of one window and kind, which the output keeps. */
    static Plan plain(List<RecordFile> inputs) {
      FileSummary first = inputs.getFirst().summary;
      return new Plan(inputs, first.window(), first.closed(), List.of());
    }
  }

  /** How a step ended; the last has the merged files. */
  record Step(List<BadBlock> badBlocks, Optional<List<RecordFile>> output, boolean givenUp) {}

  final List<RecordFile> inputs;
  final long records;

  /** The store's {@link RecentRecords#filedRecords} when the merge was chosen. */
  final long filedBefore;

  private final Plan plan;
  private final long mostWeight;
  private final FileBatch batch;
  private final ArrayDeque<Position> cuts;
  private final ArrayDeque<Bounds> dropped;
  private final long keptRecords;
  private final long memoryBytes;
  private final List<BadBlock> badBlocks = new ArrayList<>();

  /** Blocks that the output can do without, even if they are sound. */
  private final Set<BadBlock> dispensable = new HashSet<>();

  private final MergedRows rows = new MergedRows();
  private @Nullable RecordFileWriter writer;
  private long nextId;
  private boolean begun;

  /** The output leaves out the records of {@code dropped}, which is in order. */
  Merge(
      Plan plan,
      List<Bounds> dropped,
      long closedWeight,
      long filedBefore,
      LongUnaryOperator reserveIds,
      FileBatch batch) {
    this.plan = plan;
    this.dropped = new ArrayDeque<>(dropped);
    this.filedBefore = filedBefore;
    this.batch = batch;
    inputs = plan.inputs();
    cuts = new ArrayDeque<>(plan.cuts());
    mostWeight = plan.closes() ? closedWeight : Long.MAX_VALUE;
    for (RecordFile file : inputs) {
      file.badBlocks.forEach(block -> dispensable.add(new BadBlock(file, block, true)));
    }
    records = inputs.stream().mapToLong(file -> file.summary.records()).sum();
    keptRecords = kept(dropped, FileSummary::records);
    memoryBytes = kept(dropped, FileSummary::memoryBytes);
    nextId = reserveIds.applyAsLong(plan.closes() ? records : 1);
  }

  /** The output takes about as much as its inputs at most, and they stay until it is whole. */
  long memoryBytes() {
    return memoryBytes;
  }

  /** A copy of one file passes over damage, since it may be all that saves the rest. */
  private boolean mustWaitFor(BadBlock bad) {
    return (bad.readFailed() || inputs.size() > 1)
        && !dispensable.contains(new BadBlock(bad.file(), bad.block(), true));
  }

  Step step(int maxRecords) throws IOException {
    if (!begun) {
      begun = true;
      for (List<RecordFile> chain : MergedRows.chains(inputs)) {
        rows.add(
            chain.stream().map(file -> new FileCursor(file, Bounds.ALL, badBlocks)).iterator());
      }
    }
    copy(maxRecords);
    List<BadBlock> skipped = List.copyOf(badBlocks);
    badBlocks.clear();
    if (skipped.stream().anyMatch(this::mustWaitFor)) {
      // The disk may be mended, and the inputs may be the only copy.
      batch.abandon();
      return new Step(skipped, Optional.empty(), true);
    }
    return new Step(
        skipped, rows.isEmpty() ? Optional.of(batch.finish()) : Optional.empty(), false);
  }

  /** Blocks. */
  void deleteOutput() throws IOException {
    batch.abandon();
  }

  private void copy(int maxRecords) throws IOException {
    for (int i = 0; i < maxRecords && !rows.isEmpty(); i++) {
      Row least = rows.least();
      if (!isDropped(least) && (writer == null || writer.accepts(least))) {
        writerFor(least).add(least);
      }
      rows.advance();
    }
  }

  private boolean isDropped(Row row) {
    while (!dropped.isEmpty() && row.compareTo(dropped.getFirst().last()) > 0) {
      dropped.removeFirst();
    }
    return !dropped.isEmpty() && row.compareTo(dropped.getFirst().first()) >= 0;
  }

  private RecordFileWriter writerFor(Row row) throws IOException {
    while (!cuts.isEmpty() && row.compareTo(cuts.getFirst()) >= 0) {
      cuts.removeFirst();
      writer = null;
    }
    if (writer == null || (writer.weight() >= mostWeight && writer.mayEndBefore(row))) {
      writer =
          plan.closes()
              ? batch.begin(nextId++, plan.window(), RibbonBuilder::new, 0)
              : batch.begin(nextId++, plan.window().startMs(), keptRecords);
    }
    return writer;
  }

  private long kept(List<Bounds> without, ToLongFunction<FileSummary> amount) {
    return inputs.stream()
        .mapToLong(file -> (long) (amount.applyAsLong(file.summary) * file.shareOutside(without)))
        .sum();
  }
}
