package io.tallyhall.storage.records;

/**
 * Orders a table's rows by position, and a key's rows newest first. It is a radix sort that spreads
 * each group over the span of its values, so one hot workspace sorts as fast as thousands.
 */
final class MemTableSorter {
  private static final int INSERTION_ROWS = 24;
  private static final int MAX_BUCKET_BITS = 11;

  private long[] keys = new long[0];
  private long[] movedKeys = new long[0];
  private int[] order = new int[0];
  private int[] movedOrder = new int[0];

  /** Row numbers in order; valid up to the table's size and until the next call. */
  int[] sort(MemTable table) {
    if (order.length != table.capacity()) {
      keys = new long[table.capacity()];
      movedKeys = new long[table.capacity()];
      order = new int[table.capacity()];
      movedOrder = new int[table.capacity()];
    }
    for (int i = 0; i < table.size(); i++) {
      order[i] = i;
    }
    sortByColumn(table, 0, table.size(), 0);
    return order;
  }

  private void sortByColumn(MemTable table, int from, int to, int column) {
    if (column == MemTable.STRIDE) {
      return;
    }
    // Keys compare as signed numbers: positions ascending and unsigned, times descending.
    long flip = column == MemTable.TIME ? -1 : Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      keys[i] = table.cell(order[i], column) ^ flip;
    }
    sortByKey(from, to);
    for (int start = from, i = from + 1; i <= to; i++) {
      if (i == to || keys[i] != keys[start]) {
        if (i - start > 1) {
          sortByColumn(table, start, i, column + 1);
        }
        start = i;
      }
    }
  }

  private void sortByKey(int from, int to) {
    if (to - from > INSERTION_ROWS) {
      spread(from, to);
    }
    insertionSort(from, to);
  }

  /** Leaves every key within a few places of where it belongs. */
  private void spread(int from, int to) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, keys[i]);
      max = Math.max(max, keys[i]);
    }
    if (min == max) {
      return;
    }
    int bits = Math.min(MAX_BUCKET_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - bits);
    int[] ends = new int[1 << bits];
    for (int i = from; i < to; i++) {
      ends[(int) ((keys[i] - min) >>> shift)]++;
    }
    for (int bucket = 0, start = from; bucket < ends.length; bucket++) {
      int count = ends[bucket];
      ends[bucket] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      int target = ends[(int) ((keys[i] - min) >>> shift)]++;
      movedKeys[target] = keys[i];
      movedOrder[target] = order[i];
    }
    System.arraycopy(movedKeys, from, keys, from, to - from);
    System.arraycopy(movedOrder, from, order, from, to - from);
    int start = from;
    for (int end : ends) {
      if (end - start > INSERTION_ROWS) {
        spread(start, end);
      }
      start = end;
    }
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int number = order[i];
      int at = i;
      for (; at > from && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
        order[at] = order[at - 1];
      }
      keys[at] = key;
      order[at] = number;
    }
  }
}
