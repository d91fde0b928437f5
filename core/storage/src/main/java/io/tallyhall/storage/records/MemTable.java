package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.storage.KeyRecords;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recent records in a few primitive arrays of fixed size: rows in order of arrival, and a hash
 * index small enough to stay in cache. A worker may read the rows that it had when the job began.
 */
final class MemTable {
  /** Longs a row: the three of its position, then its time. */
  static final int STRIDE = 4;

  static final int TIME = 3;

  private static final int TYPICAL_PAYLOAD_BYTES = 12;
  private static final int INDEX_BATCH = 32;
  private static final int ROW_BITS = 20;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;

  private final long[] rows;
  private final int[] payloadStarts;
  private final byte[] payloads;

  /** Open addressing. A slot is some bits of hash and a row's number plus one, or 0 if empty. */
  private final int[] slots;

  private final int slotShift;

  /** Unknown to callers, so that they cannot choose keys that collide. */
  private final long scatter;

  /** Rows are indexed a batch at a time, so that the cache misses overlap. */
  private final long[] unindexedHashes = new long[INDEX_BATCH];

  private int size;
  private int indexed;

  /** On the monotonic clock. Decision thread only. */
  long sealedAtMs;

  /** The pages being read from it, until which it must not be cleared. Decision thread only. */
  int readers;

  MemTable(int capacity, long seed) {
    rows = new long[capacity * STRIDE];
    payloadStarts = new int[capacity + 1];
    payloads = new byte[capacity * TYPICAL_PAYLOAD_BYTES + KeyRecords.MAX_PAYLOAD_BYTES];
    slots = new int[Integer.highestOneBit(4 * capacity - 1)];
    slotShift = Long.numberOfLeadingZeros(slots.length - 1);
    scatter = seed | 1;
  }

  int size() {
    return size;
  }

  int capacity() {
    return payloadStarts.length - 1;
  }

  /** How many typical records would fill as much of it. Wide ones fill it with few. */
  int fill() {
    return Math.max(size, payloadStarts[size] / TYPICAL_PAYLOAD_BYTES);
  }

  boolean isFull() {
    return size == capacity()
        || payloadStarts[size] > payloads.length - KeyRecords.MAX_PAYLOAD_BYTES;
  }

  /** A key may get several rows; readers take the newest. */
  void put(Position position, long endedAtMs, byte[] payload, int payloadLength) {
    int at = size * STRIDE;
    rows[at] = position.workspace();
    rows[at + 1] = position.keyHigh();
    rows[at + 2] = position.keyLow();
    rows[at + TIME] = endedAtMs;
    System.arraycopy(payload, 0, payloads, payloadStarts[size], payloadLength);
    payloadStarts[size + 1] = payloadStarts[size] + payloadLength;
    unindexedHashes[size - indexed] = Row.hash(position);
    if (++size - indexed == INDEX_BATCH) {
      index();
    }
  }

  /** The newest of {@code best} and this table's records for the position. */
  KeyRecords.@Nullable Stored newest(
      Position position, long hash, KeyRecords.@Nullable Stored best) {
    if (indexed < size) {
      index();
    }
    KeyRecords.Stored newest = best;
    int tag = (int) hash << ROW_BITS;
    for (int slot = firstSlot(hash); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if ((slots[slot] & ~ROW_MASK) == tag) {
        Row row = new Row();
        read((slots[slot] & ROW_MASK) - 1, row);
        if (row.compareTo(position) == 0
            && (newest == null || row.endedAtMs > newest.endedAtMs())) {
          newest = row.stored();
        }
      }
    }
    return newest;
  }

  /** Loads the first slot of each key, with the cache misses overlapping. */
  void prefetch(long[] hashes, int count) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += touch(hashes[i]);
    }
    Prefetch.keep(touched);
  }

  /** Loads the slot where a search for the key begins. */
  int touch(long hash) {
    return slots[firstSlot(hash)];
  }

  long cell(int number, int column) {
    return rows[number * STRIDE + column];
  }

  void read(int number, Row row) {
    int at = number * STRIDE;
    row.workspace = rows[at];
    row.keyHigh = rows[at + 1];
    row.keyLow = rows[at + 2];
    row.endedAtMs = rows[at + TIME];
    row.payload = payloads;
    row.payloadOffset = payloadStarts[number];
    row.payloadLength = payloadStarts[number + 1] - row.payloadOffset;
  }

  MemTable emptyTwin() {
    return new MemTable(capacity(), scatter);
  }

  MemTable cleared() {
    Arrays.fill(slots, 0);
    size = 0;
    indexed = 0;
    return this;
  }

  private void index() {
    int count = size - indexed;

    prefetch(unindexedHashes, count);
    for (int i = 0; i < count; i++) {
      int slot = firstSlot(unindexedHashes[i]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (int) unindexedHashes[i] << ROW_BITS | ++indexed;
    }
  }

  private int firstSlot(long hash) {
    return (int) ((hash * scatter) >>> slotShift);
  }
}
