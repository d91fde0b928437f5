package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.LargeFileWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes one record file, in a worker, from rows in ascending order. */
final class RecordFileWriter {
  private static final int HASH_BATCH = 128;

  private final Disk disk;
  private final long id;
  private final Window window;
  private final int blockBytes;
  private final Disk.File file;
  private final LargeFileWriter appender;
  private final Blocks.Writer blocks;
  private final ByteWriter index = new ByteWriter();
  private final IntStream.Builder blockChecksums = IntStream.builder();
  private final long[] hashes = new long[HASH_BATCH];

  /** Not the blocks' own kind of checksum, which would largely cancel out over them. */
  private final CRC32 contentChecksum = new CRC32();

  private final Row last = new Row();
  private KeyFilter.@Nullable Builder keys;
  private long origin;
  private int hashCount;
  private long records;
  private long newestMs = Long.MIN_VALUE;

  RecordFileWriter(
      Disk disk, long id, Window window, long origin, int blockBytes, int syncEveryBytes)
      throws IOException {
    this.disk = disk;
    this.id = id;
    this.window = window;
    this.origin = origin;
    this.blockBytes = blockBytes;
    file = disk.open(RecordFile.NAMES.of(id));
    appender = new LargeFileWriter(file, syncEveryBytes);
    blocks = new Blocks.Writer(window);
  }

  /** It is given the keys of the rows that are added from now on. */
  void useFilter(KeyFilter.Builder builder) {
    keys = builder;
  }

  boolean hasFilter() {
    return keys != null;
  }

  /**
   * After the last row of a file whose size was not known before. It reads the file back, since the
   * hashes of a large one would not fit the heap.
   */
  void buildFilter(KeyFilter.Builder builder) throws IOException {
    keys = builder;
    endBlocks();
    var written = new BlockIndex(index.toArray());
    var rows = new Blocks.Reader(window);
    var checksum = new CRC32();
    byte[] buffer = new byte[0];
    // The index has no last entry yet.
    for (int block = 0; block <= written.blocks(); block++) {
      long end = block < written.blocks() ? written.offset(block + 1) : appender.size();
      int length = (int) (end - written.offset(block));
      buffer = length > buffer.length ? new byte[2 * length] : buffer;
      readBack(written.offset(block), ByteBuffer.wrap(buffer, 0, length));
      checksum.update(buffer, 0, length);
      rows.start(buffer, 0, length);
      while (rows.nextInBlock()) {
        addKey(rows);
      }
    }
    if (checksum.getValue() != contentChecksum.getValue()) {
      throw new DamagedException(RecordFile.NAMES.of(id) + " does not read as it was written");
    }
  }

  /** It has only some of the records that the origin stands for. */
  void forgetOrigin() {
    origin = 0;
  }

  long records() {
    return records;
  }

  /** About what it would take if it ended now. */
  Footprint footprint(boolean closed) {
    long filterBytes = closed ? RibbonFilter.usualBytesFor(records) : BloomFilter.bytesFor(records);
    long memoryBytes = index.size() + filterBytes;
    return new Footprint(appender.size() + blocks.size() + memoryBytes, memoryBytes);
  }

  boolean isEmpty() {
    return records == 0;
  }

  /** See {@link FileSummary#weight}. */
  long weight() {
    return Math.max(records, (appender.size() + blocks.size()) / FileSummary.BYTES_PER_WEIGHT);
  }

  /**
   * Whether the row may come next. A key has one record for each three hours, the newest first, so
   * that what a replica has does not depend on which windows it has merged.
   */
  boolean accepts(Row row) {
    int order = records == 0 ? 1 : row.compareTo(last.workspace, last.keyHigh, last.keyLow);
    return order > 0 || (order == 0 && row.endedAtMs < Row.windowOf(last.endedAtMs));
  }

  /** A key's records are never divided between blocks or files. */
  boolean mayEndBefore(Row row) {
    return row.compareTo(last.workspace, last.keyHigh, last.keyLow) != 0;
  }

