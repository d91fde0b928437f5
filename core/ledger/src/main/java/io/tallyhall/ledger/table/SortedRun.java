package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.Arrays;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Values sorted by position in flat arrays, so that a search follows no pointers. */
public final class SortedRun<V> {
  private static final int WORDS = 3;
  private static final int HINTS = 256;

  private long[] keys;
  private @Nullable Object[] values;
  private int size;

  /** Results of {@link #floors}, by some bits of key. They may be stale, so each is checked. */
  private int[] hints = new int[1];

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
    if (size == 1) {
      return 0;
    }
    int hint = hints[hintOf(key)];
    if (hints.length > 1
        && hint < size
        && passes(hint, key) == 0
        && (hint + 1 == size || passes(hint + 1, key) != 0)) {
      return hint;
    }
    int low = 0;
    for (int left = size; left > 1; left -= left >>> 1) {
      low = narrow(low, left, key);
    }
    return low;
  }

  /** The same for many keys, whose cache misses overlap. It speeds up their next {@link #floor}. */
  int[] floors(Position[] wanted, int count) {
    int[] lows = new int[count];
    for (int left = size; left > 1; left -= left >>> 1) {
      for (int i = 0; i < count; i++) {
        lows[i] = narrow(lows[i], left, wanted[i]);
      }
    }
    hints = hints.length == HINTS ? hints : new int[HINTS];
    for (int i = 0; i < count; i++) {
      hints[hintOf(wanted[i])] = lows[i];
    }
    return lows;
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

  private int hintOf(Position key) {
    return (int) key.keyHigh() & (hints.length - 1);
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
