package io.tallyhall.storage.records;

import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.Shortage.Level;
import io.tallyhall.storage.Shortage.Resource;
import io.tallyhall.storage.StorageSettings;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Counts a store's disk and index memory, with what its tables, imports and merges will need. */
final class StoreRoom {
  private static final Shortage DISK_SHORT = new Shortage(Resource.DISK, Level.SHORT);
  private static final Shortage DISK_FULL = new Shortage(Resource.DISK, Level.FULL);
  private static final Shortage INDEX_SHORT = new Shortage(Resource.INDEX_MEMORY, Level.SHORT);
  private static final Shortage INDEX_FULL = new Shortage(Resource.INDEX_MEMORY, Level.FULL);

  /** A workspace's records may take this many times the room that is left. */
  private static final int WORKSPACE_SHARE = 16;

  private static final int AMPLE_SHARE = 8;
  private static final int USUAL_BLOCKS_PER_INDEXED = 7;

  private final StorageSettings settings;
  private final Catalog catalog;
  private final RecentRecords recent;
  private final long indexShortAt;
  private final long indexFullAt;
  private long freeDiskBytes;
  private long importingBytes;
  private long mergingBytes;
  private long otherLanesBytes;

  StoreRoom(StorageSettings settings, Catalog catalog, RecentRecords recent) {
    this.settings = settings;
    this.catalog = catalog;
    this.recent = recent;
    indexShortAt = settings.memoryBytes() - settings.memoryBytes() / 32;
    indexFullAt = settings.memoryBytes() - settings.memoryBytes() / 64;
  }

  void setFreeDiskBytes(long bytes) {
    freeDiskBytes = bytes;
  }

  void shareMemory(LongUnaryOperator exchange) {
    otherLanesBytes = exchange.applyAsLong(indexBytes() - otherLanesBytes + mergingBytes);
    catalog.noteOtherLanes(otherLanesBytes);
  }

  @Nullable Shortage shortage() {
    long index = indexBytes();
    if (isDiskFull()) {
      return DISK_FULL;
    } else if (index >= indexFullAt || index + mergingBytes > settings.memoryBytes()) {
      return INDEX_FULL;
    } else if (freeDiskBytes < settings.reserveBytes()) {
      return DISK_SHORT;
    }
    return index >= indexShortAt ? INDEX_SHORT : null;
  }

  /** In bytes of files, for the disk or the filters, whichever will fill first. */
  long mostBytesPerWorkspace(long storedBytes) {
    long index = catalog.live().wantedMemoryBytes;
    double storedPerIndexed = (double) storedBytes / Math.max(1, index);
    double room =
        Math.min(
            (double) freeDiskBytes - settings.reserveBytes(),
            storedPerIndexed * (indexShortAt - otherLanesBytes - index));
    double most = WORKSPACE_SHARE * room;
    return storedBytes > most ? (long) most : Long.MAX_VALUE;
  }

  /** In bytes of blocks, with those that it has. */
  long capacityBytes() {
    LiveFiles files = catalog.live();
    long blocks = files.diskBytes - files.wantedMemoryBytes;
    // A few small files say little about those to come.
    double prior = settings.tableRecords();
    double perIndexed =
        (blocks + USUAL_BLOCKS_PER_INDEXED * prior) / (files.wantedMemoryBytes + prior);
    double room =
        Math.min(
            (freeDiskBytes - settings.reserveBytes()) * perIndexed / (perIndexed + 1),
            perIndexed * (indexShortAt - files.wantedMemoryBytes - otherLanesBytes));
    return (long) Math.max(0, blocks + room);
  }

  /**
   * Leaves an eighth of the free memory for the records that arrive during the merge. A short disk
   * still joins small files, since every export adds one.
   */
  boolean fitsMerge(long diskBytes, long memoryBytes) {
    long free = settings.memoryBytes() - indexBytes() - mergingBytes;
    boolean isSmall = diskBytes <= settings.reserveBytes() / 16;
    return (isSmall ? fitsInReserve(diskBytes) : fitsOnDisk(diskBytes))
        && memoryBytes <= free - free / 8;
  }

  boolean fitsOnDisk(long bytes) {
    return bytes + settings.reserveBytes() <= freeDiskBytes;
  }

  /** Whether that much more would leave the disk short at worst, and not full. */
  boolean fitsInReserve(long bytes) {
    return bytes + settings.reserveBytes() / 4 <= freeDiskBytes;
  }

  /**
   * Whether the store would fill at most an eighth of its room with that much more. Records that it
   * then has twice are merged long before their room is missed.
   */
  boolean isAmpleFor(Footprint more) {
    long diskBytes = catalog.live().diskBytes;
    return indexBytes() + more.memoryBytes() <= settings.memoryBytes() / AMPLE_SHARE
        && fitsOnDisk((diskBytes + more.diskBytes()) * AMPLE_SHARE - diskBytes);
  }

  /** Whether that much more would leave the store short at worst, and not full. */
  boolean fits(Footprint more) {
    return fitsInReserve(more.diskBytes()) && fitsInIndex(more.memoryBytes());
  }

  void requireNoShortageWith(Footprint more) throws RecordImport.NoRoomException {
    if (!fitsOnDisk(more.diskBytes())) {
      throw new RecordImport.NoRoomException(Resource.DISK);
    } else if (indexBytes() + more.memoryBytes() >= indexShortAt) {
      throw new RecordImport.NoRoomException(Resource.INDEX_MEMORY);
    }
  }

  /** A copy can fill the disk before that is next asked for its free bytes. */
  void noteWritten(long diskBytes) {
    freeDiskBytes -= diskBytes;
  }

  void addMerging(long memoryBytes) {
    mergingBytes += memoryBytes;
  }

  /** Sets memory aside for a chunk and returns how much. */
  long reserveFor(ExportChunk chunk, boolean closed) throws RecordImport.NoRoomException {
    long blocks = Math.ceilDiv(chunk.block().length(), settings.blockBytes());
    long bytes = blocks * BlockIndex.ENTRY_BYTES;
    int records = chunk.runRecords();
    if (records > 0) {
      bytes += closed ? RibbonFilter.usualBytesFor(records) : BloomFilter.bytesFor(records);
      bytes += BlockIndex.ENTRY_BYTES;
    }
    return reserve(0, bytes);
  }

  /** Sets that memory aside and returns how much, if the disk has room too. */
  long reserve(long diskBytes, long bytes) throws RecordImport.NoRoomException {
    if (isDiskFull() || !fitsInReserve(diskBytes)) {
      throw new RecordImport.NoRoomException(Resource.DISK);
    } else if (!fitsInIndex(bytes)) {
      throw new RecordImport.NoRoomException(Resource.INDEX_MEMORY);
    }
    importingBytes += bytes;
    return bytes;
  }

  void release(long reservedBytes) {
    importingBytes -= reservedBytes;
  }

  private boolean fitsInIndex(long bytes) {
    return indexBytes() + mergingBytes + bytes <= indexFullAt;
  }

  /** The last quarter of the reserve is for the recent tables, the log and a checkpoint. */
  private boolean isDiskFull() {
    return freeDiskBytes < settings.reserveBytes() / 4 || !recent.hasRoom();
  }

  private long indexBytes() {
    return catalog.live().wantedMemoryBytes
        + recent.indexBytes()
        + importingBytes
        + otherLanesBytes;
  }
}
