package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Allotments encoded in one array, in order of time: about 40 bytes each, where objects take 300.
 * It never changes, so frozen images share it.
 */
final class PackedPeriods {
  static final PackedPeriods NONE = new PackedPeriods(List.of());

  /** One encoded allotment. */
  static final class Entry {
    final Period period;
    private final byte[] array;
    private final int offset;
    private final int length;

    private Entry(byte[] array, int offset, int length) {
      this.period = Period.read(new ByteReader(array, offset, length));
      this.array = array;
      this.offset = offset;
      this.length = length;
    }

    static Entry of(Allotment allotment) {
      ByteWriter out = new ByteWriter();
      allotment.write(out);
      return new Entry(out.array(), 0, out.size());
    }

    /** A copy: changing it changes nothing here. */
    Allotment unpack() {
      return Allotment.read(new ByteReader(array, offset, length));
    }

    void write(ByteWriter out) {
      out.raw(array, offset, length);
    }
  }

  private final byte[] bytes;
  private final int size;

  private PackedPeriods(List<Entry> inOrder) {
    ByteWriter out = new ByteWriter();
    inOrder.forEach(entry -> entry.write(out.varint(entry.length)));
    bytes = out.toArray();
    size = inOrder.size();
  }

  int size() {
    return size;
  }

  int heapBytes() {
    return bytes.length;
  }

  List<Entry> entries() {
    List<Entry> entries = new ArrayList<>(size);
    for (int at = 0; at < bytes.length; ) {
      ByteReader in = new ByteReader(bytes, at, bytes.length - at);
      int length = in.count();
      int offset = bytes.length - in.remaining();
      entries.add(new Entry(bytes, offset, length));
      at = offset + length;
    }
    return entries;
  }

  PackedPeriods with(List<Entry> more) {
    if (more.isEmpty()) {
      return this;
    }
    List<Entry> merged = entries();
    merged.addAll(more);
    merged.sort(Comparator.comparingLong(entry -> entry.period.startMs()));
    return new PackedPeriods(merged);
  }

  PackedPeriods without(Set<Period> periods) {
    List<Entry> kept = entries();
    return kept.removeIf(entry -> periods.contains(entry.period)) ? new PackedPeriods(kept) : this;
  }
}
