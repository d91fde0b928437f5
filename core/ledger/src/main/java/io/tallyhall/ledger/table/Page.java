package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few entries in no order. Keeping them sorted would shift half of them on every write; here a
 * search reads two cache lines of tags, and a write touches one slot or two.
 */
final class Page<V> {
  static final int ABSENT = -1;

  /** Longs a slot: the three of its position, then its due time. */
  private static final int STRIDE = 4;

  private static final int DUE = 3;

  /** The page may be changed in place only by the map that holds this token. */
  final Object owner;

  /** No value here is due earlier. A frozen map never reads it. */
  long soonest = Long.MAX_VALUE;

  private short[] tags = new short[2];
  private long[] words = new long[2 * STRIDE];
  private @Nullable Object[] values = new Object[2];
  private int size;

  Page(Object owner) {
    this.owner = owner;
  }

  int size() {
    return size;
  }

  int slotOf(Position key) {
    int slot = tagged(key, 0);
    while (slot < size && !holds(slot, key)) {
      slot = tagged(key, slot + 1);
    }
    return slot < size ? slot : ABSENT;
  }

  Position key(int slot) {
    return new Position(words[slot * STRIDE], words[slot * STRIDE + 1], words[slot * STRIDE + 2]);
  }

  long due(int slot) {
    return words[slot * STRIDE + DUE];
  }

  @SuppressWarnings("unchecked")
  V value(int slot) {
    return (V) requireNonNull(values[slot]);
  }

  /** Returns whether the key is new. */
  boolean put(Position key, V value, long due) {
    int found = slotOf(key);
    int slot = found == ABSENT ? append(key) : found;
    words[slot * STRIDE + DUE] = due;
    values[slot] = value;
    soonest = Math.min(soonest, due);
    return found == ABSENT;
  }

  void remove(int slot) {
    size--;
    tags[slot] = tags[size];
    System.arraycopy(words, size * STRIDE, words, slot * STRIDE, STRIDE);
    values[slot] = values[size];
    values[size] = null;
  }

  /** The chosen slots, in the order of their keys. */
  int[] inOrder(IntPredicate chosen) {
    return IntStream.range(0, size)
        .filter(chosen)
        .boxed()
        .sorted((one, other) -> compare(one * STRIDE, other * STRIDE))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Makes {@link #soonest} exact, which removals do not. */
  void findSoonest() {
    soonest = Long.MAX_VALUE;
    for (int slot = 0; slot < size; slot++) {
      soonest = Math.min(soonest, due(slot));
    }
  }

  /** Moves the entries from {@code first} on to a new page. */
  Page<V> cutAt(Position first, Object newOwner) {
    Page<V> upper = new Page<>(newOwner);
    for (int slot = size - 1; slot >= 0; slot--) {
      if (key(slot).compareTo(first) >= 0) {
        upper.put(key(slot), value(slot), due(slot));
        remove(slot);
      }
    }
    return upper;
  }

  Page<V> copy(Object newOwner) {
    Page<V> copy = new Page<>(newOwner);
    copy.soonest = soonest;
    copy.tags = tags.clone();
    copy.words = words.clone();
    copy.values = values.clone();
    copy.size = size;
    return copy;
  }

  /** Loads the tags into the cache. Like the next two, it returns something meaningless. */
  long warmTags() {
    return (long) tags[0] + tags[tags.length - 1] + words.length + values.length;
  }

  /** Loads the slot that the key probably has, or else the one that it would get. */
  long warmSlot(int slot) {
    int at = Math.min(slot, values.length - 1);
    return words[at * STRIDE] + (values[at] == null ? 0 : 1);
  }

  /** The first slot from {@code from} on with the key's tag, or else {@link #size}. */
  int tagged(Position key, int from) {
    short tag = tagOf(key);
    int slot = from;
    while (slot < size && tags[slot] != tag) {
      slot++;
    }
    return slot;
  }

  private int append(Position key) {
    if (size == values.length) {
      tags = Arrays.copyOf(tags, 2 * size);
      words = Arrays.copyOf(words, 2 * size * STRIDE);
      values = Arrays.copyOf(values, 2 * size);
    }
    tags[size] = tagOf(key);
    words[size * STRIDE] = key.workspace();
    words[size * STRIDE + 1] = key.keyHigh();
    words[size * STRIDE + 2] = key.keyLow();
    return size++;
  }

  private boolean holds(int slot, Position key) {
    int at = slot * STRIDE;
    return words[at] == key.workspace()
        && words[at + 1] == key.keyHigh()
        && words[at + 2] == key.keyLow();
  }

  private int compare(int one, int other) {
    return Arrays.compareUnsigned(words, one, one + DUE, words, other, other + DUE);
  }

  private static short tagOf(Position key) {
    return (short) (key.workspace() ^ key.keyLow());
  }
}
