package io.tallyhall.ledger.table;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encoded values by position, each with a due time. The positions are divided among {@link
 * TableSegment}s of a few hundred values, so a look-up costs two cache misses and a value is no
 * object. A segment whose log is full is rewritten without its removed values.
 *
 * <p>Freezing copies one bit a value, and cutting rewrites one segment.
 */
public final class SegmentedTable {
  public static final int MAX_VALUE_BYTES = 16 << 10;

  /** A rewrite that finds more live bytes than this makes two segments. */
  private static final int SPLIT_BYTES = 96 << 10;

  /** Smaller logs are not worth shrinking. */
  private static final int SMALL_LOG_BYTES = 2 << 10;

  private static final int SPARE_ROWS = 4;
  private static final int SAMPLED_KEYS = 48;

  /** More segments than this do not stay in the cache. */
  private static final int CACHED_SEGMENTS = 2;

  /** By the lowest position that each may hold; the first is always at {@link Position#MIN}. */
  private final SortedRun<TableSegment> segments;

  private long soonest = Long.MAX_VALUE;
  private int size;
  private long liveBytes;

  public SegmentedTable() {
    this(new SortedRun<>());
    segments.insert(0, Position.MIN, new TableSegment(0, 0));
  }

  private SegmentedTable(SortedRun<TableSegment> segments) {
    this.segments = segments;
  }

  public int size() {
    return size;
  }

  /** An estimate that falls with each removal, though memory is given back a segment at a time. */
  public long heapBytes() {
    return heapBytesOfEntries(liveBytes) + (long) segments.size() * TableSegment.OBJECT_BYTES;
  }

  /** What a value of that length adds to {@link #heapBytes}. */
  public static int heapBytesFor(int valueLength) {
    return (int) heapBytesOfEntries(TableSegment.entryBytes(valueLength));
  }

  /** For tests: what the segments' arrays really take. */
  long allocatedBytes() {
    return IntStream.range(0, segments.size()).mapToLong(i -> segments.value(i).heapBytes()).sum();
  }

  /** About the part of {@link #heapBytes} that lies within the bounds, to the nearest segment. */
  public long heapBytesWithin(Bounds bounds) {
    int spanned = segments.floor(bounds.last()) - segments.floor(bounds.first());
    return heapBytes() / segments.size() * spanned;
  }

  public @Nullable ByteReader get(Position key) {
    if (size == 0) {
      return null;
    }
    TableSegment segment = segments.value(segments.floor(key));
    int entry = segment.find(key);
    return entry == TableSegment.NONE ? null : segment.value(entry);
  }

  /** The value must begin with its key, as {@link Position#write} writes it. It is copied. */
  public void put(Position key, ByteWriter value, long due) {
    Objects.checkIndex(value.size(), MAX_VALUE_BYTES + 1);
    int index = segments.floor(key);
    removeFrom(segments.value(index), key);
    while (!segments.value(index).hasRoomFor(value.size())) {
      makeRoom(index, value.size());
      index = segments.floor(key);
    }
    segments.value(index).append(value.array(), 0, value.size(), due);
    soonest = Math.min(soonest, due);
    liveBytes += TableSegment.entryBytes(value.size());
    size++;
  }

  public void remove(Position key) {
    int index = segments.floor(key);
    TableSegment segment = segments.value(index);
    removeFrom(segment, key);
    if (segment.size() == 0 && index > 0) {
      segments.remove(index);
    } else if (segment.logBytes() > Math.max(SMALL_LOG_BYTES, 2 * segment.liveBytes())) {
      segments.set(index, copyOf(segment, segment.entries(), 0));
    }
  }

  /**
   * Loads what these keys will need into the cache. Reaching a value takes a chain of dependent
   * misses; taking each step for all the keys together lets theirs overlap.
   */
  public void prefetch(Position[] keys, int count) {
    if (segments.size() <= CACHED_SEGMENTS) {
      return;
    }
    int[] at = segments.floors(keys, count);
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += segments.value(at[i]).size();
    }
    for (int i = 0; i < count; i++) {
      touched += segments.value(at[i]).firstSlot(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      touched += segments.value(at[i]).prefetchEntry(keys[i]);
    }
    Prefetch.keep(touched);
  }

  /** Visits values in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<ByteReader> visitor) {
    for (int index = segments.floor(first); index < segments.size(); index++) {
      TableSegment segment = segments.value(index);
      for (int entry : segment.entriesByKey()) {
        if (segment.key(entry).compareTo(first) >= 0 && !visitor.test(segment.value(entry))) {
          return;
        }
      }
    }
  }

  /** Whether a value within the bounds is due by {@code time}. */
  public boolean hasDue(Bounds bounds, long time) {
    int last = segments.floor(bounds.last());
    for (int index = segments.floor(bounds.first()); index <= last; index++) {
      TableSegment segment = segments.value(index);
      if (!segment.scanDue(time, entry -> !bounds.contains(segment.key(entry)))) {
        return true;
      }
    }
    return false;
  }

