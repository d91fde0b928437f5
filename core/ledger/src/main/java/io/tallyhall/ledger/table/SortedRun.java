package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.Arrays;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Values sorted by position in flat arrays, so that a search follows no pointers. */
public final class SortedRun<V> {
  private static final int WORDS = 3;

  private long[] keys;
  private @Nullable Object[] values;
  private int size;

  SortedRun() {
    this(new long[2 * WORDS], new Object[2], 0);
  }

  private SortedRun(long[] keys, @Nullable Object[] values, int size) {
    this.keys = keys;
    this.values = values;
    this.size = size;
  }

  public static <V> SortedRun<V> copyOf(SortedMap<Position, V> map) {
    SortedRun<V> run = new SortedRun<>();
    map.forEach((key, value) -> run.insert(run.size, key, value));
    return run;
  }

  int size() {
    return size;
  }

  /** The index of the last entry at or before the key, or else 0. */
  public int floor(Position key) {
    int low = 0;
    for (int left = size; left > 1; left -= left >>> 1) {
      low = narrow(low, left, key);
    }
    return low;
  }

  boolean isFloor(int index, Position key) {
    return index < size && !isAfter(index, key) && (index + 1 == size || isAfter(index + 1, key));
  }

  @SuppressWarnings("unchecked")
  public V value(int index) {
    return (V) requireNonNull(values[index]);
  }

  Position key(int index) {
    return new Position(keys[index * WORDS], keys[index * WORDS + 1], keys[index * WORDS + 2]);
  }

  void set(int index, V value) {
    values[index] = value;
  }

  /** The keys must stay in order. */
  void setKey(int index, Position key) {
    keys[index * WORDS] = key.workspace();
    keys[index * WORDS + 1] = key.keyHigh();
    keys[index * WORDS + 2] = key.keyLow();
  }

  void insert(int index, Position key, V value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
      keys = Arrays.copyOf(keys, 2 * size * WORDS);
    }
    shift(index, index + 1);
    setKey(index, key);
    values[index] = value;
    size++;
  }

  void remove(int index) {
    shift(index + 1, index);
    values[--size] = null;
  }

  SortedRun<V> copy() {
    return new SortedRun<>(keys.clone(), values.clone(), size);
  }

  /** Removes and returns the entries from {@code index} on. */
  SortedRun<V> cutAt(int index) {
    int end = size + 1;
    SortedRun<V> rest =
        new SortedRun<>(
            Arrays.copyOfRange(keys, index * WORDS, end * WORDS),
            Arrays.copyOfRange(values, index, end),
            size - index);
    Arrays.fill(values, index, size, null);
    size = index;
    return rest;
  }

  private void shift(int from, int to) {
    System.arraycopy(keys, from * WORDS, keys, to * WORDS, (size - from) * WORDS);
    System.arraycopy(values, from, values, to, size - from);
  }

  /** As {@link #passes}, for a result that the processor can predict. */
  private boolean isAfter(int index, Position key) {
    long workspace = keys[index * WORDS];
    long keyHigh = keys[index * WORDS + 1];
    return (workspace == key.workspace() && keyHigh != key.keyHigh())
        ? Long.compareUnsigned(keyHigh, key.keyHigh()) > 0
        : passes(index, key) != 0;
  }

  /** One step of a binary search among {@code left} entries from {@code low} on. */
  private int narrow(int low, int left, Position key) {
    int half = left >>> 1;
    return low + (half & (passes(low + half, key) - 1));
  }

  /**
   * 1 if that entry lies after the key, else 0. By subtraction, because a branch on a hash is
   * mispredicted every other time.
   */
  private int passes(int index, Position key) {
    int word = index * WORDS;
    long borrowed = borrow(key.keyLow(), keys[word + 2], 0);
    borrowed = borrow(key.keyHigh(), keys[word + 1], borrowed);
    return (int) borrow(key.workspace(), keys[word], borrowed);
  }

  private static long borrow(long from, long taken, long borrowed) {
    return ((~from & taken) | (~(from ^ taken) & (from - taken - borrowed))) >>> 63;
  }
}
