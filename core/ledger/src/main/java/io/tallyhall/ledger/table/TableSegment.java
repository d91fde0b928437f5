package io.tallyhall.ledger.table;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntPredicate;

/**
 * An append-only log of entries with a hash index, both of fixed size. An entry is named by its
 * offset, and its bytes never change. Removing it only clears a bit, so a frozen copy shares the
 * log.
 *
 * <pre>
 * due     8
 * row     2   counts the segment's entries from 0
 * length  2   of the value
 * value       begins with its position; padded to a multiple of 4
 * </pre>
 */
final class TableSegment {
  static final int NONE = -1;
  static final int OBJECT_BYTES = 160;

  /** What a slot's 16 bits of offset can reach. */
  static final int MAX_LOG_BYTES = (1 << 18) - 64;

  private static final int ROW_AT = 8;
  private static final int LENGTH_AT = 10;
  private static final int VALUE_AT = 12;
  private static final int ALIGNMENT = 4;
  private static final int TAG_BITS = 16;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  /** A block of 64 rows has three words: its live rows, a bound on their due times, its offset. */
  private static final int BLOCK_WORDS = 3;

  private static final int SOONEST = 1;
  private static final int START = 2;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] log;
  private final long[] blocks;

  /** Linear probing. A slot is 0, or the offset of a value above the low bits of its key. */
  private final int[] slots;

  private final int slotMask;
  private final int rowCapacity;
  private int end;
  private int rows;
  private int size;
  private int liveBytes;
  private long soonest = Long.MAX_VALUE;

  TableSegment(int logBytes, int rowCapacity) {
    this(
        new byte[logBytes],
        new long[Math.ceilDiv(rowCapacity, Long.SIZE) * BLOCK_WORDS],
        new int[Integer.highestOneBit(3 * rowCapacity + 1)],
        rowCapacity);
  }

  private TableSegment(byte[] log, long[] blocks, int[] slots, int rowCapacity) {
    this.log = log;
    this.blocks = blocks;
    this.slots = slots;
    this.slotMask = slots.length - 1;
    this.rowCapacity = rowCapacity;
  }

  static int entryBytes(int valueLength) {
    return (VALUE_AT + valueLength + ALIGNMENT - 1) & -ALIGNMENT;
  }

  int size() {
    return size;
  }

  int liveBytes() {
    return liveBytes;
  }

  int logBytes() {
    return log.length;
  }

  int heapBytes() {
    return OBJECT_BYTES + log.length + slots.length * Integer.BYTES + blocks.length * Long.BYTES;
  }

  /** No entry is due earlier. A complete {@link #scanDue} brings it up to date. */
  long soonest() {
    return soonest;
  }

  boolean hasRoomFor(int valueLength) {
    return rows < rowCapacity && entryBytes(valueLength) <= log.length - end;
  }

  /** The key's entry, or {@link #NONE}. */
  int find(Position key) {
    return entryOf(slots[slotOf(key)]);
  }

  /** The slot where the key's search begins, read only to load it into the cache. */
  int firstSlot(Position key) {
    return slots[tagOf(key.keyLow()) & slotMask];
  }

  /** Loads the entry that probably has the key into the cache. The result means nothing. */
  int prefetchEntry(Position key) {
    int tag = tagOf(key.keyLow());
    int entry = entryOf(slots[nextTagged(tag, tag)]);
    return entry == NONE
        ? 0
        : log[entry] + log[Math.min(entry + 64, end - 1)] + log[Math.min(entry + 100, end - 1)];
  }

  ByteReader value(int entry) {
    return new ByteReader(log, entry + VALUE_AT, valueLength(entry));
  }

  Position key(int entry) {
    return new Position(keyWord(entry, 0), keyWord(entry, 1), keyWord(entry, 2));
  }

  /** There must be room, and the value's key must not be here. */
  void append(byte[] value, int offset, int length, long due) {
    int entry = end;
    LONGS.set(log, entry, due);
    CHARS.set(log, entry + ROW_AT, (char) rows);
    CHARS.set(log, entry + LENGTH_AT, (char) length);
    System.arraycopy(value, offset, log, entry + VALUE_AT, length);

    int block = rows / Long.SIZE * BLOCK_WORDS;
    if (rows % Long.SIZE == 0) {
      blocks[block + START] = entry;
    }
    blocks[block + SOONEST] = blocks[block] == 0 ? due : Math.min(blocks[block + SOONEST], due);
    blocks[block] |= 1L << rows;
    soonest = Math.min(soonest, due);

    int tag = tagOf((long) LONGS.get(value, offset + 2 * Long.BYTES));
    int slot = tag & slotMask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & slotMask;
    }
    slots[slot] = (((entry + VALUE_AT) / ALIGNMENT) << TAG_BITS) | tag;

    end += entryBytes(length);
    liveBytes += entryBytes(length);
    rows++;
    size++;
  }

  void copyTo(TableSegment other, int entry) {
    other.append(log, entry + VALUE_AT, valueLength(entry), due(entry));
  }

  int bytesOf(int entry) {
    return entryBytes(valueLength(entry));
  }

  /** Returns the bytes of the key's entry, or 0 if it had none. */
  int remove(Position key) {
    int hole = slotOf(key);
    int entry = entryOf(slots[hole]);
    if (entry == NONE) {
      return 0;
    }
    int row = (char) CHARS.get(log, entry + ROW_AT);
    blocks[row / Long.SIZE * BLOCK_WORDS] &= ~(1L << row);
    liveBytes -= bytesOf(entry);
    size--;
    // A search stops at a hole, so each slot whose search would pass it moves into it.
    for (int slot = (hole + 1) & slotMask; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      if (((slot - slots[slot]) & slotMask) >= ((slot - hole) & slotMask)) {
        slots[hole] = slots[slot];
        hole = slot;
      }
    }
    slots[hole] = 0;
    return bytesOf(entry);
  }

  /** In order of arrival. */
  int[] entries() {
    int[] entries = new int[size];
    for (int row = 0, entry = 0, found = 0; found < size; row++, entry += bytesOf(entry)) {
      entries[found] = entry;
      found += (int) (blocks[row / Long.SIZE * BLOCK_WORDS] >>> row) & 1;
    }
    return entries;
  }

  int[] entriesByKey() {
    int[] entries = entries();
    IntArrays.quickSort(entries, this::compareKeys);
    return entries;
  }

  /** Visits the entries due by {@code time}. Stops and returns false if the visitor does. */
  boolean scanDue(long time, IntPredicate visitor) {
    if (soonest > time) {
      return true;
    }
    long soonestOfAll = Long.MAX_VALUE;
    for (int block = 0; block < blocks.length; block += BLOCK_WORDS) {
      if (blocks[block] != 0) {
        if (blocks[block + SOONEST] <= time && !scanBlock(block, time, visitor)) {
          return false;
        }
        soonestOfAll = Math.min(soonestOfAll, blocks[block + SOONEST]);
      }
    }
    soonest = soonestOfAll;
    return true;
  }

  /** A copy without an index, which another thread may list while this one changes. */
  TableSegment freeze() {
    TableSegment frozen = new TableSegment(log, blocks.clone(), IntArrays.EMPTY_ARRAY, 0);
    frozen.size = size;
    return frozen;
  }

  private boolean scanBlock(int block, long time, IntPredicate visitor) {
    long soonestOfBlock = Long.MAX_VALUE;
    int entry = (int) blocks[block + START];
    for (long live = blocks[block]; live != 0; live >>>= 1, entry += bytesOf(entry)) {
      if ((live & 1) != 0) {
        if (due(entry) <= time && !visitor.test(entry)) {
          return false;
        }
        soonestOfBlock = Math.min(soonestOfBlock, due(entry));
      }
    }
    blocks[block + SOONEST] = soonestOfBlock;
    return true;
  }

  /** The slot that has the key, or else the empty one at which its search ends. */
  private int slotOf(Position key) {
    int tag = tagOf(key.keyLow());
    int slot = nextTagged(tag, tag);
    while (slots[slot] != 0 && !hasKey(entryOf(slots[slot]), key)) {
      slot = nextTagged(tag, slot + 1);
    }
    return slot;
  }

  /** The first slot from {@code from} on that has the tag or is empty. */
  private int nextTagged(int tag, int from) {
    int slot = from & slotMask;
    while (slots[slot] != 0 && (slots[slot] & TAG_MASK) != tag) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private boolean hasKey(int entry, Position key) {
    return keyWord(entry, 2) == key.keyLow()
        && keyWord(entry, 1) == key.keyHigh()
        && keyWord(entry, 0) == key.workspace();
  }

  private int compareKeys(int entry, int other) {
    int word = 0;
    while (word < 2 && keyWord(entry, word) == keyWord(other, word)) {
      word++;
    }
    return Long.compareUnsigned(keyWord(entry, word), keyWord(other, word));
  }

  private long keyWord(int entry, int word) {
    return (long) LONGS.get(log, entry + VALUE_AT + word * Long.BYTES);
  }

  private long due(int entry) {
    return (long) LONGS.get(log, entry);
  }

  private int valueLength(int entry) {
    return (char) CHARS.get(log, entry + LENGTH_AT);
  }

  private static int entryOf(int slot) {
    return slot == 0 ? NONE : (slot >>> TAG_BITS) * ALIGNMENT - VALUE_AT;
  }

  private static int tagOf(long keyLow) {
    return (int) keyLow & TAG_MASK;
  }
}
