package io.tallyhall.storage.log;

import static io.tallyhall.storage.Checksums.checksum;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. It names its segment and is checksummed with its offset, so that
 * neither a recycled segment's old frames nor bytes inside a record pass for one.
 *
 * @param first the number of the first record
 */
record Frame(long first, int count, int bodyBytes) {
  static final int HEADER_BYTES = 32;

  private static final int VERSION = 1;
  private static final int FIRST = 8;
  private static final int COUNT = 16;
  private static final int BODY_BYTES = 20;
  private static final int BODY_CHECKSUM = 24;
  private static final int HEADER_CHECKSUM = 28;

  long end() {
    return first + count;
  }

  /** Fills in the header, for which {@code frame} has room before its body. */
  void seal(byte[] frame, long segment, long offset) {
    ByteBuffer.wrap(frame)
        .putLong(marker(segment))
        .putLong(first)
        .putInt(count)
        .putInt(bodyBytes)
        .putInt(checksum(frame, HEADER_BYTES, bodyBytes))
        .putInt(checksum(frame, 0, HEADER_CHECKSUM) ^ (int) offset);
  }

  /** The whole, undamaged frame at this offset of a segment's content, if there is one. */
  static @Nullable Frame at(byte[] bytes, long segment, int offset) {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    if (content.getLong(offset) != marker(segment)
        || content.getInt(offset + HEADER_CHECKSUM)
            != (checksum(bytes, offset, HEADER_CHECKSUM) ^ offset)) {
      return null;
    }
    int body = offset + HEADER_BYTES;
    int bodyBytes = content.getInt(offset + BODY_BYTES);
    if (bodyBytes < 0
        || bodyBytes > content.limit() - body
        || content.getInt(offset + BODY_CHECKSUM) != checksum(bytes, body, bodyBytes)) {
      return null;
    }
    return new Frame(content.getLong(offset + FIRST), content.getInt(offset + COUNT), bodyBytes);
  }

  private static long marker(long segment) {
    return (long) VERSION << 56 | segment;
  }
}
