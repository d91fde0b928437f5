package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.storage.KeyRecords;
import java.util.Arrays;

/**
 * The filters of all record files at one instant. Any thread may probe them, which takes a cache
 * miss for each file off the decision thread.
 */
final class FileFilters {
  private final BloomFilter[] filters;

  /** Every file with a lower {@link Catalog#mark} is here, or its records are in one that is. */
  private final long endMark;

  FileFilters(BloomFilter[] filters, long endMark) {
    this.filters = filters;
    this.endMark = endMark;
  }

  /** See {@link KeyRecords#probeFiles}. */
  void probe(Position[] positions, int count, long[] results) {
    long[] hashes = new long[Math.min(count, Long.SIZE)];
    try {
      for (int from = 0; from < count; from += hashes.length) {
        int keys = Math.min(hashes.length, count - from);
        for (int i = 0; i < keys; i++) {
          hashes[i] = Row.hash(positions[from + i]);
        }
        // All the files first: a few keys alone would leave each file's miss to be waited for.
        long touched = 0;
        for (BloomFilter filter : filters) {
          touched += filter.touch(hashes, keys);
        }
        Prefetch.keep(touched);
        long passed = 0;
        for (BloomFilter filter : filters) {
          passed |= filter.mayHold(hashes, keys);
        }
        for (int i = 0; i < keys; i++) {
          results[from + i] = (passed >>> i & 1) == 0 ? endMark : KeyRecords.NOTHING_RULED_OUT;
        }
      }
    } catch (IllegalStateException freed) {
      // A merge or expiry has deleted one of the files since this instant.
      Arrays.fill(results, 0, count, KeyRecords.NOTHING_RULED_OUT);
    }
  }
}
