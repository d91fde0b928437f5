package io.tallyhall.ledger.command;

import io.tallyhall.api.Labels;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.LabelTotals.Cell;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table with a <em>cell</em> for each hour or day, combination of labels and meter. */
final class LabelCells {
  private static final int MAX_COMBINATIONS = 256;

  /** The number of every combination that found no room. */
  static final int OTHER = MAX_COMBINATIONS;

  /**
   * Enough for every combination on eleven meters at all times. Beyond it only other cells are
   * made.
   */
  private static final int MAX_CELLS = 1 << 18;

  // A cell's key has its step, its start in steps, its combination and its meter, in this order.
  private static final int FIELD_BITS = 12;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  /** Keys are stored, so a meter's 13th bit lies where no combination's number reaches. */
  private static final int HIGH_METER = 1 << (2 * FIELD_BITS - 1);

  private static final int STEP_SHIFT = 2 * FIELD_BITS + Integer.SIZE;
  private static final ReadHistory.Step[] STEPS = ReadHistory.Step.values();

  /** By number. One that no cell has is null. */
  private @Nullable Labels[] combinations = new Labels[0];

  private long[] keys = new long[2];
  private long[] amounts = new long[2];
  private int size;
  private long combinationBytes;
  private long tidiedInHour;

  /** False if that combination has no cell, and gets none. {@link #OTHER} always gets one. */
  boolean add(
      ReadHistory.Step step, long timeMs, int number, int meter, long amount, boolean mayGrow) {
    int index = indexOf(step, timeMs, number, meter, mayGrow);
    if (index >= 0) {
      amounts[index] = Math.min(amounts[index] + amount, Rules.MAX_AMOUNT);
    }
    return index >= 0;
  }

  /** A repeat changes nothing. */
  void put(Cell cell) {
    int index =
        indexOf(cell.step(), cell.startMs(), numberOf(cell.labels(), true), cell.meter(), true);
    if (index < 0) {
      index = indexOf(cell.step(), cell.startMs(), OTHER, cell.meter(), true);
    }
    amounts[index] = cell.amount();
  }

  Stream<Cell> cells(boolean arePartsOfOther) {
    return IntStream.range(0, size).mapToObj(index -> cell(index, arePartsOfOther));
  }

  boolean isEmpty() {
    return size == 0;
  }

  long heapBytes() {
    return 200 + 2L * Long.BYTES * keys.length + combinationBytes;
  }

  LabelCells copy() {
    LabelCells copy = new LabelCells();
    copy.combinations = combinations.clone();
    copy.keys = keys.clone();
    copy.amounts = amounts.clone();
    copy.size = size;
    copy.combinationBytes = combinationBytes;
    copy.tidiedInHour = tidiedInHour;
    return copy;
  }

  void write(ByteWriter head, Supplier<ByteWriter> pieces) {
    head.varint(tidiedInHour).varint(combinations.length).varint(size);
    for (Labels labels : combinations) {
      ByteWriter out = pieces.get().bool(labels != null);
      if (labels != null) {
        labels.write(out);
      }
    }
    for (int i = 0; i < size; i++) {
      pieces.get().varint(keys[i] - (i == 0 ? 0 : keys[i - 1])).varint(amounts[i]);
    }
  }

  static LabelCells read(ByteReader head, Supplier<ByteReader> pieces) {
    LabelCells totals = new LabelCells();
    totals.tidiedInHour = head.varint();
    totals.combinations = new Labels[head.upTo(MAX_COMBINATIONS)];
    int cells = head.upTo(Integer.MAX_VALUE);
    for (int i = 0; i < totals.combinations.length; i++) {
      ByteReader in = pieces.get();
      totals.setCombination(i, in.bool() ? Labels.read(in) : null);
    }
    long key = 0;
    for (int i = 0; i < cells; i++) {
      ByteReader in = pieces.get();
      key += in.varint();
      totals.insert(i, key);
      totals.amounts[i] = in.varint();
    }
    return totals;
  }

