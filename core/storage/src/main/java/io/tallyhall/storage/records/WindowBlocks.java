package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteSlice;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts rows into a block for each three hours, which is all that an {@link ExportChunk} holds. */
final class WindowBlocks {
  /** The block is valid until the next row is added. */
  record Ended(long windowMs, ByteSlice block) {}

  private final TreeMap<Long, Blocks.Writer> blocks = new TreeMap<>();
  private Blocks.@Nullable Writer latest;
  private long latestWindowMs;

  /** The last to be taken, whose buffer is used again if its window goes on. */
  private Blocks.Writer emptied = new Blocks.Writer(0);

  void add(Row row) {
    long windowMs = Row.windowOf(row.endedAtMs);
    if (latest == null || windowMs != latestWindowMs) {
      latestWindowMs = windowMs;
      latest = blocks.computeIfAbsent(windowMs, this::emptyBlock);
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
      return new Ended(otherWindowMs, ByteSlice.EMPTY);
    }
    long windowMs = latest == null ? blocks.firstKey() : latestWindowMs;
    latest = null;
    Blocks.Writer block = requireNonNull(blocks.remove(windowMs));
    block.endBlock();
    Ended ended = new Ended(windowMs, block.written());
    block.take();
    emptied = block;
    return ended;
  }

  private Blocks.Writer emptyBlock(long windowMs) {
    return emptied.windowMs == windowMs ? emptied : new Blocks.Writer(windowMs);
  }
}
