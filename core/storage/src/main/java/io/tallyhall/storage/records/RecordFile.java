package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Memory;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.NumberedNames;
import io.tallyhall.storage.PatientReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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

  static final Comparator<RecordFile> BY_POSITION =
      (one, other) -> one.bounds().first().compareTo(other.bounds().first());

  final FileSummary summary;
  final BlockIndex index;
  final KeyFilter filter;
  final BlockProofs proofs;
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

  /** Where a merge is leaving out its records. Decision thread only. */
  List<Bounds> beingDropped = List.of();

  /**
   * It may be of an unfinished copy, which can go on only while it is unmerged. Decision thread
   * only.
   */
  boolean arriving;

  /** Whether it may be under its {@link Tombstones tombstone's} name. */
  boolean buried;

  RecordFile(
      FileSummary summary, BlockIndex index, KeyFilter filter, BlockProofs proofs, Disk.File file) {
    this.summary = summary;
    this.index = index;
    this.filter = filter;
    this.proofs = proofs;
    this.file = file;
    arriving = summary.origin() != 0;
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
      KeyFilter filter = KeyFilter.emptyFor(environment.memory(), summary, folds);
      if (readSoundly(reader, summary, index, filter, new byte[(int) trailerBytes])) {
        var blocks = new BlockIndex(index);
        return Optional.of(
            new RecordFile(summary, blocks, filter, BlockProofs.none(blocks.blocks()), file));
      }
      filter.free();
    }
    file.close();
    return Optional.empty();
  }

  private static boolean readSoundly(
      PatientReader file, FileSummary summary, byte[] index, KeyFilter filter, byte[] trailer)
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
    if (folds == 0) {
      return this;
    }
    KeyFilter smaller = KeyFilter.emptyFor(memory, summary, folds);
    smaller.foldIn(0, filter.words);
    filter.free();
    return new RecordFile(summary, index, smaller, proofs, file);
  }

  /** The least that hold all these files, of which there must be one. */
  static Bounds boundsOf(List<RecordFile> files) {
    return new Bounds(
        Collections.min(files, BY_POSITION).bounds().first(),
        Collections.max(files.stream().map(file -> file.bounds().last()).toList()));
  }

  /** From 0 to 1, and never too low. The stretches must not overlap. */
  double shareOutside(List<Bounds> stretches) {
    return 1
        - (double) stretches.stream().mapToLong(index::bytesWhollyWithin).sum()
            / summary.blockBytes();
  }

  Bounds bounds() {
    return summary.bounds();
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
