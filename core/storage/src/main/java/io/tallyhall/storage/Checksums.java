package io.tallyhall.storage;

import java.util.zip.CRC32C;

/** The checksum of log frames and record blocks. */
public final class Checksums {
  private Checksums() {}

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
