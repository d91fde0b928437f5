package io.tallyhall.storage.log;

import static io.tallyhall.storage.Checksums.checksum;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. It names its segment and is checksummed with its offset, so that
 * neither a recycled segment's old frames nor bytes inside a record pass for one.
 *
 * @param after the position that it continues from
 * @param run the process that wrote it
 * @param bodyBytes of its records, and of the zeros that fill its last sector
 */
record LogFrame(LogPosition after, long run, int count, int bodyBytes) {
  static final int HEADER_BYTES = 48;

  /** Version 1 lacks the two runs. */
  static final int SHORTEST_HEADER_BYTES = 32;

  private static final int VERSION = 2;
  private static final int FIRST = 8;
  private static final int COUNT = 16;
  private static final int BODY_BYTES = 20;
  private static final int BODY_CHECKSUM = 24;
  private static final int RUN_BEFORE = 28;
  private static final int RUN = 36;

  /** The number of the first record. */
  long first() {
    return after.number();
  }

  LogPosition end() {
    return new LogPosition(run, first() + count);
  }

  int headerBytes() {
    return run == LogPosition.VERSION_1_RUN ? SHORTEST_HEADER_BYTES : HEADER_BYTES;
  }

  /** Fills in the header, for which {@code frame} has room before its body. */
  void seal(byte[] frame, long segment, long offset) {
    ByteBuffer.wrap(frame)
        .putLong(marker(VERSION, segment))
        .putLong(first())
        .putInt(count)
        .putInt(bodyBytes)
        .putInt(checksum(frame, HEADER_BYTES, bodyBytes))
        .putLong(after.run())
        .putLong(run)
        .putInt(checksum(frame, 0, HEADER_BYTES - Integer.BYTES) ^ (int) offset);
  }

  /** Turns this frame's sealed bytes into the first frame of another segment. */
  void moveToStartOf(long segment, byte[] frame) {
    int headerChecksum = headerBytes() - Integer.BYTES;
    ByteBuffer.wrap(frame)
        .putLong(0, marker(frame[0], segment))
        .putInt(headerChecksum, checksum(frame, 0, headerChecksum));
  }

  /** The whole, undamaged frame at this offset of a segment's content, if there is one. */
  static @Nullable LogFrame at(byte[] bytes, long segment, int offset) {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    boolean version1 = content.getLong(offset) == marker(1, segment);
    int body = offset + (version1 ? SHORTEST_HEADER_BYTES : HEADER_BYTES);
    int headerChecksum = body - Integer.BYTES;
    if (!(version1 || content.getLong(offset) == marker(VERSION, segment))
        || body > content.limit()
        || content.getInt(headerChecksum)
            != (checksum(bytes, offset, headerChecksum - offset) ^ offset)) {
      return null;
    }
    int bodyBytes = content.getInt(offset + BODY_BYTES);
    if (bodyBytes < 0
        || bodyBytes > content.limit() - body
        || content.getInt(offset + BODY_CHECKSUM) != checksum(bytes, body, bodyBytes)) {
      return null;
    }
    long runBefore = version1 ? LogPosition.VERSION_1_RUN : content.getLong(offset + RUN_BEFORE);
    return new LogFrame(
        new LogPosition(runBefore, content.getLong(offset + FIRST)),
        version1 ? LogPosition.VERSION_1_RUN : content.getLong(offset + RUN),
        content.getInt(offset + COUNT),
        bodyBytes);
  }

  /**
   * The first offset from {@code from} on at which a frame might begin, or one too near the end for
   * any. Most of a segment can be unused, and a start looks at all of it.
   */
  static int nextCandidate(byte[] bytes, long segment, int from) {
    int offset = from;
    int last = bytes.length - SHORTEST_HEADER_BYTES;
    // A marker begins with its version and ends with its segment.
    while (offset <= last && (bytes[offset] == 0 || bytes[offset + FIRST - 1] != (byte) segment)) {
      offset++;
    }
    return offset;
  }

  private static long marker(int version, long segment) {
    return (long) version << 56 | segment;
  }
}
