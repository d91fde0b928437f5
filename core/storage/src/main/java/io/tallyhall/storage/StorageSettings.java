package io.tallyhall.storage;

/**
 * Sizes of the log and the record store. Tests shrink them, so that a few records reach every path.
 * They are each lane's own, except those that name the node.
 *
 * @param minSegmentBytes a log segment on an idle node
 * @param maxSegmentBytes a log segment on a busy node
 * @param tableRecords the recent table is sealed at this many records, at most 2^20 - 1
 * @param blockBytes what one look-up reads from disk; an exported chunk is 16 blocks
 * @param memoryBytes the most that the filters and indexes of all a node's lanes may take
 * @param reserveBytes the node's free disk below which new decisions are refused, whatever its
 *     lanes
 * @param waitingLogBytes unwritten log beyond which a node takes no more entries
 */
public record StorageSettings(
    int minSegmentBytes,
    int maxSegmentBytes,
    int tableRecords,
    int blockBytes,
    long memoryBytes,
    long reserveBytes,
    long waitingLogBytes) {
  private static final long WAITING_LOG_BYTES = 64 << 20;
  private static final int HEAP_BYTES_PER_TABLE_RECORD = 4_096;

  public static final StorageSettings DEFAULT =
      new StorageSettings(256 << 10, 16 << 20, 1 << 18, 8 << 10, Long.MAX_VALUE, 256 << 20);
  public static final StorageSettings TINY =
      new StorageSettings(2 << 10, 8 << 10, 32, 96, Long.MAX_VALUE, 64 << 10);

  public StorageSettings(
      int minSegmentBytes,
      int maxSegmentBytes,
      int tableRecords,
      int blockBytes,
      long memoryBytes,
      long reserveBytes) {
    this(
        minSegmentBytes,
        maxSegmentBytes,
        tableRecords,
        blockBytes,
        memoryBytes,
        reserveBytes,
        WAITING_LOG_BYTES);
  }

  /** Smaller where the heap is. A dozen tables of recent records can be in it at once. */
  public StorageSettings within(long heapBytes) {
    int records =
        (int) Math.min(tableRecords, Long.highestOneBit(heapBytes / HEAP_BYTES_PER_TABLE_RECORD));
    return new StorageSettings(
        minSegmentBytes,
        maxSegmentBytes,
        records,
        blockBytes,
        memoryBytes,
        reserveBytes,
        Math.min(waitingLogBytes, heapBytes / 32));
  }

  public StorageSettings withMemoryBytes(long bytes) {
    return new StorageSettings(
        minSegmentBytes,
        maxSegmentBytes,
        tableRecords,
        blockBytes,
        bytes,
        reserveBytes,
        waitingLogBytes);
  }
}
