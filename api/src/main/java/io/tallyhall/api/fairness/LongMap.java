package io.tallyhall.api.fairness;

import org.jspecify.annotations.Nullable;

/** A hash map that makes no object for an entry. This module may depend on no library. */
public final class LongMap<V> {
  private static final int LEAST_SLOTS = 8;

  private long[] keys = new long[LEAST_SLOTS];
  private @Nullable Object[] values = new Object[LEAST_SLOTS];
  private int size;

  public @Nullable V get(long key) {
    return valueAt(slotOf(key));
  }

  /** Returns the value that it replaces. */
  public @Nullable V put(long key, V value) {
    int slot = slotOf(key);
    V replaced = valueAt(slot);
    keys[slot] = key;
    values[slot] = value;
    if (replaced == null && ++size > keys.length / 2) {
      grow();
    }
    return replaced;
  }

  /** Only if the key has this very value. */
  @SuppressWarnings("ReferenceEquality")
  public void remove(long key, V value) {
    int gap = slotOf(key);
    if (values[gap] != value) {
      return;
    }
    size--;
    int mask = keys.length - 1;
    for (int slot = (gap + 1) & mask; values[slot] != null; slot = (slot + 1) & mask) {
      // An entry moves back into the gap unless that lies before its first slot.
      if (((slot - firstSlot(keys[slot])) & mask) >= ((slot - gap) & mask)) {
        keys[gap] = keys[slot];
        values[gap] = values[slot];
        gap = slot;
      }
    }
    values[gap] = null;
  }

  private void grow() {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    keys = new long[2 * oldKeys.length];
    values = new Object[keys.length];
    for (int old = 0; old < oldKeys.length; old++) {
      if (oldValues[old] != null) {
        int slot = slotOf(oldKeys[old]);
        keys[slot] = oldKeys[old];
        values[slot] = oldValues[old];
      }
    }
  }

  /** The key's, or the empty one that it would take. */
  private int slotOf(long key) {
    int slot = firstSlot(key);
    while (values[slot] != null && keys[slot] != key) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }

  private int firstSlot(long key) {
    return (int) ((key * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) & (keys.length - 1);
  }

  @SuppressWarnings("unchecked")
  private @Nullable V valueAt(int slot) {
    return (V) values[slot];
  }
}