  private Cell cell(int index, boolean isPartOfOther) {
    long key = keys[index];
    ReadHistory.Step step = STEPS[(int) (key >>> STEP_SHIFT)];
    int number = numberIn(key);
    return new Cell(
        step,
        step.lengthMs * (int) (key >>> (2 * FIELD_BITS)),
        number == OTHER ? null : combinations[number],
        ((int) key & FIELD_MASK) | ((key & HIGH_METER) == 0 ? 0 : 1 << FIELD_BITS),
        amounts[index],
        isPartOfOther);
  }

  private static int numberIn(long key) {
    return (int) ((key & ~HIGH_METER) >>> FIELD_BITS) & FIELD_MASK;
  }

  /** Makes the cell if there is none. Negative if there is no room for it. */
  private int indexOf(ReadHistory.Step step, long timeMs, int number, int meter, boolean mayGrow) {
    long key =
        ((long) step.ordinal() << STEP_SHIFT)
            | ((timeMs / step.lengthMs) << (2 * FIELD_BITS))
            | ((long) number << FIELD_BITS)
            | (meter > FIELD_MASK ? HIGH_METER : 0)
            | (meter & FIELD_MASK);
    int index = Arrays.binarySearch(keys, 0, size, key);
    if (index >= 0) {
      return index;
    } else if ((size >= MAX_CELLS || !mayGrow) && number != OTHER) {
      return -1;
    }
    insert(-index - 1, key);
    return -index - 1;
  }

  private void insert(int index, long key) {
    if (size == keys.length) {
      resize();
    }
    System.arraycopy(keys, index, keys, index + 1, size - index);
    System.arraycopy(amounts, index, amounts, index + 1, size - index);
    keys[index] = key;
    amounts[index] = 0;
    size++;
  }

  private void resize() {
    keys = Arrays.copyOf(keys, size + size / 4 + 2);
    amounts = Arrays.copyOf(amounts, keys.length);
  }

  int numberOf(@Nullable Labels labels, boolean mayGrow) {
    if (labels == null) {
      return OTHER;
    }
    int free = combinations.length;
    for (int i = 0; i < combinations.length; i++) {
      if (labels.equals(combinations[i])) {
        return i;
      } else if (combinations[i] == null) {
        free = i;
      }
    }
    if (free == OTHER || !mayGrow) {
      return OTHER;
    }
    combinations = Arrays.copyOf(combinations, Math.max(combinations.length, free + 1));
    setCombination(free, labels);
    return free;
  }

  private void setCombination(int number, @Nullable Labels labels) {
    combinationBytes += heapBytesOf(labels) - heapBytesOf(combinations[number]);
    combinations[number] = labels;
  }

  private static long heapBytesOf(@Nullable Labels labels) {
    return labels == null ? 0 : 200 + 130L * labels.toMap().size() + 3L * labels.encodedBytes();
  }

  /**
   * Once an hour, drops the cells that are too old, and the combinations that only they had.
   * Returns whether it was time.
   */
  boolean tidy(long nowMs) {
    long hour = TimeUnit.MILLISECONDS.toHours(nowMs);
    if (hour == tidiedInHour) {
      return false;
    }
    tidiedInHour = hour;
    BitSet inUse = new BitSet();
    int kept = 0;
    for (int i = 0; i < size; i++) {
      Cell cell = cell(i, false);
      if (cell.startMs() >= cell.step().oldestAt(nowMs)) {
        inUse.set(numberIn(keys[i]));
        keys[kept] = keys[i];
        amounts[kept++] = amounts[i];
      }
    }
    size = kept;
    resize();
    for (int i = inUse.nextClearBit(0); i < combinations.length; i = inUse.nextClearBit(i + 1)) {
      setCombination(i, null);
    }
    return true;
  }
}
