package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.MalformedException;
import java.nio.ByteBuffer;

/**
 * Tells a file's own blocks from those that a disk has put in their place, whose checksums are as
 * good. The index and the filter say which keys a block may have, and the manifest vouches for
 * them. That check is slow, so a block that has passed it is then known by its checksum.
 *
 * <p>Any worker may use it. A checksum that another has not seen yet only costs a second check.
 */
final class BlockProofs {
  private static final int UNKNOWN = 0;

  private final int[] checksums;

  /** For a file that this process has written. */
  BlockProofs(int[] checksums) {
    this.checksums = checksums;
  }

  /** For a file that was found on the disk. */
  static BlockProofs none(int blocks) {
    return new BlockProofs(new int[blocks]);
  }

  /** Of the block that ends there. */
  static int checksumBefore(byte[] bytes, int end) {
    return ByteBuffer.wrap(bytes).getInt(end - Blocks.CHECKSUM_BYTES);
  }

  /** The bytes have passed their own checksum. */
  boolean belongs(RecordFile file, int block, byte[] bytes, int offset, int length) {
    int checksum = checksumBefore(bytes, offset + length);
    int known = checksums[block];
    if (known != UNKNOWN) {
      return checksum == known;
    }
    var rows = new Blocks.Reader(file.summary.window());
    rows.start(bytes, offset, length);
    boolean belongs = hasOnlyItsKeys(file, file.index.bounds(block), rows);
    if (belongs) {
      checksums[block] = checksum;
    }
    return belongs;
  }

  /** It is as long as the right block, so if it has no other key it lacks none either. */
  private static boolean hasOnlyItsKeys(RecordFile file, Bounds bounds, Blocks.Reader rows) {
    try {
      boolean fits = rows.nextInBlock() && rows.compareTo(bounds.first()) == 0;
      long[] hashes = new long[Long.SIZE];
      int count = 0;
      for (boolean more = fits; more; ) {
        fits &= rows.endedAtMs <= file.summary.newestMs();
        hashes[count++] = Row.hash(rows.workspace, rows.keyHigh, rows.keyLow);
        more = rows.nextInBlock();
        if (count == hashes.length || !more) {
          fits &= file.filter.mayHoldAll(hashes, count);
          count = 0;
        }
      }
      return fits && rows.isWithin(bounds);
    } catch (MalformedException _) {
      // A longer window's times have another length.
      return false;
    }
  }
}
