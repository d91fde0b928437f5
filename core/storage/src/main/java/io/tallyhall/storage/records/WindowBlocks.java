package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts rows into a block for each three hours, which is all that an {@link ExportChunk} holds. */
final class WindowBlocks {
  record Ended(long windowMs, byte[] block) {}

  private final TreeMap<Long, Blocks.Writer> blocks = new TreeMap<>();
  private Blocks.@Nullable Writer latest;
  private long latestWindowMs;

  void add(Row row) {
    long windowMs = Row.windowOf(row.endedAtMs);
    if (latest == null || windowMs != latestWindowMs) {
      latestWindowMs = windowMs;
      latest = blocks.computeIfAbsent(windowMs, Blocks.Writer::new);
    }
    latest.add(row);
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  /** Of the block that was last added to, unless it has been taken. */
  int latestBytes() {
    return latest == null ? 0 : latest.size();
  }

  /** That block, or else the oldest, or else an empty one of {@code otherWindowMs}. */
  Ended take(long otherWindowMs) {
    if (blocks.isEmpty()) {
      return new Ended(otherWindowMs, new byte[0]);
    }
    long windowMs = latest == null ? blocks.firstKey() : latestWindowMs;
    latest = null;
    Blocks.Writer block = requireNonNull(blocks.remove(windowMs));
    block.endBlock();
    return new Ended(windowMs, block.toArray());
  }
}
