package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Each block's first position and offset; then the file's last position and the blocks' end. */
final class BlockIndex {
  static final int ENTRY_BYTES = 4 * Long.BYTES;

  private final byte[] entries;

  BlockIndex(byte[] entries) {
    this.entries = entries;
  }

  static void write(ByteWriter out, Position position, long offset) {
    position.write(out);
    out.fixed64(offset);
  }

  int blocks() {
    return entries.length / ENTRY_BYTES - 1;
  }

  Position first(int block) {
    return Position.read(new ByteReader(entries, block * ENTRY_BYTES, ENTRY_BYTES));
  }

  long offset(int block) {
    return new ByteReader(entries, (block + 1) * ENTRY_BYTES - Long.BYTES, Long.BYTES).fixed64();
  }

  /** Covers every position that the block may hold. */
  Bounds bounds(int block) {
    Position next = first(block + 1);
    return new Bounds(first(block), block + 1 == blocks() ? next : next.previous());
  }

  /** The last block that starts at or before the position, or else the first. */
  int blockOf(Position position) {
    int low = 0;
    for (int high = blocks() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (first(middle).compareTo(position) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The bytes of the blocks that start within the bounds. */
  long bytesWithin(Bounds bounds) {
    long before = bounds.first().equals(Position.MIN) ? 0 : bytesThrough(bounds.first().previous());
    return bytesThrough(bounds.last()) - before;
  }

  /** The bytes of the blocks that have nothing outside the bounds. */
  long bytesWhollyWithin(Bounds bounds) {
    int first = blockOf(bounds.first());
    int last = blockOf(bounds.last());
    long from = offset(bounds.covers(bounds(first)) ? first : first + 1);
    return Math.max(0, offset(bounds.covers(bounds(last)) ? last + 1 : last) - from);
  }

  private long bytesThrough(Position position) {
    return first(0).compareTo(position) > 0 ? 0 : offset(blockOf(position) + 1);
  }
}
