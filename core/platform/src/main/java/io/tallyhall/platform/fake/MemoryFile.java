package io.tallyhall.platform.fake;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's content as a process sees it, and as it would be after a power cut. */
final class MemoryFile {
  private static final int SECTOR_BYTES = 512;

  /** A write, or with no bytes a truncation to {@code offset}. */
  private record Change(int offset, byte @Nullable [] bytes) {}

  /** Bytes beyond {@code size} are zero. */
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    void apply(Change change) {
      byte[] written = change.bytes();
      if (written == null) {
        resize(change.offset());
      } else {
        write(change.offset(), written, 0, written.length);
      }
    }

    void write(int offset, byte[] source, int from, int length) {
      resize(Math.max(size, offset + length));
      System.arraycopy(source, from, bytes, offset, length);
    }

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      } else if (newSize < size) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    Content copy() {
      Content copy = new Content();
      copy.write(0, bytes, 0, size);
      return copy;
    }
  }

  private final List<Change> unsynced = new ArrayList<>();
  private Content seen = new Content();
  private Content durable = new Content();

  int size() {
    return seen.size;
  }

  void read(int offset, ByteBuffer target) {
    target.put(seen.bytes, offset, target.remaining());
  }

  void write(int offset, byte[] bytes) {
    change(new Change(offset, bytes));
  }

  void truncate(int size) {
    change(new Change(size, null));
  }

  void sync() {
    unsynced.forEach(durable::apply);
    unsynced.clear();
  }

  /** Each unsynced change is lost, kept or torn, whatever became of those before it. */
  void powerCut(RandomGenerator random) {
    if (unsynced.isEmpty()) {
      return;
    }
    for (Change change : unsynced) {
      byte[] bytes = change.bytes();
      int fate = random.nextInt(4);
      if (fate == 1) {
        durable.apply(change);
      } else if (fate == 2 && bytes != null) {
        durable.write(change.offset(), bytes, 0, random.nextInt(bytes.length + 1));
      } else if (fate == 3 && bytes != null) {
        keepSomeSectors(change.offset(), bytes, random);
      }
    }
    unsynced.clear();
    seen = durable.copy();
  }

  void flipBit(int offset, int bit) {
    seen.bytes[offset] ^= (byte) (1 << bit);
    if (offset < durable.size) {
      durable.bytes[offset] ^= (byte) (1 << bit);
    }
  }

  /** What a backup of the running machine would hold. */
  MemoryFile copy() {
    MemoryFile copy = new MemoryFile();
    copy.seen = seen.copy();
    copy.durable = seen.copy();
    return copy;
  }

  private void keepSomeSectors(int offset, byte[] bytes, RandomGenerator random) {
    for (int from = 0; from < bytes.length; ) {
      int length = Math.min(bytes.length - from, SECTOR_BYTES - (offset + from) % SECTOR_BYTES);
      if (random.nextBoolean()) {
        durable.write(offset + from, bytes, from, length);
      }
      from += length;
    }
  }

  private void change(Change change) {
    seen.apply(change);
    unsynced.add(change);
  }
}
