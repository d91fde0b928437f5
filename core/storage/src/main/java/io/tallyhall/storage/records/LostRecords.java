package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/** Records within the bounds, none newer than {@code newestMs}, may be missing. */
record LostRecords(Bounds bounds, long newestMs) {
  /** For when not even the time of the lost records is known. */
  static final long UNDATED = Long.MAX_VALUE;

  /** Nothing that was lost can be newer than now. */
  LostRecords dated(long nowMs) {
    return newestMs == UNDATED ? new LostRecords(bounds, nowMs) : this;
  }

  /** What is still lost once {@code restored} has all its records again. */
  List<LostRecords> without(Bounds restored) {
    return bounds.without(restored).stream().map(rest -> new LostRecords(rest, newestMs)).toList();
  }

  void write(ByteWriter out) {
    bounds.write(out);
    out.varint(newestMs);
  }

  static LostRecords read(ByteReader in) {
    return new LostRecords(Bounds.read(in), in.varint());
  }
}
