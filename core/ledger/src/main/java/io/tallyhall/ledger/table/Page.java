package io.tallyhall.ledger.table;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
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

  /** The heap that a page takes without its values, with its place among the others. */
  private static final int EMPTY_BYTES = SLOTS * (Short.BYTES + 2 * Long.BYTES) + 192;

  record Entry<V>(Position key, V value, long due) {}

  /** The page may be changed in place only by the map that holds this token. */
  final Object owner;

  /** No value here is due earlier. A frozen map never reads it. */
  long soonest = Long.MAX_VALUE;

  private final Function<V, Position> keyOf;
  private final ToIntFunction<V> bytesOf;

  /** Some bits of each key, of which the lowest name the slot where its search begins. */
  private final short[] tags;

  private final long[] dueTimes;
  private final @Nullable Object[] values;
  private int size;
  private int heapBytes = EMPTY_BYTES;

  Page(Object owner, Function<V, Position> keyOf, ToIntFunction<V> bytesOf) {
    this(owner, keyOf, bytesOf, new short[SLOTS], new long[SLOTS], new Object[SLOTS]);
  }

  private Page(
      Object owner,
      Function<V, Position> keyOf,
      ToIntFunction<V> bytesOf,
      short[] tags,
      long[] dueTimes,
      @Nullable Object[] values) {
    this.owner = owner;
    this.keyOf = keyOf;
    this.bytesOf = bytesOf;
    this.tags = tags;
    this.dueTimes = dueTimes;
    this.values = values;
  }

  int size() {
    return size;
  }

  int heapBytes() {
    return heapBytes;
  }

  @Nullable V get(Position key) {
    int slot = slotOf(key);
    return tags[slot] == EMPTY ? null : value(slot);
  }

  /** Returns whether the key is new. */
  boolean put(Position key, V value, long due) {
    int slot = slotOf(key);
    boolean added = tags[slot] == EMPTY;
    size += added ? 1 : 0;
    heapBytes += bytesOf.applyAsInt(value) - (added ? 0 : bytesAt(slot));
    tags[slot] = tagOf(key);
    dueTimes[slot] = due;
    values[slot] = value;
    soonest = Math.min(soonest, due);
    return added;
  }

  /** Returns whether the key was there. */
  boolean remove(Position key) {
    int hole = slotOf(key);
    if (tags[hole] == EMPTY) {
      return false;
    }
    heapBytes -= bytesAt(hole);
    // A search stops at a hole, so each value whose search would pass it moves into it.
    for (int slot = (hole + 1) & MASK; tags[slot] != EMPTY; slot = (slot + 1) & MASK) {
      if (((slot - tags[slot]) & MASK) >= ((slot - hole) & MASK)) {
        tags[hole] = tags[slot];
        dueTimes[hole] = dueTimes[slot];
        values[hole] = values[slot];
        hole = slot;
      }
    }
    tags[hole] = EMPTY;
    values[hole] = null;
    size--;
    return true;
  }

  /** Those that are due by {@code time}, in the order of their keys. */
  List<Entry<V>> entriesDueBy(long time) {
    List<Entry<V>> entries = new ArrayList<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      if (tags[slot] != EMPTY && dueTimes[slot] <= time) {
        V value = requireNonNull(value(slot));
        entries.add(new Entry<>(keyOf.apply(value), value, dueTimes[slot]));
      }
    }
    entries.sort((one, other) -> one.key().compareTo(other.key()));
    return entries;
  }

  List<Entry<V>> entries() {
    return entriesDueBy(Long.MAX_VALUE);
  }

  void forEach(Consumer<V> visitor) {
    for (int slot = 0; slot < SLOTS; slot++) {
      if (tags[slot] != EMPTY) {
        visitor.accept(requireNonNull(value(slot)));
      }
    }
  }

  /** Whether a value is due by {@code time}. Removals leave {@link #soonest} too early. */
  boolean hasDue(long time) {
    if (soonest <= time) {
      findSoonest();
    }
    return soonest <= time;
  }

  private void findSoonest() {
    soonest = Long.MAX_VALUE;
    for (int slot = 0; slot < SLOTS; slot++) {
      soonest = Math.min(soonest, tags[slot] == EMPTY ? Long.MAX_VALUE : dueTimes[slot]);
    }
  }

  /** Moves the values from {@code first} on to a new page. */
  Page<V> cutAt(Position first, Object newOwner) {
    Page<V> upper = new Page<>(newOwner, keyOf, bytesOf);
    for (Entry<V> entry : entries()) {
      if (entry.key().compareTo(first) >= 0) {
        upper.put(entry.key(), entry.value(), entry.due());
        remove(entry.key());
      }
    }
    return upper;
  }

  Page<V> copy(Object newOwner) {
    Page<V> copy =
        new Page<>(newOwner, keyOf, bytesOf, tags.clone(), dueTimes.clone(), values.clone());
    copy.soonest = soonest;
    copy.size = size;
    copy.heapBytes = heapBytes;
    return copy;
  }

  /** Loads the slot where the key's search begins. The result means nothing. */
  long warmSlot(Position key) {
    int slot = tagOf(key) & MASK;
    return (long) tags[slot] + (values[slot] == null ? 0 : 1);
  }

  /** The value that probably has the key, found without reading any. */
  @Nullable V guess(Position key) {
    short tag = tagOf(key);
    return value(tagged(tag, tag));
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

  private int bytesAt(int slot) {
    return bytesOf.applyAsInt(requireNonNull(value(slot)));
  }

  @SuppressWarnings("unchecked")
  private @Nullable V value(int slot) {
    return (V) values[slot];
  }

  private static short tagOf(Position key) {
    return (short) ((key.workspace() ^ key.keyLow()) | Short.MIN_VALUE);
  }
}
