package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values sorted by position in flat arrays, so that a search follows no pointers. */
final class SortedRun<V> {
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

  int size() {
    return size;
  }

  /** The index of the last entry at or before the key, of which there must be one. */
  int floor(Position key) {
    int low = 0;
    for (int left = size; left > 1; ) {
      int half = left >>> 1;
      // Arithmetic, because a branch on a hash is mispredicted every other time.
      low += half & ((compareAt((low + half) * WORDS, key) - 1) >> 31);
      left -= half;
    }
    return low;
  }

  @SuppressWarnings("unchecked")
  V value(int index) {
    return (V) requireNonNull(values[index]);
  }

  void set(int index, V value) {
    values[index] = value;
  }

  void insert(int index, Position key, V value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
      keys = Arrays.copyOf(keys, 2 * size * WORDS);
    }
    shift(index, index + 1);
    keys[index * WORDS] = key.workspace();
    keys[index * WORDS + 1] = key.keyHigh();
    keys[index * WORDS + 2] = key.keyLow();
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

  private int compareAt(int word, Position key) {
    if (keys[word] != key.workspace()) {
      return Long.compareUnsigned(keys[word], key.workspace());
    }
    return keys[word + 1] != key.keyHigh()
        ? Long.compareUnsigned(keys[word + 1], key.keyHigh())
        : Long.compareUnsigned(keys[word + 2], key.keyLow());
  }
}
