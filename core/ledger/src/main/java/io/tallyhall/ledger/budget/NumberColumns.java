package io.tallyhall.ledger.budget;

import java.util.Arrays;

/**
 * A table of numbers that never changes. Each column takes only the bits that tell its numbers
 * apart: it counts from its least, in the largest step that reaches them all.
 */
final class NumberColumns {
  /** A column's least number, its step, and its first bit times 128 plus its width. */
  private static final int HEADER_WORDS = 3;

  private static final int WIDTHS = 128;

  private NumberColumns() {}

  /** No two numbers of a column may be 2^63 or more apart. */
  static long[] pack(long[]... columns) {
    long[] words = new long[columns.length * (HEADER_WORDS + columns[0].length) + 1];
    long bit = (long) columns.length * HEADER_WORDS * Long.SIZE;
    for (int column = 0; column < columns.length; column++) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      long step = 0;
      for (long number : columns[column]) {
        least = Math.min(least, number);
        most = Math.max(most, number);
        step = greatestDivisor(Math.abs(number - columns[column][0]), step);
      }
      int width = step == 0 ? 0 : Long.SIZE - Long.numberOfLeadingZeros((most - least) / step);
      words[column * HEADER_WORDS] = least;
      words[column * HEADER_WORDS + 1] = step;
      words[column * HEADER_WORDS + 2] = bit * WIDTHS + width;
      for (int row = 0; width > 0 && row < columns[column].length; row++, bit += width) {
        long steps = (columns[column][row] - least) / step;
        words[(int) (bit / Long.SIZE)] |= steps << bit;
        words[(int) (bit / Long.SIZE) + 1] |= (steps >>> 1) >>> ~bit;
      }
    }
    return Arrays.copyOf(words, (int) Math.ceilDiv(bit, Long.SIZE));
  }

  static long get(long[] words, int column, int row) {
    int header = column * HEADER_WORDS;
    long width = words[header + 2] % WIDTHS;
    if (width == 0) {
      return words[header];
    }
    long bit = words[header + 2] / WIDTHS + row * width;
    long steps = words[(int) (bit / Long.SIZE)] >>> bit;
    if (bit % Long.SIZE + width > Long.SIZE) {
      steps |= words[(int) (bit / Long.SIZE) + 1] << -bit;
    }
    return words[header] + words[header + 1] * (steps & ((1L << width) - 1));
  }

  private static long greatestDivisor(long one, long other) {
    return other == 0 ? one : greatestDivisor(other, one % other);
  }
}
