package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * A block whose records a worker did not get.
 *
 * @param readFailed the disk gave an error, which may pass; otherwise it is damaged or foreign
 */
record BadBlock(RecordFile file, int block, boolean readFailed) {
  /** Whether other files have its records, or a stored loss stands for them. */
  boolean isAccountedFor() {
    return file.badBlocks.contains(block);
  }

  /** Blocks. Returns how it is bad now, or nothing. */
  List<BadBlock> readAgain() {
    List<BadBlock> found = new ArrayList<>();
    Position first = file.index.first(block);
    new FileCursor(file, new Bounds(first, first), found).next();
    return found;
  }

  LostRecords loss() {
    return new LostRecords(file.index.bounds(block), file.summary);
  }
}
