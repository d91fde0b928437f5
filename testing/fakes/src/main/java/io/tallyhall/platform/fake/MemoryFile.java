package io.tallyhall.platform.fake;

import io.tallyhall.platform.inmemory.HeapFile;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's content as a process sees it, and as it would be after a power cut. */
final class MemoryFile {
  /** Small, like the sizes in tests, so that most writes cross several. */
  static final int SECTOR_BYTES = 64;

  /** A write, or with no bytes a truncation to {@code offset}. */
  private record Change(int offset, byte @Nullable [] bytes) {
    void applyTo(HeapFile file) {
      if (bytes == null) {
        file.resize(offset);
      } else {
        file.write(offset, ByteBuffer.wrap(bytes));
      }
    }
  }

  private final List<Change> unsynced = new ArrayList<>();

  /** By offset, the value that rot left there. */
  private final Map<Integer, Byte> rotten = new HashMap<>();

  private HeapFile seen = new HeapFile();
  private HeapFile durable = new HeapFile();
  private boolean hasFailedSync;

  int size() {
    return (int) seen.size();
  }

  void read(long offset, ByteBuffer target) throws EOFException {
    seen.read(offset, target);
  }

  void write(int offset, byte[] bytes) {
    change(new Change(offset, bytes));
  }

  void truncate(int size) {
    change(new Change(size, null));
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(durable));
    unsynced.clear();
  }

  void failSync() {
    hasFailedSync |= unsynced.removeIf(change -> change.bytes() != null);
  }

  /** Each unsynced change is lost, kept, torn or spoilt, whatever became of those before it. */
  void powerCut(RandomGenerator random) {
    if (unsynced.isEmpty() && !hasFailedSync) {
      return;
    }
    for (Change change : unsynced) {
      byte[] bytes = change.bytes();
      int fate = random.nextInt(5);
      if (fate == 1) {
        change.applyTo(durable);
      } else if (fate == 2 && bytes != null) {
        durable.write(change.offset(), ByteBuffer.wrap(bytes, 0, random.nextInt(bytes.length + 1)));
      } else if (fate == 3 && bytes != null) {
        keepSomeSectors(change.offset(), bytes, random);
      } else if (fate == 4 && bytes != null) {
        change.applyTo(durable);
        spoilSector(change.offset() + (random.nextBoolean() ? 0 : random.nextInt(bytes.length)));
      }
    }
    unsynced.clear();
    hasFailedSync = false;
    seen = copyOf(durable);
  }

  void flipBit(int offset, int bit) {
    flip(offset, (byte) (1 << bit));
  }

  byte byteAt(int offset) {
    return seen.content().get(offset);
  }

  void flip(int offset, byte bits) {
    seen.content().array()[offset] ^= bits;
    rotten.put(offset, seen.content().array()[offset]);
    if (offset < durable.size()) {
      durable.content().array()[offset] ^= bits;
    }
  }

  boolean holdsRot() {
    return rotten.entrySet().stream()
        .anyMatch(at -> at.getKey() < size() && seen.content().get(at.getKey()) == at.getValue());
  }

  /** What a backup of the running machine would hold. */
  MemoryFile copy() {
    MemoryFile copy = new MemoryFile();
    copy.seen = copyOf(seen);
    copy.durable = copyOf(seen);
    copy.rotten.putAll(rotten);
    return copy;
  }

  private static HeapFile copyOf(HeapFile file) {
    HeapFile copy = new HeapFile();
    copy.write(0, file.content());
    return copy;
  }

  private void keepSomeSectors(int offset, byte[] bytes, RandomGenerator random) {
    for (int from = 0; from < bytes.length; ) {
      int length = Math.min(bytes.length - from, SECTOR_BYTES - (offset + from) % SECTOR_BYTES);
      if (random.nextBoolean()) {
        durable.write(offset + from, ByteBuffer.wrap(bytes, from, length));
      }
      from += length;
    }
  }

  private void spoilSector(int offset) {
    int start = offset - offset % SECTOR_BYTES;
    durable.write(start, ByteBuffer.allocate((int) Math.min(SECTOR_BYTES, durable.size() - start)));
  }

  private void change(Change change) {
    change.applyTo(seen);
    unsynced.add(change);
  }
}
