package io.tallyhall.ledger.table;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Sorts {@link Row}s by key. Keys are hashes, so their first bits settle nearly all the order. */
final class RowSorter {
  /** Room for a row's place among those of one segment. */
  private static final int PLACE_BITS = 20;

  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

  private RowSorter() {}

  static int[] byKey(byte[] rows, int[] unsorted) {
    int word = isOneWorkspace(rows, unsorted) ? 1 : 0;
    long[] heads = new long[unsorted.length];
    for (int i = 0; i < heads.length; i++) {
      // The sort is signed, and keys are not.
      heads[i] = ((Row.keyWord(rows, unsorted[i], word) ^ Long.MIN_VALUE) & ~PLACE_MASK) | i;
    }
    Arrays.sort(heads);
    int[] sorted = new int[heads.length];
    Arrays.setAll(sorted, i -> unsorted[(int) (heads[i] & PLACE_MASK)]);
    for (int from = 0, to = 1; from < heads.length; from = to++) {
      while (to < heads.length && (heads[to] ^ heads[from]) >>> PLACE_BITS == 0) {
        to++;
      }
      if (to - from > 1) {
        IntArrays.quickSort(sorted, from, to, (row, other) -> Row.compareKeys(rows, row, other));
      }
    }
    return sorted;
  }

  private static boolean isOneWorkspace(byte[] rows, int[] unsorted) {
    long differing = 0;
    for (int row : unsorted) {
      differing |= Row.keyWord(rows, row, 0) ^ Row.keyWord(rows, unsorted[0], 0);
    }
    return differing == 0;
  }
}
