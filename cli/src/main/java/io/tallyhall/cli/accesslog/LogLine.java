package io.tallyhall.cli.accesslog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Sha256;
import java.util.HexFormat;

/**
 * A line of a file, from one offset to another.
 *
 * @param bytes without the line feed, and cut short if it is too long
 * @param isWhole whether it has its line feed
 */
@SuppressWarnings("ArrayRecordComponent")
record LogLine(long start, long end, byte[] bytes, boolean isWhole) {
  static final int MOST_BYTES = 16 << 10;

  boolean isTooLong() {
    return bytes.length > MOST_BYTES;
  }

  String text() {
    return new String(bytes, UTF_8);
  }

  String hash() {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(bytes), 0, 16);
  }
}