  void add(Row row) throws IOException {
    if (blocks.openBytes() >= blockBytes && mayEndBefore(row)) {
      endBlock();
      appendIfMany();
    }
    if (blocks.openBytes() == 0) {
      beginBlock(row);
    }
    blocks.add(row);
    count(row);
  }

  /** Adds another file's block as it is, after checking it. */
  void addBlock(ByteSlice block, RecordSpan allowed) throws IOException {
    Blocks.Reader rows = new Blocks.Reader(window);
    if (!rows.start(block) || !rows.nextInBlock()) {
      throw new MalformedException("a block fails its checksum");
    }
    if (blocks.openBytes() > 0) {
      endBlock();
    }
    beginBlock(rows);
    boolean inPlace = allowed.holds(rows);
    do {
      inPlace &= accepts(rows);
      count(rows);
    } while (rows.nextInBlock());
    if (!inPlace || !allowed.holds(last)) {
      throw new MalformedException(
          "the block that ends at " + last.position() + " is out of place");
    }
    blocks.addEnded(block);
    noteChecksum();
    appendIfMany();
  }

  /** Makes the file and its name durable. It must not be empty. */
  RecordFile finish() throws IOException {
    addHashes();
    endBlocks();
    long blocksEnd = appender.size();
    BlockIndex.write(index, last.position(), blocksEnd);
    byte[] entries = index.toArray();
    KeyFilter filter = requireNonNull(keys).build();
    int checksum = writeTail(entries, filter);
    DiskFailures.sync(file);
    disk.syncNames();
    BlockIndex finished = new BlockIndex(entries);
    Bounds bounds = new Bounds(finished.first(0), last.position());
    FileSummary summary =
        new FileSummary(
            id,
            window,
            newestMs,
            records,
            bounds,
            blocksEnd,
            entries.length,
            filter.bytes(),
            checksum,
            filter instanceof RibbonFilter,
            origin);
    return new RecordFile(
        summary, finished, filter, new BlockProofs(blockChecksums.build().toArray()), file);
  }

  void abandon() throws IOException {
    if (keys != null) {
      keys.free();
    }
    file.close();
    disk.delete(RecordFile.NAMES.of(id));
  }

  private void beginBlock(Row first) {
    BlockIndex.write(index, first.position(), appender.size() + blocks.size());
  }

  private void count(Row row) {
    last.workspace = row.workspace;
    last.keyHigh = row.keyHigh;
    last.keyLow = row.keyLow;
    last.endedAtMs = row.endedAtMs;
    records++;
    newestMs = Math.max(newestMs, row.endedAtMs);
    if (keys != null) {
      addKey(row);
    }
  }

  private void addKey(Row row) {
    hashes[hashCount++] = Row.hash(row.workspace, row.keyHigh, row.keyLow);
    if (hashCount == HASH_BATCH) {
      addHashes();
    }
  }

  private void readBack(long offset, ByteBuffer target) throws DamagedException {
    try {
      file.read(offset, target);
    } catch (IOException e) {
      throw new DamagedException(RecordFile.NAMES.of(id) + " cannot be read: " + e.getMessage());
    }
  }

  private void endBlock() {
    blocks.endBlock();
    noteChecksum();
  }

  private void noteChecksum() {
    blockChecksums.add(BlockProofs.checksumBefore(blocks.written().array(), blocks.size()));
  }

  private void endBlocks() throws IOException {
    if (blocks.openBytes() > 0) {
      endBlock();
    }
    appendBlocks();
  }

  private void appendIfMany() throws IOException {
    if (blocks.size() >= RecordFile.COPY_BYTES) {
      appendBlocks();
    }
  }

  private void appendBlocks() throws IOException {
    ByteBuffer ended = blocks.take();
    contentChecksum.update(ended.duplicate());
    appender.append(ended);
  }

  private int writeTail(byte[] entries, KeyFilter filter) throws IOException {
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
    requireNonNull(keys).addAll(hashes, hashCount);
    hashCount = 0;
  }
}
