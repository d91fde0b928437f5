package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Allotments in order of time, in about 7 bytes each where objects take 260. Most have only a size
 * and their usage; the others are also encoded whole. It never changes, so frozen images share it.
 */
final class PackedPeriods {
  private static final byte[] NO_BYTES = {};
  static final PackedPeriods NONE = new PackedPeriods(List.of());

  // The columns.
  private static final int START = 0;
  private static final int LENGTH = 1;
  private static final int SIZE = 2;
  private static final int USED = 3;
  private static final int END_OF_BYTES = 4;

  /** One packed allotment. It has no bytes if its size and usage say all. */
  static final class Entry {
    final Period period;
    private final long size;
    private final long used;
    private final byte[] array;
    private final int offset;
    private final int length;

    private Entry(Period period, long size, long used, byte[] array, int offset, int length) {
      this.period = period;
      this.size = size;
      this.used = used;
      this.array = array;
      this.offset = offset;
      this.length = length;
    }

    static Entry of(Allotment allotment) {
      Entry plain =
          new Entry(
              allotment.period(),
              allotment.pool().size(),
              allotment.counters().used(),
              NO_BYTES,
              0,
              0);
      byte[] whole = encode(allotment);
      return Arrays.equals(whole, encode(plain.unpack()))
          ? plain
          : new Entry(plain.period, plain.size, plain.used, whole, 0, whole.length);
    }

    /** A copy: changing it changes nothing here. */
    Allotment unpack() {
      return length == 0
          ? new Allotment(period, Pool.of(size), new BudgetCounters(size - used, used, 0, 0, 0))
          : Allotment.read(new ByteReader(array, offset, length));
    }

    void write(ByteWriter out) {
      if (length == 0) {
        unpack().write(out);
      } else {
        out.raw(array, offset, length);
      }
    }

    private static byte[] encode(Allotment allotment) {
      ByteWriter out = new ByteWriter();
      allotment.write(out);
      return out.toArray();
    }
  }

  private final long[] columns;
  private final byte[] bytes;
  private final int size;

  private PackedPeriods(List<Entry> inOrder) {
    size = inOrder.size();
    ByteWriter out = new ByteWriter();
    long[][] numbers = new long[END_OF_BYTES + 1][size];
    for (int i = 0; i < size; i++) {
      Entry entry = inOrder.get(i);
      numbers[START][i] = entry.period.startMs();
      numbers[LENGTH][i] = entry.period.endMs() - entry.period.startMs();
      numbers[SIZE][i] = entry.size;
      numbers[USED][i] = entry.used;
      numbers[END_OF_BYTES][i] = out.raw(entry.array, entry.offset, entry.length).size();
    }
    columns = NumberColumns.pack(numbers);
    bytes = out.size() == 0 ? NO_BYTES : out.toArray();
  }

  int size() {
    return size;
  }

  /** With the headers of this object and its arrays. */
  int heapBytes() {
    return size == 0 ? 0 : 56 + bytes.length + columns.length * Long.BYTES;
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
      if (get(START, middle) <= timeMs) {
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
    long startMs = get(START, index);
    int offset = index == 0 ? 0 : (int) get(END_OF_BYTES, index - 1);
    return new Entry(
        new Period(startMs, startMs + get(LENGTH, index)),
        get(SIZE, index),
        get(USED, index),
        bytes,
        offset,
        (int) get(END_OF_BYTES, index) - offset);
  }

  private long get(int column, int index) {
    return NumberColumns.get(columns, column, index);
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