  /** No value is due earlier. A complete {@link #scanDue} brings it up to date. */
  public long soonest() {
    return soonest;
  }

  /** Visits the keys that are due by {@code time}, for as long as the visitor returns true. */
  public void scanDue(long time, Predicate<Position> visitor) {
    if (soonest > time) {
      return;
    }
    long soonestOfAll = Long.MAX_VALUE;
    for (int index = 0; index < segments.size(); index++) {
      TableSegment segment = segments.value(index);
      if (!segment.scanDue(time, entry -> visitor.test(segment.key(entry)))) {
        return;
      }
      soonestOfAll = Math.min(soonestOfAll, segment.soonest());
    }
    soonest = soonestOfAll;
  }

  /** A view of this instant, which another thread may {@link #scan}, and nothing else. */
  public SegmentedTable freeze() {
    SortedRun<TableSegment> frozen = segments.copy();
    for (int index = 0; index < frozen.size(); index++) {
      frozen.set(index, frozen.value(index).freeze());
    }
    return new SegmentedTable(frozen);
  }

  /** Removes and returns everything from {@code first} on. */
  public SegmentedTable cutAt(Position first) {
    int index = segments.floor(first);
    divide(index, first, 0);
    SegmentedTable upper = new SegmentedTable(segments.cutAt(index + 1));
    upper.segments.setKey(0, Position.MIN);
    upper.soonest = soonest;
    for (int i = 0; i < upper.segments.size(); i++) {
      upper.size += upper.segments.value(i).size();
      upper.liveBytes += upper.segments.value(i).liveBytes();
    }
    size -= upper.size;
    liveBytes -= upper.liveBytes;
    return upper;
  }

  /** A log is half as large again as its entries when it is made, and at most twice as large. */
  private static long heapBytesOfEntries(long entryBytes) {
    return entryBytes * 7 / 4;
  }

  private void removeFrom(TableSegment segment, Position key) {
    int freedBytes = segment.remove(key);
    liveBytes -= freedBytes;
    size -= freedBytes == 0 ? 0 : 1;
  }

  private void makeRoom(int index, int valueLength) {
    TableSegment full = segments.value(index);
    int neededBytes = TableSegment.entryBytes(valueLength);
    if (full.liveBytes() > SPLIT_BYTES) {
      divide(index, middleOf(full), neededBytes);
    } else {
      segments.set(index, copyOf(full, full.entries(), neededBytes));
    }
  }

  /** Between workspaces if that is near, so {@link #heapBytesWithin} is 0 for a small one. */
  private static Position middleOf(TableSegment segment) {
    int[] entries = segment.entries();
    Position[] sample = new Position[Math.min(entries.length, SAMPLED_KEYS)];
    Arrays.setAll(sample, i -> segment.key(entries[i * entries.length / sample.length]));
    Arrays.sort(sample);
    Position key = sample[sample.length / 2];
    boolean smallWorkspace = sample[sample.length * 3 / 8].workspace() != key.workspace();
    return smallWorkspace ? key.firstOfWorkspace() : key;
  }

  /** Replaces a segment by two, of which the second begins at {@code first}. */
  private void divide(int index, Position first, int neededBytes) {
    TableSegment whole = segments.value(index);
    IntArrayList lower = new IntArrayList(whole.size());
    IntArrayList upper = new IntArrayList(whole.size());
    for (int entry : whole.entries()) {
      (whole.key(entry).compareTo(first) < 0 ? lower : upper).add(entry);
    }
    segments.set(index, copyOf(whole, lower.toIntArray(), neededBytes));
    segments.insert(index + 1, first, copyOf(whole, upper.toIntArray(), neededBytes));
  }

  /** With room for half as much again, and at least for one entry of {@code neededBytes}. */
  private static TableSegment copyOf(TableSegment source, int[] entries, int neededBytes) {
    int bytes = 0;
    for (int entry : entries) {
      bytes += source.bytesOf(entry);
    }
    int spareBytes = Math.max(bytes / 2, SPARE_ROWS * Math.min(neededBytes, 128)) + neededBytes;
    TableSegment copy =
        new TableSegment(
            Math.min(bytes + spareBytes, TableSegment.MAX_LOG_BYTES),
            entries.length * 3 / 2 + SPARE_ROWS);
    for (int entry : entries) {
      source.copyTo(copy, entry);
    }
    return copy;
  }
}
