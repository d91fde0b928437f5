package io.tallyhall.storage.records;

import io.tallyhall.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * The filter of a closed file. It passes one stranger in 2,048 for under 12 bits a key, where a
 * {@link BloomFilter} takes 18, but it needs all its keys at once. See journal/closed-files.md.
 *
 * <p>It is rows of 11 bits. A key picks some of 64 neighbouring rows, and passes if their XOR is
 * the end of its hash. Keys are divided among shards, each of which has some groups of 64 rows. A
 * group is stored as one word for each column. First come the numbers of each shard's first group,
 * then the first four columns of all groups, and then their others. So most strangers are turned
 * away by 64 neighbouring bytes.
 */
final class RibbonFilter extends KeyFilter {
  static final int COLUMNS = 11;
  static final int GROUP_BYTES = COLUMNS * Long.BYTES;
  static final int LEAST_BYTES = Long.BYTES + 2 * GROUP_BYTES;

  /** A larger shard needs a greater share of spare rows. */
  private static final int LEAST_SHARD_KEYS = 2_048;

  /** These are tested without a branch, and leave one stranger in 16. */
  private static final int FIRST_COLUMNS = 4;

  private static final int LATER_COLUMNS = COLUMNS - FIRST_COLUMNS;

  private final long shards;
  private final long tableBytes;
  private final long allGroups;
  private final int columns;
  private final int firstColumns;
  private final long laterColumnsAt;

  /** Each of the {@code folds} leaves out half of the columns. */
  RibbonFilter(Memory memory, long keys, long unfoldedBytes, int folds) {
    super(memory.unrounded(), foldedBytes(keys, unfoldedBytes, folds));
    shards = shardsFor(keys);
    tableBytes = tableBytes(keys);
    columns = COLUMNS >> folds;
    firstColumns = Math.min(FIRST_COLUMNS, columns);
    allGroups = (unfoldedBytes - tableBytes) / GROUP_BYTES;
    laterColumnsAt = offsetOf(allGroups, 0);
  }

  static long usualBytesFor(long keys) {
    return LEAST_BYTES + keys * (COLUMNS + 1) / Byte.SIZE;
  }

  static int shardsFor(long keys) {
    return (int) Long.highestOneBit(Math.max(1, keys / LEAST_SHARD_KEYS));
  }

  static long tableBytes(long keys) {
    return (shardsFor(keys) / 2 + 1L) * Long.BYTES;
  }

  static long foldedBytes(long keys, long bytes, int folds) {
    return tableBytes(keys) + (bytes - tableBytes(keys)) / COLUMNS * (COLUMNS >> folds);
  }

  static int shardOf(long hash, long shards) {
    return (int) Math.unsignedMultiplyHigh(hash, shards);
  }

  /** Differs with the shard's size, so that one which has no solution can try again. */
  static long seedOf(long hash, int groups) {
    return Row.mix(hash + groups * 0xd6e8feb86659fd93L);
  }

  static int firstRow(long seed, int groups) {
    return (int) Math.unsignedMultiplyHigh(seed, (groups - 1L) * Long.SIZE + 1);
  }

  /** One bit for each row from the first on. */
  static long picksOf(long seed) {
    return Row.mix(seed) | 1;
  }

  /**
   * Loads what {@link #mayHold} will need for each key in each of its filters. The result means
   * nothing. Cache misses overlap only if few instructions lie between them, so each of the two
   * loads that depend on one another has a loop to itself.
   */
  static long touch(RibbonFilter[][] filtersByKey, long[] hashes) {
    int pairs = 0;
    for (RibbonFilter[] filters : filtersByKey) {
      pairs += filters.length;
    }
    long[] places = new long[pairs];
    for (int key = 0, pair = 0; key < filtersByKey.length; key++) {
      for (RibbonFilter filter : filtersByKey[key]) {
        places[pair++] = filter.shardEntry(hashes[key]);
      }
    }
    for (int key = 0, pair = 0; key < filtersByKey.length; key++) {
      for (RibbonFilter filter : filtersByKey[key]) {
        int groups = groupsOf(places[pair]);
        int row = firstRow(seedOf(hashes[key], groups), groups);
        places[pair] = filter.offsetOf(groupOf(places[pair], row), 0);
        pair++;
      }
    }
    long touched = 0;
    int pair = 0;
    for (RibbonFilter[] filters : filtersByKey) {
      for (RibbonFilter filter : filters) {
        long at = places[pair++];
        long last = at + (2L * filter.firstColumns - 1) * Long.BYTES;
        touched += last < at ? 0 : filter.word(at) + filter.word(last);
      }
    }
    return touched;
  }

  @Override
  boolean mayHold(long hash) {
    long shard = shardEntry(hash);
    int groups = groupsOf(shard);
    long seed = seedOf(hash, groups);
    int row = firstRow(seed, groups);
    long picks = picksOf(seed);
    long inFirst = picks << row;
    long inNext = picks >>> 1 >>> ~row;
    long group = groupOf(shard, row);
    return matches(offsetOf(group, 0), firstColumns, inFirst, inNext, hash)
        && matches(
            offsetOf(group, FIRST_COLUMNS),
            columns - firstColumns,
            inFirst,
            inNext,
            hash >>> FIRST_COLUMNS);
  }

  /** Tests that many columns of a group, with those of the next group behind them. */
  private boolean matches(long at, int count, long inFirst, long inNext, long expected) {
    long wrong = 0;
    for (int column = 0; column < count; column++) {
      long first = word(at + (long) column * Long.BYTES);
      long next = word(at + (long) (count + column) * Long.BYTES);
      wrong |= Long.bitCount((first & inFirst) ^ (next & inNext)) ^ (expected >>> column);
    }
    return (wrong & 1) == 0;
  }

  void set(long group, int column, long word) {
    if (column < columns) {
      WORD.set(words, offsetOf(group, column), word);
    }
  }

  @Override
  boolean isFolded() {
    return columns < COLUMNS;
  }

  @Override
  void foldIn(long offset, MemorySegment unfolded) {
    for (long at = 0; at < unfolded.byteSize(); at += Long.BYTES) {
      long number = (offset + at - tableBytes) / Long.BYTES;
      long later = number - allGroups * FIRST_COLUMNS;
      long value = (long) WORD.get(unfolded, at);
      if (number < 0) {
        WORD.set(words, offset + at, value);
      } else if (later < 0) {
        set(number / FIRST_COLUMNS, (int) (number % FIRST_COLUMNS), value);
      } else {
        set(later / LATER_COLUMNS, FIRST_COLUMNS + (int) (later % LATER_COLUMNS), value);
      }
    }
  }

  private long shardEntry(long hash) {
    return word((long) shardOf(hash, shards) * Integer.BYTES);
  }

  private static int groupsOf(long shardEntry) {
    return (int) (shardEntry >>> Integer.SIZE) - (int) shardEntry;
  }

  private static long groupOf(long shardEntry, int row) {
    return (int) shardEntry + (long) (row >>> 6);
  }

  private long offsetOf(long group, int column) {
    return column < FIRST_COLUMNS
        ? tableBytes + (group * firstColumns + column) * Long.BYTES
        : laterColumnsAt + (group * (columns - firstColumns) + column - FIRST_COLUMNS) * Long.BYTES;
  }
}
