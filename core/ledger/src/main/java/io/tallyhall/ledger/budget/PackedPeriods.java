package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /** Where each entry begins, and last where they all end. */
  private final int[] offsets;

  private PackedPeriods(List<Entry> inOrder) {
    ByteWriter out = new ByteWriter();
    offsets = new int[inOrder.size() + 1];
    for (int i = 0; i < inOrder.size(); i++) {
      inOrder.get(i).write(out);
      offsets[i + 1] = out.size();
    }
    bytes = out.toArray();
  }

  int size() {
    return offsets.length - 1;
  }

  int heapBytes() {
    return bytes.length + size() * Integer.BYTES;
  }

  List<Entry> entries() {
    List<Entry> entries = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      entries.add(entry(i));
    }
    return entries;
  }

  /** How many of the periods start by that instant. */
  int startedBy(long timeMs) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entry(middle).period.startMs() <= timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Null beyond either end. */
  @Nullable Entry at(int index) {
    return index >= 0 && index < size() ? entry(index) : null;
  }

  private Entry entry(int index) {
    return new Entry(bytes, offsets[index], offsets[index + 1] - offsets[index]);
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
