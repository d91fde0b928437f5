package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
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
    if (!bounds.overlaps(restored)) {
      return List.of(this);
    }
    List<LostRecords> rest = new ArrayList<>();
    if (bounds.first().compareTo(restored.first()) < 0) {
      rest.add(new LostRecords(new Bounds(bounds.first(), restored.first().previous()), newestMs));
    }
    if (bounds.last().compareTo(restored.last()) > 0) {
      rest.add(new LostRecords(new Bounds(restored.last().next(), bounds.last()), newestMs));
    }
    return rest;
  }

  void write(ByteWriter out) {
    bounds.write(out);
    out.varint(newestMs);
  }

  static LostRecords read(ByteReader in) {
    return new LostRecords(Bounds.read(in), in.varint());
  }
}
