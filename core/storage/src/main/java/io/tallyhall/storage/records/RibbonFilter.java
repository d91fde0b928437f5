package io.tallyhall.storage.records;

import io.tallyhall.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * The filter of a closed file. It passes one stranger in 2,048 for under 12 bits a key, where a
 * {@link BloomFilter} takes 18, but it needs all its keys at once. See journal/closed-files.md.
 *
 * <p>It is rows of 11 bits. A key picks some of 64 neighbouring rows, and passes if their XOR is
 * the end of its hash. Keys are divided among shards, each of which has some groups of 64 rows. A
 * group is stored as one word for each column. Before the groups come the numbers of each shard's
 * first.
 */
final class RibbonFilter extends KeyFilter {
  static final int COLUMNS = 11;
  static final int GROUP_BYTES = COLUMNS * Long.BYTES;
  static final int LEAST_BYTES = Long.BYTES + 2 * GROUP_BYTES;

  /** A larger shard needs a greater share of spare rows. */
  private static final int LEAST_SHARD_KEYS = 2_048;

  /** These are tested without a branch, and leave one stranger in 16. */
  private static final int FIRST_COLUMNS = 4;

  private final long shards;
  private final long tableBytes;
  private final int columns;

  /** Each of the {@code folds} leaves out half of the columns. */
  RibbonFilter(Memory memory, long keys, long unfoldedBytes, int folds) {
    super(memory.unrounded(), foldedBytes(keys, unfoldedBytes, folds));
    shards = shardsFor(keys);
    tableBytes = tableBytes(keys);
    columns = COLUMNS >> folds;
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

  /** Loads what {@link #mayHold} will need, so that the cache misses of many probes overlap. */
  long touch(long hash) {
    if (columns == 0) {
      return 0;
    }
    long shard = shardEntry(hash);
    int groups = groupsOf(shard);
    long at = offsetOf(shard, firstRow(seedOf(hash, groups), groups));
    long next = at + (long) columns * Long.BYTES;
    long lastTested = (Math.min(FIRST_COLUMNS, columns) - 1L) * Long.BYTES;
    return word(at) + word((at + next + lastTested) / 2) + word(next + lastTested);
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
    long at = offsetOf(shard, row);
    long next = at + (long) columns * Long.BYTES;
    long wrong = 0;
    for (int column = 0; column < columns; column++) {
      if (column == FIRST_COLUMNS && (wrong & 1) != 0) {
        return false;
      }
      long step = (long) column * Long.BYTES;
      wrong |=
          Long.bitCount((word(at + step) & inFirst) ^ (word(next + step) & inNext))
              ^ (hash >>> column);
    }
    return (wrong & 1) == 0;
  }

  @Override
  boolean isFolded() {
    return columns < COLUMNS;
  }

  @Override
  void foldIn(long offset, MemorySegment unfolded) {
    for (long at = 0; at < unfolded.byteSize(); at += Long.BYTES) {
      long number = (offset + at - tableBytes) / Long.BYTES;
      long value = (long) WORD.get(unfolded, at);
      if (number < 0) {
        WORD.set(words, offset + at, value);
      } else if (number % COLUMNS < columns) {
        WORD.set(
            words,
            tableBytes + (number / COLUMNS * columns + number % COLUMNS) * Long.BYTES,
            value);
      }
    }
  }

  /** The shard's first group in the low half, and the next shard's in the high. */
  private long shardEntry(long hash) {
    return word((long) shardOf(hash, shards) * Integer.BYTES);
  }

  private static int groupsOf(long shardEntry) {
    return (int) (shardEntry >>> Integer.SIZE) - (int) shardEntry;
  }

  private long offsetOf(long shardEntry, int row) {
    return tableBytes + ((int) shardEntry + (long) (row >>> 6)) * columns * Long.BYTES;
  }
}
