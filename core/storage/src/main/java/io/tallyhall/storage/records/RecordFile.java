package io.tallyhall.storage.records;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Memory;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.NumberedNames;
import io.tallyhall.storage.PatientReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** A finished file of one window's records, sorted by position, with its index and filter. */
final class RecordFile {
  static final NumberedNames NAMES = new NumberedNames("records-");

  /** Bounds the memory and disk that one merge needs. A window at 30,000 a second fits. */
  static final long MAX_RECORDS = 400_000_000;

  /** The age of a file that an earlier release wrote or sent, so that only its stamps count. */
  static final long UNKNOWN_AGE_MS = 1L << 50;

  static final int COPY_BYTES = 256 << 10;

  /** A checksum of all the blocks, which files of version 1 lack. */
  static final int TRAILER_BYTES = Integer.BYTES;

  final FileSummary summary;
  final BlockIndex index;
  final BloomFilter filter;
  final Disk.File file;

  /** Blocks whose loss is already accounted for. Decision thread only. */
  final TreeSet<Integer> badBlocks = new TreeSet<>();

  /** The catalog and each reader; the last to let go deletes the file. Decision thread only. */
  int users = 1;

  /** No record here arrived after this {@link Catalog#mark}. Decision thread only. */
  long mark;

  /**
   * On the monotonic clock, when its newest record came to be, leaving out the time for which the
   * nodes that kept it were down. Decision thread only.
   */
  long bornMs;

  boolean expired;

  /** Whether it may be under its {@link Tombstones tombstone's} name. */
  boolean buried;

  RecordFile(FileSummary summary, BlockIndex index, BloomFilter filter, Disk.File file) {
    this.summary = summary;
    this.index = index;
    this.filter = filter;
    this.file = file;
  }

  /** Reads the index and the filter; nothing if they are damaged. Blocks are checked when read. */
  static Optional<RecordFile> load(Environment environment, FileSummary summary, int folds)
      throws IOException {
    String name = NAMES.of(summary.id());
    Disk.File file = environment.disk().open(name);
    long trailerBytes = file.size() - summary.fileBytes();
    if (trailerBytes == TRAILER_BYTES || trailerBytes == 0) {
      var reader = new PatientReader(environment.disk(), name, file);
      byte[] index = new byte[summary.indexBytes()];
      BloomFilter filter = new BloomFilter(environment.memory(), summary.filterBytes(), folds);
      if (readSoundly(reader, summary, index, filter, new byte[(int) trailerBytes])) {
        return Optional.of(new RecordFile(summary, new BlockIndex(index), filter, file));
      }
      filter.free();
    }
    file.close();
    return Optional.empty();
  }

  private static boolean readSoundly(
      PatientReader file, FileSummary summary, byte[] index, BloomFilter filter, byte[] trailer)
      throws IOException {
    CRC32C checksum = new CRC32C();
    try {
      for (int at = 0; at < index.length; at += COPY_BYTES) {
        file.read(
            summary.blockBytes() + at,
            ByteBuffer.wrap(index, at, Math.min(COPY_BYTES, index.length - at)));
      }
      checksum.update(index);
      byte[] buffer = new byte[(int) Math.min(COPY_BYTES, summary.filterBytes())];
      for (long at = 0; at < summary.filterBytes(); at += buffer.length) {
        int length = (int) Math.min(buffer.length, summary.filterBytes() - at);
        file.read(summary.blockBytes() + index.length + at, ByteBuffer.wrap(buffer, 0, length));
        checksum.update(buffer, 0, length);
        filter.copyFrom(at, buffer, length);
      }
      file.read(summary.fileBytes(), ByteBuffer.wrap(trailer));
    } catch (DamagedException _) {
      return false;
    }
    checksum.update(trailer);
    return (int) checksum.getValue() == summary.checksum();
  }

  /** Replaces this file, which nobody uses yet, with one whose filter is smaller in memory. */
  RecordFile folded(Memory memory, int folds) {
    return folds == 0 ? this : new RecordFile(summary, index, filter.folded(memory, folds), file);
  }

  long memoryBytes() {
    return summary.indexBytes() + filter.bytes();
  }

  String name() {
    return NAMES.of(summary.id());
  }

  void close() throws IOException {
    filter.free();
    file.close();
  }

  /** Blocks, so it belongs in a worker. */
  void delete(Disk disk) throws IOException {
    close();
    disk.delete(name());
    if (buried) {
      disk.delete(Tombstones.nameOf(summary));
    }
  }
}
