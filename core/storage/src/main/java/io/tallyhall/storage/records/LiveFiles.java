package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.storage.KeyRecords;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * All record files at one instant. Any thread may probe their filters, which takes the cache misses
 * off the decision thread.
 */
final class LiveFiles {
  static final LiveFiles NONE =
      new LiveFiles(List.of(), ClosedFiles.NONE, KeyRecords.NOTHING_RULED_OUT);

  final List<RecordFile> all;

  /** Those that are not closed. They are few, and most cover all of the node's ranges. */
  final List<RecordFile> open;

  final BloomFilter[] openFilters;
  final long[] openMarks;
  final ClosedFiles closed;
  final long newestMark;
  final long newestRecordMs;
  final long records;
  final long diskBytes;
  final long memoryBytes;

  /** What {@link #memoryBytes} would be if no filter were folded. */
  final long wantedMemoryBytes;

  /** Every file with a lower {@link Catalog#mark} is here, or its records are in one that is. */
  private final long endMark;

  private LiveFiles(List<RecordFile> open, ClosedFiles closed, long endMark) {
    this.open = open;
    this.closed = closed;
    this.endMark = endMark;
    all = Stream.concat(closed.byPosition().stream(), open.stream()).toList();
    openFilters = open.stream().map(file -> (BloomFilter) file.filter).toArray(BloomFilter[]::new);
    openMarks = open.stream().mapToLong(file -> file.mark).toArray();
    newestMark = all.stream().mapToLong(file -> file.mark).max().orElse(0);
    newestRecordMs = all.stream().mapToLong(file -> file.summary.newestMs()).max().orElse(0);
    records = all.stream().mapToLong(file -> file.summary.records()).sum();
    diskBytes = all.stream().mapToLong(file -> file.summary.fileBytes()).sum();
    memoryBytes = all.stream().mapToLong(RecordFile::memoryBytes).sum();
    wantedMemoryBytes = all.stream().mapToLong(file -> file.summary.memoryBytes()).sum();
  }

  LiveFiles replacing(Set<RecordFile> removed, List<RecordFile> added, long newEndMark) {
    List<RecordFile> stillOpen =
        Stream.concat(open.stream(), added.stream())
            .filter(file -> !file.summary.closed() && !removed.contains(file))
            .toList();
    return new LiveFiles(stillOpen, closed.replacing(removed, added), newEndMark);
  }

  Stream<RecordFile> overlapping(Bounds bounds) {
    return Stream.concat(closed.near(bounds), open.stream())
        .filter(file -> file.bounds().overlaps(bounds));
  }

  long bytesWithin(Bounds bounds) {
    return overlapping(bounds)
        .mapToLong(
            file ->
                bounds.covers(file.bounds())
                    ? file.summary.blockBytes()
                    : file.index.bytesWithin(bounds))
        .sum();
  }

  /** The first start of a block by which half of those bytes have begun, or else the last start. */
  Position middleOf(Bounds bounds) {
    long half = bytesWithin(bounds) / 2;
    Position low = bounds.first();
    Position high = null;
    while (true) {
      Bounds left = new Bounds(low, high == null ? bounds.last() : high.previous());
      ToIntFunction<BlockIndex> starts =
          index -> index.blockOf(left.last()) - index.blockOf(left.first());
      BlockIndex densest =
          overlapping(left)
              .map(file -> file.index)
              .max(Comparator.comparingInt(starts))
              .orElse(null);
      if (densest == null || starts.applyAsInt(densest) == 0) {
        return high == null ? low : high;
      }
      Position tried = densest.first(densest.blockOf(low) + (starts.applyAsInt(densest) + 1) / 2);
      if (bytesWithin(new Bounds(bounds.first(), tried)) < half) {
        low = tried;
      } else {
        high = tried;
      }
    }
  }

  /** See {@link KeyRecords#probeFiles}. */
  void probe(Position[] positions, int count, long[] results) {
    long[] hashes = new long[Math.min(count, Long.SIZE)];
    long[] sifted = new long[openFilters.length];
    try {
      for (int from = 0; from < count; from += hashes.length) {
        int keys = Math.min(hashes.length, count - from);
        for (int i = 0; i < keys; i++) {
          hashes[i] = Row.hash(positions[from + i]);
        }
        // All the files first: a few keys alone would leave each file's miss to be waited for.
        for (int file = 0; file < sifted.length; file++) {
          sifted[file] = openFilters[file].sift(hashes, keys);
        }
        long passed = open.size() == all.size() ? 0 : probeClosed(positions, from, hashes, keys);
        for (int file = 0; file < sifted.length; file++) {
          passed |= openFilters[file].mayHold(hashes, sifted[file]);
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

  /** One bit for each key. */
  private long probeClosed(Position[] positions, int from, long[] hashes, int keys) {
    RibbonFilter[][] covering = new RibbonFilter[keys][];
    Arrays.setAll(covering, i -> closed.filtersAt(positions[from + i]));
    Prefetch.keep(RibbonFilter.touch(covering, hashes));
    long passed = 0;
    for (int i = 0; i < keys; i++) {
      for (RibbonFilter filter : covering[i]) {
        passed |= filter.mayHold(hashes[i]) ? 1L << i : 0;
      }
    }
    return passed;
  }
}
