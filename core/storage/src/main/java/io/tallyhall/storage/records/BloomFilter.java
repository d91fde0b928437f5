package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter off the heap in which a key has one cache line, and one bit in each of its eight
 * words. A look-up therefore costs one cache miss a file, and those misses can overlap.
 */
final class BloomFilter extends KeyFilter implements KeyFilter.Builder {
  static final int LINE_BYTES = 64;
  static final int SMALL_FILE_BITS = 24;

  private static final int BITS_PER_WORD_CHOICE = 6;
  private static final int LARGE_FILE_BITS = 17;
  private static final long SMALL_FILE_RECORDS = 2 << 20;

  private final long lines;
  private final int folds;

  /** Each of the {@code folds} lays every two neighbouring lines of those bytes on one. */
  BloomFilter(Memory memory, long unfoldedBytes, int folds) {
    super(memory, foldedBytes(unfoldedBytes, folds));
    lines = unfoldedBytes / LINE_BYTES;
    this.folds = folds;
  }

  static BloomFilter forRecords(Memory memory, long records) {
    return new BloomFilter(memory, bytesFor(records), 0);
  }

  /** Small files are many but hold few of the records, so they can afford more bits. */
  static long bytesFor(long records) {
    long bits = records * (records <= SMALL_FILE_RECORDS ? SMALL_FILE_BITS : LARGE_FILE_BITS);
    return (bits / (LINE_BYTES * Byte.SIZE) + 1) * LINE_BYTES;
  }

  static long foldedBytes(long bytes, int folds) {
    return Math.ceilDiv(bytes / LINE_BYTES, 1L << folds) * LINE_BYTES;
  }

  @Override
  public KeyFilter build() {
    return this;
  }

  @Override
  public void addAll(long[] hashes, int count) {
    Prefetch.keep(touch(hashes, count));
    for (int i = 0; i < count; i++) {
      long line = lineOf(hashes[i]);
      long choices = Row.mix(hashes[i]);
      for (int word = 0; word < LINE_BYTES; word += Long.BYTES) {
        buffer.putLong((int) (line + word), word(line + word) | 1L << choices);
        choices >>>= BITS_PER_WORD_CHOICE;
      }
    }
  }

  /**
   * For each of at most 64 keys, its first bit. That rules out two thirds of the absent ones, for
   * little more than loading their lines would cost. No branch here waits for memory.
   */
  long sift(long[] hashes, int count) {
    long passed = 0;
    for (int i = 0; i < count; i++) {
      // Spelt out, as in touch.
      long line = Math.unsignedMultiplyHigh(hashes[i], lines) >>> folds;
      passed |= (buffer.getLong((int) (line * LINE_BYTES)) >>> Row.mix(hashes[i]) & 1) << i;
    }
    return passed;
  }

  /** Which it may hold, of the keys that {@link #sift} has passed. */
  long mayHold(long[] hashes, long sifted) {
    long passed = 0;
    for (long left = sifted; left != 0; left &= left - 1) {
      long hash = hashes[Long.numberOfTrailingZeros(left)];
      if (twoLaterBits(hash) != 0 && mayHold(hash)) {
        passed |= Long.lowestOneBit(left);
      }
    }
    return passed;
  }

  /** 1 if the key's second and third bits are set, else 0. No branch here waits for memory. */
  long twoLaterBits(long hash) {
    long line = lineOf(hash);
    long choices = Row.mix(hash);
    return (word(line + Long.BYTES) >>> (choices >>> BITS_PER_WORD_CHOICE))
        & (word(line + 2 * Long.BYTES) >>> (choices >>> (2 * BITS_PER_WORD_CHOICE)))
        & 1;
  }

  @Override
  boolean mayHold(long hash) {
    long line = lineOf(hash);
    long choices = Row.mix(hash);
    long all = 1;
    for (int word = 0; word < LINE_BYTES; word += Long.BYTES) {
      all &= word(line + word) >>> choices;
      choices >>>= BITS_PER_WORD_CHOICE;
    }
    return all != 0;
  }

  @Override
  boolean mayHoldAll(long[] hashes, int count) {
    Prefetch.keep(touch(hashes, count));
    return super.mayHoldAll(hashes, count);
  }

  @Override
  boolean isFolded() {
    return folds > 0;
  }

  /** Loads the keys' lines. The shorter the loop, the more of its cache misses overlap. */
  long touch(long[] hashes, int count) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      // Spelt out, since the compiler at times leaves a call here, and the loop then takes twice as
      // long.
      long line = Math.unsignedMultiplyHigh(hashes[i], lines) >>> folds;
      touched += buffer.getLong((int) (line * LINE_BYTES));
    }
    return touched;
  }

  @Override
  void foldIn(long offset, MemorySegment unfolded) {
    for (long at = 0; at < unfolded.byteSize(); at += Long.BYTES) {
      long target = (((offset + at) / LINE_BYTES) >>> folds) * LINE_BYTES + at % LINE_BYTES;
      buffer.putLong((int) target, word(target) | (long) WORD.get(unfolded, at));
    }
  }

  private long lineOf(long hash) {
    return (Math.unsignedMultiplyHigh(hash, lines) >>> folds) * LINE_BYTES;
  }
}
