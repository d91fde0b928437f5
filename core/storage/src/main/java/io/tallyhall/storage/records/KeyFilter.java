package io.tallyhall.storage.records;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A file's filter, off the heap. It passes every key of the file, and few others. */
abstract sealed class KeyFilter permits BloomFilter, RibbonFilter {
  /** Under the node's JIT options, {@link MemorySegment#get} takes four times as long as this. */
  static final VarHandle WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();

  /** Is given the hash of each record as a file is written. */
  interface Builder {
    void addAll(long[] hashes, int count);

    KeyFilter build();

    /** Frees the filter, built or not. */
    void free();
  }

  final MemorySegment words;

  /**
   * The same bytes. Reading a segment itself becomes eight times slower once any code in the
   * process has read one of another kind; see journal/peak.md.
   */
  final ByteBuffer buffer;

  private final @Nullable Arena owner;

  KeyFilter(Memory memory, long bytes) {
    owner = bytes > memory.collectedBytes() ? Arena.ofShared() : null;
    words = memory.allocate(owner == null ? Arena.ofAuto() : owner, bytes);
    buffer = words.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** For {@link #copyFrom} to fill. Each of the {@code folds} about halves it. */
  static KeyFilter emptyFor(Memory memory, FileSummary file, int folds) {
    return file.closed()
        ? new RibbonFilter(memory, file.records(), file.filterBytes(), folds)
        : new BloomFilter(memory, file.filterBytes(), folds);
  }

  static long foldedBytes(FileSummary file, int folds) {
    return file.closed()
        ? RibbonFilter.foldedBytes(file.records(), file.filterBytes(), folds)
        : BloomFilter.foldedBytes(file.filterBytes(), folds);
  }

  abstract boolean mayHold(long hash);

  /** In a loop of its own, so that the cache misses overlap. */
  boolean mayHoldAll(long[] hashes, int count) {
    boolean all = true;
    for (int i = 0; i < count; i++) {
      all &= mayHold(hashes[i]);
    }
    return all;
  }

  abstract boolean isFolded();

  /** Takes whole words of the unfolded filter, from that offset in it. */
  abstract void foldIn(long offset, MemorySegment unfolded);

  final long bytes() {
    return words.byteSize();
  }

  final void copyTo(long offset, byte[] target, int length) {
    MemorySegment.copy(words, ValueLayout.JAVA_BYTE, offset, target, 0, length);
  }

  /** The offset is in the unfolded filter. */
  final void copyFrom(long offset, byte[] source, int length) {
    if (isFolded()) {
      foldIn(offset, MemorySegment.ofArray(source).asSlice(0, length));
    } else {
      MemorySegment.copy(source, 0, words, ValueLayout.JAVA_BYTE, offset, length);
    }
  }

  public final void free() {
    if (owner != null) {
      owner.close();
    }
  }

  final long word(long offset) {
    return buffer.getLong((int) offset);
  }
}
