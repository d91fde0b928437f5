package io.tallyhall.range.calls;

/**
 * The keys that have an attempt under way, each with a flag, in one array that shrinks again after
 * a burst, and so stays in the cache. The pipeline and the parked requests bound their number.
 */
final class KeyMarks {
  private static final long USED = 2;
  private static final long FLAG = 1;
  private static final int MIN_SLOTS = 16;

  /** The array is fitted to the recent peak after this many keys. */
  private static final int KEYS_PER_FITTING = 1 << 14;

  /** Unknown to callers, so that they cannot choose keys that crowd together. */
  private final long scatter;

  /** A slot is 0, or a {@link #markOf mark} and its flag. */
  private long[] slots = new long[MIN_SLOTS];

  private int size;
  private int peak;
  private int addedSinceFitting;

  KeyMarks(long seed) {
    scatter = seed | 1;
  }

  /** The 62 bits by which keys are told apart. Two that share them would merely take turns. */
  static long markOf(long keyLow) {
    return (keyLow | USED) & ~FLAG;
  }

  /** False if the mark is there already. */
  boolean add(long mark, boolean flag) {
    int at = slotOf(mark);
    if (slots[at] != 0) {
      return false;
    }
    slots[at] = flag ? mark | FLAG : mark;
    peak = Math.max(peak, ++size);
    if (4 * size > slots.length || ++addedSinceFitting == KEYS_PER_FITTING) {
      fit();
    }
    return true;
  }

  boolean isFlagged(long mark) {
    return (slots[slotOf(mark)] & FLAG) != 0;
  }

  void remove(long mark) {
    int mask = slots.length - 1;
    int hole = slotOf(mark);
    if (slots[hole] == 0) {
      return;
    }
    size--;
    // A search stops at a hole, so each mark whose search would pass it moves into it.
    for (int at = (hole + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (((at - firstSlot(slots[at] & ~FLAG)) & mask) >= ((at - hole) & mask)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
  }

  /** Loads the slot where a search for the mark begins. */
  long touch(long mark) {
    return slots[firstSlot(mark)];
  }

  int capacity() {
    return slots.length;
  }

  /** At most a quarter full: the branches of a longer search cost more than the room saves. */
  private void fit() {
    int length = Math.max(MIN_SLOTS, 8 * Integer.highestOneBit(peak));
    peak = size;
    addedSinceFitting = 0;
    if (length != slots.length) {
      long[] old = slots;
      slots = new long[length];
      for (long slot : old) {
        if (slot != 0) {
          slots[slotOf(slot & ~FLAG)] = slot;
        }
      }
    }
  }

  private int slotOf(long mark) {
    int at = firstSlot(mark);
    while (slots[at] != 0 && (slots[at] & ~FLAG) != mark) {
      at = (at + 1) & (slots.length - 1);
    }
    return at;
  }

  private int firstSlot(long mark) {
    return (int) ((mark * scatter) >>> Integer.SIZE) & (slots.length - 1);
  }
}
