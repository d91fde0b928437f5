package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A few values in a hash table with linear probing. Keeping them sorted would shift half of them on
 * every write; here the key alone says which cache lines a search needs.
 */
final class Page<V> {
  static final int MOST_VALUES = 64;

  private static final int SLOTS = 2 * MOST_VALUES;
  private static final int MASK = SLOTS - 1;
  private static final short EMPTY = 0;

  /** The page may be changed in place only by the map that holds this token. */
  final Object owner;

  private final Function<V, Position> keyOf;

  /** Some bits of each key, of which the lowest name the slot where its search begins. */
  private final short[] tags;

  private final @Nullable Object[] values;
  private int size;

  Page(Object owner, Function<V, Position> keyOf) {
    this(owner, keyOf, new short[SLOTS], new Object[SLOTS]);
  }

  private Page(Object owner, Function<V, Position> keyOf, short[] tags, @Nullable Object[] values) {
    this.owner = owner;
    this.keyOf = keyOf;
    this.tags = tags;
    this.values = values;
  }

  int size() {
    return size;
  }

  @Nullable V get(Position key) {
    int slot = slotOf(key);
    return tags[slot] == EMPTY ? null : value(slot);
  }

  /** Returns whether the key is new. */
  boolean put(V value) {
    Position key = keyOf.apply(value);
    int slot = slotOf(key);
    boolean added = tags[slot] == EMPTY;
    size += added ? 1 : 0;
    tags[slot] = tagOf(key);
    values[slot] = value;
    return added;
  }

  /** In the order of their keys. */
  List<V> sorted() {
    List<V> sorted = new ArrayList<>(size);
    forEach(sorted::add);
    sorted.sort(Comparator.comparing(keyOf));
    return sorted;
  }

  void forEach(Consumer<V> visitor) {
    for (int slot = 0; slot < SLOTS; slot++) {
      if (tags[slot] != EMPTY) {
        visitor.accept(requireNonNull(value(slot)));
      }
    }
  }

  /** A new page with the values whose keys pass the test. */
  Page<V> select(Predicate<Position> test, Object newOwner) {
    Page<V> selected = new Page<>(newOwner, keyOf);
    forEach(
        value -> {
          if (test.test(keyOf.apply(value))) {
            selected.put(value);
          }
        });
    return selected;
  }

  Page<V> copy(Object newOwner) {
    Page<V> copy = new Page<>(newOwner, keyOf, tags.clone(), values.clone());
    copy.size = size;
    return copy;
  }

  /** The slot that has the key, or else the empty one that it would get. */
  private int slotOf(Position key) {
    short tag = tagOf(key);
    int slot = tagged(tag, tag);
    while (tags[slot] != EMPTY && !keyOf.apply(requireNonNull(value(slot))).equals(key)) {
      slot = tagged(tag, slot + 1);
    }
    return slot;
  }

  /** The first slot from {@code from} on that has the tag or is empty. */
  private int tagged(short tag, int from) {
    int slot = from & MASK;
    while (tags[slot] != tag && tags[slot] != EMPTY) {
      slot = (slot + 1) & MASK;
    }
    return slot;
  }

  @SuppressWarnings("unchecked")
  private @Nullable V value(int slot) {
    return (V) values[slot];
  }

  private static short tagOf(Position key) {
    return (short) ((key.workspace() ^ key.keyLow()) | Short.MIN_VALUE);
  }
}
