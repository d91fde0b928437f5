package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.List;
import java.util.TreeMap;

/** The records within these bounds that ended within these times. */
public record RecordSpan(Bounds bounds, long fromMs, long throughMs) {
  public static final RecordSpan ALL = new RecordSpan(Bounds.ALL, 0, Long.MAX_VALUE);

  /** The records of one window, and the least span that holds them. */
  public record Tallied(RecordSpan span, RecordTally tally) {}

  /** At any time. */
  public static RecordSpan of(Bounds bounds) {
    return new RecordSpan(bounds, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public boolean isOfAllTimes() {
    return equals(of(bounds));
  }

  boolean holds(Row row) {
    return fromMs <= row.endedAtMs && row.endedAtMs <= throughMs && row.isWithin(bounds);
  }

  public boolean holds(Position position, long endedAtMs) {
    return fromMs <= endedAtMs && endedAtMs <= throughMs && bounds.contains(position);
  }

  public boolean covers(RecordSpan other) {
    return fromMs <= other.fromMs && other.throughMs <= throughMs && bounds.covers(other.bounds);
  }

  public boolean overlaps(RecordSpan other) {
    return Math.max(fromMs, other.fromMs) <= Math.min(throughMs, other.throughMs)
        && bounds.overlaps(other.bounds);
  }

  /** The two must overlap. */
  public RecordSpan intersect(RecordSpan other) {
    return new RecordSpan(
        bounds.intersect(other.bounds),
        Math.max(fromMs, other.fromMs),
        Math.min(throughMs, other.throughMs));
  }

  /** What those chunks have of this span, by window. */
  public List<Tallied> tally(List<byte[]> chunks) {
    TreeMap<Long, Sum> windows = new TreeMap<>();
    for (byte[] encoded : chunks) {
      ExportChunk chunk = ExportChunk.decode(encoded);
      if (chunk.windowMs() > throughMs || chunk.windowMs() + Row.WINDOW_MS <= fromMs) {
        continue;
      }
      Sum sum = windows.computeIfAbsent(chunk.windowMs(), Sum::new);
      Blocks.Reader rows = ExportedRecords.rowsOf(chunk);
      while (rows.nextInBlock()) {
        if (holds(rows)) {
          sum.add(rows);
        }
      }
    }
    return windows.values().stream().filter(sum -> sum.count > 0).map(Sum::result).toList();
  }

  private static final class Sum {
    private final long windowMs;
    private Position first = Position.MAX;
    private final Row last = new Row();
    private long oldestMs = Long.MAX_VALUE;
    private long newestMs;
    private long count;
    private long digest;

    Sum(long windowMs) {
      this.windowMs = windowMs;
    }

    void add(Row row) {
      first = row.compareTo(first) < 0 ? row.position() : first;
      if (row.compareTo(last.workspace, last.keyHigh, last.keyLow) > 0) {
        last.workspace = row.workspace;
        last.keyHigh = row.keyHigh;
        last.keyLow = row.keyLow;
      }
      oldestMs = Math.min(oldestMs, row.endedAtMs);
      newestMs = Math.max(newestMs, row.endedAtMs);
      count++;
      digest += RecordTally.digestOf(row);
    }

    Tallied result() {
      return new Tallied(
          new RecordSpan(new Bounds(first, last.position()), oldestMs, newestMs),
          new RecordTally(windowMs, count, digest));
    }
  }
}
