package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteSlice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads the blocks of a file that may hold some bounds, in a worker, listing those it skips. */
final class FileCursor extends Blocks.Reader {
  /** Keeps buffers and exported chunks under the 256 KB at which allocating can stall a thread. */
  static final int BLOCKS_PER_READ = 16;

  private final RecordFile source;
  private final List<BadBlock> badBlocks;
  private final int endBlock;
  private byte[] buffer;
  private long bufferOffset;
  private int bufferEndBlock;
  private int block;

  FileCursor(RecordFile source, Bounds bounds, List<BadBlock> badBlocks) {
    this(source, bounds, badBlocks, new byte[0]);
  }

  /** Reads into {@code scratch} for as long as that is large enough. */
  FileCursor(RecordFile source, Bounds bounds, List<BadBlock> badBlocks, byte[] scratch) {
    super(source.summary.window());
    this.source = source;
    buffer = scratch;
    this.badBlocks = badBlocks;
    block = source.index.blockOf(bounds.first());
    endBlock =
        (bounds.first().equals(bounds.last()) ? block : source.index.blockOf(bounds.last())) + 1;
    bufferEndBlock = block;
  }

  /** The bytes of the blocks not yet begun. */
  long bytesLeft() {
    return source.index.offset(endBlock) - source.index.offset(block);
  }

  /** Moves to the next record, which may lie a little outside the bounds; false at the end. */
  boolean next() {
    while (!nextInBlock()) {
      if (block == endBlock) {
        return false;
      }
      startBlock();
    }
    return true;
  }

  boolean hasBlocksLeft() {
    return block < endBlock;
  }

  /**
   * The next block, with only its records of the span. Empty if it has none, or is skipped. Valid
   * until the next call.
   */
  ByteSlice nextBlockOf(RecordSpan wanted) {
    FileSummary file = source.summary;
    boolean whole =
        wanted.covers(new RecordSpan(source.index.bounds(block), file.windowMs(), file.newestMs()));
    if (!startBlock()) {
      return ByteSlice.EMPTY;
    } else if (whole) {
      int from = (int) (source.index.offset(block - 1) - bufferOffset);
      return new ByteSlice(buffer, from, (int) (source.index.offset(block) - bufferOffset) - from);
    }
    Blocks.Writer kept = new Blocks.Writer(file.window());
    while (nextInBlock()) {
      if (wanted.holds(this)) {
        kept.add(this);
      }
    }
    if (kept.size() > 0) {
      kept.endBlock();
    }
    return kept.written();
  }

  /** False if the block is skipped. */
  boolean startBlock() {
    // A failed read may pass, or be the fault of another block.
    if (block == bufferEndBlock && !fill(BLOCKS_PER_READ) && !fill(1)) {
      badBlocks.add(new BadBlock(source, block++, true));
      return false;
    }
    long offset = source.index.offset(block);
    int length = (int) (source.index.offset(block + 1) - offset);
    int at = (int) (offset - bufferOffset);
    boolean sound =
        start(buffer, at, length) && source.proofs.belongs(source, block, buffer, at, length);
    if (!sound) {
      skipBlock();
      badBlocks.add(new BadBlock(source, block, false));
    }
    block++;
    return sound;
  }

  /** False if the read failed. */
  private boolean fill(int blocks) {
    bufferEndBlock = Math.min(endBlock, block + blocks);
    bufferOffset = source.index.offset(block);
    int length = (int) (source.index.offset(bufferEndBlock) - bufferOffset);
    if (length > buffer.length) {
      buffer = new byte[length + length / 16];
    }
    try {
      source.file.read(bufferOffset, ByteBuffer.wrap(buffer, 0, length));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
