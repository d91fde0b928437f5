package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.LargeFileWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Writes one record file, in a worker, from rows in ascending order. */
final class RecordFileWriter {
  private static final int HASH_BATCH = 128;

  private final Disk disk;
  private final long id;
  private final long windowMs;
  private final int blockBytes;
  private final Disk.File file;
  private final LargeFileWriter appender;
  private final BloomFilter filter;
  private final Blocks.Writer blocks;
  private final ByteWriter index = new ByteWriter();
  private final long[] hashes = new long[HASH_BATCH];

  /** Not the blocks' own kind of checksum, which would largely cancel out over them. */
  private final CRC32 contentChecksum = new CRC32();

  private final Row last = new Row();
  private int hashCount;
  private long records;
  private long newestMs = Long.MIN_VALUE;

  /** {@code expectedRecords} sizes the filter; a wrong guess costs only memory or reads. */
  RecordFileWriter(
      Environment environment, long id, long windowMs, long expectedRecords, int blockBytes)
      throws IOException {
    disk = environment.disk();
    this.id = id;
    this.windowMs = windowMs;
    this.blockBytes = blockBytes;
    file = disk.open(RecordFile.NAMES.of(id));
    appender = new LargeFileWriter(file);
    filter = BloomFilter.forRecords(environment.memory(), expectedRecords);
    blocks = new Blocks.Writer(windowMs);
  }

  boolean isEmpty() {
    return records == 0;
  }

  /** Whether the row lies after all that were added. */
  boolean accepts(Row row) {
    return records == 0 || row.compareTo(last.workspace, last.keyHigh, last.keyLow) > 0;
  }

  void add(Row row) throws IOException {
    if (blocks.openBytes() == 0) {
      BlockIndex.write(index, row.position(), appender.size() + blocks.size());
    }
    blocks.add(row);
    last.workspace = row.workspace;
    last.keyHigh = row.keyHigh;
    last.keyLow = row.keyLow;
    records++;
    newestMs = Math.max(newestMs, row.endedAtMs);
    hashes[hashCount++] = Row.hash(row.workspace, row.keyHigh, row.keyLow);
    if (hashCount == HASH_BATCH) {
      addHashes();
    }
    if (blocks.openBytes() >= blockBytes) {
      blocks.endBlock();
      if (blocks.size() >= RecordFile.COPY_BYTES) {
        appendBlocks();
      }
    }
  }

  /** Makes the file and its name durable. It must not be empty. */
  RecordFile finish() throws IOException {
    addHashes();
    if (blocks.openBytes() > 0) {
      blocks.endBlock();
    }
    appendBlocks();
    long blocksEnd = appender.size();
    BlockIndex.write(index, last.position(), blocksEnd);
    byte[] entries = index.toArray();
    int checksum = writeTail(entries);
    DiskFailures.sync(file);
    disk.syncNames();
    BlockIndex finished = new BlockIndex(entries);
    Bounds bounds = new Bounds(finished.first(0), last.position());
    FileSummary summary =
        new FileSummary(
            id,
            windowMs,
            newestMs,
            records,
            bounds,
            blocksEnd,
            entries.length,
            filter.bytes(),
            checksum);
    return new RecordFile(summary, finished, filter, file);
  }

  void abandon() throws IOException {
    filter.free();
    file.close();
    disk.delete(RecordFile.NAMES.of(id));
  }

  private void appendBlocks() throws IOException {
    ByteBuffer ended = blocks.take();
    contentChecksum.update(ended.duplicate());
    appender.append(ended);
  }

  private int writeTail(byte[] entries) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(entries);
    for (int at = 0; at < entries.length; at += RecordFile.COPY_BYTES) {
      appender.append(
          ByteBuffer.wrap(entries, at, Math.min(RecordFile.COPY_BYTES, entries.length - at)));
    }
    byte[] buffer = new byte[(int) Math.min(RecordFile.COPY_BYTES, filter.bytes())];
    for (long at = 0; at < filter.bytes(); at += buffer.length) {
      int length = (int) Math.min(buffer.length, filter.bytes() - at);
      filter.copyTo(at, buffer, length);
      checksum.update(buffer, 0, length);
      appender.append(ByteBuffer.wrap(buffer, 0, length));
    }
    // Another folder's file with the same keys may have the same index and filter.
    byte[] trailer =
        ByteBuffer.allocate(RecordFile.TRAILER_BYTES)
            .putInt((int) contentChecksum.getValue())
            .array();
    checksum.update(trailer);
    appender.append(ByteBuffer.wrap(trailer));
    return (int) checksum.getValue();
  }

  private void addHashes() {
    filter.addAll(hashes, hashCount);
    hashCount = 0;
  }
}
