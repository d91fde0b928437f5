package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of any number of files by position, and a key's rows newest first. A file is not read
 * until its first position is near. Rows may lie a little before the bounds.
 */
final class OrderedRows {
  private final PriorityQueue<FileCursor> cursors =
      new PriorityQueue<>(
          (one, other) -> {
            int order = one.compareTo(other.workspace, other.keyHigh, other.keyLow);
            return order != 0 ? order : Long.compare(other.endedAtMs, one.endedAtMs);
          });
  private final Queue<RecordFile> unread;
  private final Bounds bounds;
  private final List<BadBlock> badBlocks;
  private @Nullable FileCursor current;

  OrderedRows(List<RecordFile> files, Bounds bounds, List<BadBlock> badBlocks) {
    unread = new ArrayDeque<>(files.stream().sorted(RecordFile.BY_POSITION).toList());
    this.bounds = bounds;
    this.badBlocks = badBlocks;
  }

  /** Valid until the next call; null at the end. */
  @Nullable Row next() {
    if (current != null && goesOn(current)) {
      // A past window's files follow one another.
      if (cursors.isEmpty() && !isDueBy(current)) {
        return current;
      }
      cursors.add(current);
    }
    while (!unread.isEmpty() && (cursors.isEmpty() || isDueBy(cursors.element()))) {
      FileCursor due = new FileCursor(unread.remove(), bounds, badBlocks);
      if (goesOn(due)) {
        cursors.add(due);
      }
    }
    current = cursors.poll();
    return current;
  }

  private boolean isDueBy(Row row) {
    return !unread.isEmpty() && row.compareTo(unread.element().bounds().first()) >= 0;
  }

  private boolean goesOn(FileCursor cursor) {
    return cursor.next() && cursor.compareTo(bounds.last()) <= 0;
  }
}
