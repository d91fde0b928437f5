package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/** Records within the bounds and those times may be missing. */
record LostRecords(Bounds bounds, long oldestMs, long newestMs) {
  /** For when not even the time of the lost records is known. */
  static final long UNDATED = Long.MAX_VALUE;

  LostRecords(Bounds bounds, long newestMs) {
    this(bounds, Long.MIN_VALUE, newestMs);
  }

  /** Of what that file has within the bounds. */
  LostRecords(Bounds bounds, FileSummary file) {
    this(bounds, file.windowMs(), file.newestMs());
  }

  /** A loss that no file stands behind was dated by a clock, which bounds no stamp for certain. */
  RecordSpan span() {
    return oldestMs == Long.MIN_VALUE
        ? RecordSpan.of(bounds)
        : new RecordSpan(bounds, oldestMs, newestMs);
  }

  /** Nothing that was lost can be newer than now. */
  LostRecords dated(long nowMs) {
    return newestMs == UNDATED ? new LostRecords(bounds, nowMs) : this;
  }

  /** What is still lost once {@code restored} has all its records again. */
  List<LostRecords> without(RecordSpan restored) {
    if (restored.fromMs() > oldestMs || restored.throughMs() < span().throughMs()) {
      return List.of(this);
    }
    return bounds.without(restored.bounds()).stream()
        .map(rest -> new LostRecords(rest, oldestMs, newestMs))
        .toList();
  }

  /** The manifest has {@link #oldestMs} elsewhere. */
  void write(ByteWriter out) {
    bounds.write(out);
    out.varint(newestMs);
  }

  static LostRecords read(ByteReader in) {
    return new LostRecords(Bounds.read(in), in.varint());
  }
}
