package io.tallyhall.storage.log;

import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.LargeFileWriter;
import io.tallyhall.storage.NumberedNames;
import java.io.IOException;
import java.nio.ByteBuffer;

/** One file of the log. Frames may run past its prepared size, at the price of a slower sync. */
final class Segment {
  static final NumberedNames NAMES = new NumberedNames("log-");

  private static final int ZEROS_BYTES = 64 << 10;

  final long number;
  final long preparedBytes;
  long usedBytes;

  /** Every record here is numbered below this. */
  long end;

  Segment(long number, long preparedBytes) {
    this.number = number;
    this.preparedBytes = preparedBytes;
  }

  String name() {
    return NAMES.of(number);
  }

  /** Writes the whole file, so that later syncs change neither its size nor its extents. */
  static Segment prepare(Disk disk, long number, int bytes) throws IOException {
    Segment segment = new Segment(number, bytes);
    try (Disk.File file = disk.open(segment.name())) {
      byte[] zeros = new byte[Math.min(bytes, ZEROS_BYTES)];
      LargeFileWriter appender = new LargeFileWriter(file);
      while (appender.size() < bytes) {
        appender.append(ByteBuffer.wrap(zeros));
      }
      DiskFailures.sync(file);
    } catch (Disk.FullException e) {
      // A short segment still serves, and lets older ones be dropped.
      segment = new Segment(number, 0);
      try (Disk.File file = disk.open(segment.name())) {
        file.truncate(0);
      }
    }
    disk.syncNames();
    return segment;
  }

  /** Gives this file a new number, which makes its old frames void. */
  Segment recycle(Disk disk, long newNumber) throws IOException {
    Segment segment = new Segment(newNumber, preparedBytes);
    disk.rename(name(), segment.name());
    disk.syncNames();
    return segment;
  }
}
