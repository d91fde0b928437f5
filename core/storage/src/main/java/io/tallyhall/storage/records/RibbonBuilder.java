package io.tallyhall.storage.records;

import io.tallyhall.platform.Memory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a {@link RibbonFilter}. Each key is an equation over them, and a shard's
 * equations are solved by elimination. The same keys always give the same bytes.
 */
final class RibbonBuilder implements KeyFilter.Builder {
  /** With one spare row for this many keys, most shards are solved at the first try. */
  private static final int KEYS_PER_SPARE_ROW = 24;

  private final Memory memory;
  private final List<long[]> batches = new ArrayList<>();
  private long keys;
  private @Nullable RibbonFilter built;

  RibbonBuilder(Memory memory) {
    this.memory = memory;
  }

  @Override
  public void addAll(long[] hashes, int count) {
    batches.add(Arrays.copyOf(hashes, count));
    keys += count;
  }

  @Override
  public KeyFilter build() {
    long[][] shards = divide();
    ByteBuffer table =
        ByteBuffer.allocate((int) RibbonFilter.tableBytes(keys)).order(ByteOrder.LITTLE_ENDIAN);
    int groups = 0;
    for (int i = 0; i < shards.length; i++) {
      table.putInt(groups);
      shards[i] = solve(shards[i]);
      groups += shards[i].length / RibbonFilter.COLUMNS;
    }
    table.putInt(groups);
    // A probe reads two groups, even if it picks nothing in the second.
    long bytes = table.capacity() + (groups + 1L) * RibbonFilter.GROUP_BYTES;
    built = new RibbonFilter(memory, keys, bytes, 0);
    built.copyFrom(0, table.array(), table.capacity());
    long number = 0;
    for (long[] solution : shards) {
      for (long word : solution) {
        built.set(number / RibbonFilter.COLUMNS, (int) (number % RibbonFilter.COLUMNS), word);
        number++;
      }
    }
    return built;
  }

  @Override
  public void free() {
    if (built != null) {
      built.free();
    }
  }

  private long[][] divide() {
    int[] counts = new int[RibbonFilter.shardsFor(keys)];
    for (long[] batch : batches) {
      for (long hash : batch) {
        counts[RibbonFilter.shardOf(hash, counts.length)]++;
      }
    }
    long[][] shards = new long[counts.length][];
    Arrays.setAll(shards, i -> new long[counts[i]]);
    while (!batches.isEmpty()) {
      for (long hash : batches.removeLast()) {
        int shard = RibbonFilter.shardOf(hash, counts.length);
        shards[shard][--counts[shard]] = hash;
      }
    }
    return shards;
  }

  private static long[] solve(long[] hashes) {
    int groups = (hashes.length + hashes.length / KEYS_PER_SPARE_ROW) / Long.SIZE + 1;
    for (; ; groups += 1 + groups / 128) {
      long[] picks = new long[groups * Long.SIZE];
      int[] sums = new int[picks.length];
      if (eliminate(hashes, groups, picks, sums)) {
        return substitute(picks, sums);
      }
    }
  }

  /** Leaves at most one equation that begins at each row. False if they contradict each other. */
  private static boolean eliminate(long[] hashes, int groups, long[] picks, int[] sums) {
    for (long hash : hashes) {
      long seed = RibbonFilter.seedOf(hash, groups);
      int row = RibbonFilter.firstRow(seed, groups);
      long picked = RibbonFilter.picksOf(seed);
      int sum = (int) hash & ((1 << RibbonFilter.COLUMNS) - 1);
      while (picked != 0 && picks[row] != 0) {
        picked ^= picks[row];
        sum ^= sums[row];
        int skipped = Long.numberOfTrailingZeros(picked);
        picked >>>= skipped;
        row += skipped;
      }
      if (picked != 0) {
        picks[row] = picked;
        sums[row] = sum;
      } else if (sum != 0) {
        return false;
      }
    }
    return true;
  }

  /** Works out each row from those after it. */
  private static long[] substitute(long[] picks, int[] sums) {
    long[] solution = new long[picks.length / Long.SIZE * RibbonFilter.COLUMNS];
    long[] ahead = new long[RibbonFilter.COLUMNS];
    for (int row = picks.length - 1; row >= 0; row--) {
      long picked = picks[row];
      int sum = sums[row];
      for (int column = 0; column < RibbonFilter.COLUMNS; column++) {
        long later = ahead[column] << 1;
        ahead[column] = later | ((Long.bitCount(later & picked) ^ (sum >>> column)) & 1);
      }
      if (row % Long.SIZE == 0) {
        System.arraycopy(ahead, 0, solution, row / Long.SIZE * ahead.length, ahead.length);
      }
    }
    return solution;
  }
}
