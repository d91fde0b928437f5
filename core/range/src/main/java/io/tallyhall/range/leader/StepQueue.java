package io.tallyhall.range.leader;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps that are in no entry yet, already cut into batches. A command is encoded as it comes,
 * while it is in the cache. The intake bounds the calls here, and each other source its own steps.
 */
final class StepQueue {
  private final ArrayDeque<StepBatch> batches = new ArrayDeque<>();

  /** The buffer of a batch that has been proposed. */
  private @Nullable ByteWriter spare;

  private @Nullable StepBatch newest;
  private int lastBatchSize;
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** When the first step came. There must be one. */
  long oldestNanos() {
    return batches.getFirst().queuedAtNanos(0);
  }

  void add(@Nullable Command command, LogStep step, long queuedAtNanos) {
    if (newest == null || newest.isFull()) {
      newest = new StepBatch(lastBatchSize, spare == null ? new ByteWriter() : spare);
      spare = null;
      batches.add(newest);
    }
    newest.add(command, step, queuedAtNanos);
    size++;
  }

  /** Takes the first batch, whose entry must be made before the next step is added. */
  StepBatch remove() {
    StepBatch batch = batches.remove();
    newest = batches.peekLast();
    size -= batch.size();
    lastBatchSize = batch.size();
    spare = batch.buffer();
    return batch;
  }

  /** Drops the steps that have waited too long, and tells them. */
  void shedLate(long nowNanos) {
    boolean anyLate = false;
    for (StepBatch batch : batches) {
      anyLate |= batch.hasLateStep(nowNanos);
    }
    if (!anyLate) {
      return;
    }
    List<StepBatch> before = List.copyOf(batches);
    List<LogStep> late = new ArrayList<>();
    batches.clear();
    newest = null;
    size = 0;
    for (StepBatch batch : before) {
      for (int i = 0; i < batch.size(); i++) {
        if (batch.isLate(i, nowNanos)) {
          late.add(batch.step(i));
        } else {
          add(batch.command(i), batch.step(i), batch.queuedAtNanos(i));
        }
      }
    }
    late.forEach(LogStep::shed);
  }
}
