package io.tallyhall.storage;

/**
 * Sizes of the log and the record store. Tests shrink them, so that a few records reach every path.
 *
 * @param minSegmentBytes a log segment on an idle node
 * @param maxSegmentBytes a log segment on a busy node
 * @param tableRecords the recent table is sealed at this many records
 * @param blockBytes what one look-up reads from disk
 * @param partRecords the records that share one filter and one block index
 * @param reserveBytes free disk below which new decisions are refused
 */
public record StorageSettings(
    int minSegmentBytes,
    int maxSegmentBytes,
    int tableRecords,
    int blockBytes,
    int partRecords,
    long reserveBytes) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(256 << 10, 16 << 20, 1 << 18, 4_096, 1 << 16, 256 << 20);
  public static final StorageSettings TINY =
      new StorageSettings(4 << 10, 16 << 10, 256, 256, 64, 64 << 10);
}
