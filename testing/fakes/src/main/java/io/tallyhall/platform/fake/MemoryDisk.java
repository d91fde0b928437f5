package io.tallyhall.platform.fake;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A disk that keeps only the promises of {@link Disk}, and fails in seeded ways on request. */
public final class MemoryDisk implements Disk {
  /** The process died in a disk call. Follow it with {@link #kill} or {@link #powerCut}. */
  public static final class Crash extends RuntimeException {
    Crash() {
      super("a planned crash", null, false, false);
    }
  }

  /** What {@link #failNextSync} throws. */
  public static final class SyncFailure extends IOException {
    SyncFailure() {
      super("a planned failure of sync");
    }
  }

  private static final long NEVER = Long.MAX_VALUE;

  private final RandomGenerator random;
  private final TreeMap<String, MemoryFile> files = new TreeMap<>();
  private final TreeMap<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryFile>>> unsyncedNames = new ArrayList<>();
  private long capacityBytes = 1L << 40;
  private long operations;
  private long syncs;
  private long crashAtOperation = NEVER;
  private boolean failNextSync;
  private boolean refusesFilesWhenFull;
  private int process;
  private int openFiles;

  public MemoryDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Lets {@code count} more changes or syncs through; the next and all later throw a Crash. */
  public void crashAfter(long count) {
    crashAtOperation = operations + count;
  }

  /**
   * The next sync of a file throws. As on Linux, its writes stay readable but never get durable.
   */
  public void failNextSync() {
    failNextSync = true;
  }

  public void cancelSyncFailure() {
    failNextSync = false;
  }

  /** Writes that would take the files beyond this size throw {@link FullException}. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** As XFS does, and any disk that is out of inodes. */
  public void refuseFilesWhenFull() {
    refusesFilesWhenFull = true;
  }

  /** The process ends: its open files are dead, and a planned crash is called off. */
  public void kill() {
    process++;
    openFiles = 0;
    crashAtOperation = NEVER;
  }

  /** As {@link #kill}; and unsynced writes and names are lost, kept or torn. */
  public void powerCut() {
    kill();
    unsyncedNames.removeIf(_ -> random.nextBoolean());
    applyNames();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.powerCut(random));
  }

  /** Flips one bit of a file whose name has the prefix, and returns the name if there is one. */
  public Optional<String> rot(String prefix) {
    List<String> names =
        files.entrySet().stream()
            .filter(file -> file.getKey().startsWith(prefix) && file.getValue().size() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String name = names.get(random.nextInt(names.size()));
    rot(name, random.nextInt(size(name)));
    return Optional.of(name);
  }

  public void rot(String name, int offset) {
    requireNonNull(files.get(name), name).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Puts bytes of one place in another, which counts as rot. False if they were alike. */
  public boolean misdirect(String from, int fromOffset, String to, int toOffset, int length) {
    MemoryFile source = requireNonNull(files.get(from), from);
    MemoryFile target = requireNonNull(files.get(to), to);
    boolean differs = false;
    for (int i = 0; i < length; i++) {
      byte bits = (byte) (source.byteAt(fromOffset + i) ^ target.byteAt(toOffset + i));
      if (bits != 0) {
        target.flip(toOffset + i, bits);
        differs = true;
      }
    }
    return differs;
  }

  /** Whether a flipped bit is still in some file. */
  public boolean holdsRot() {
    return files.values().stream().anyMatch(MemoryFile::holdsRot);
  }

  /** A backup, with every file as it is now. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk(new SplittableRandom(random.nextLong()));
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.durableFiles.putAll(copy.files);
    copy.capacityBytes = capacityBytes;
    copy.refusesFilesWhenFull = refusesFilesWhenFull;
    return copy;
  }

  /** Makes the file as it is on the other disk, or absent as it is there. No process does this. */
  public void takeFrom(MemoryDisk other, String name) {
    MemoryFile theirs = other.files.get(name);
    MemoryFile copy = theirs == null ? null : theirs.copy();
    Consumer<Map<String, MemoryFile>> change = names -> names.compute(name, (_, _) -> copy);
    change.accept(files);
    change.accept(durableFiles);
    unsyncedNames.add(change);
  }

  /** Changes and syncs so far. */
  public long operations() {
    return operations;
  }

  /** Of files and of names, so far. */
  public long syncs() {
    return syncs;
  }

  public int openFiles() {
    return openFiles;
  }

  public int size(String name) {
    return requireNonNull(files.get(name), name).size();
  }

  public long usedBytes() {
    long used = 0;
    for (MemoryFile file : files.values()) {
      used += file.size();
    }
    return used;
  }

  @Override
  public Disk.File open(String name) throws FullException {
    if (!files.containsKey(name)) {
      if (refusesFilesWhenFull && freeBytes() == 0) {
        throw new FullException("no room for " + name);
      }
      MemoryFile made = new MemoryFile();
      changeNames(names -> names.put(name, made));
    }
    openFiles++;
    return new Handle(requireNonNull(files.get(name)));
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    MemoryFile file = files.get(from);
    if (file == null) {
      throw new IOException(from + " does not exist");
    }
    changeNames(
        names -> {
          names.remove(from, file);
          names.put(to, file);
        });
  }

  @Override
  public void delete(String name) {
    changeNames(names -> names.remove(name));
  }

  @Override
  public void syncNames() {
    operate();
    syncs++;
    applyNames();
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public int sectorBytes() {
    return MemoryFile.SECTOR_BYTES;
  }

  private void changeNames(Consumer<Map<String, MemoryFile>> change) {
    operate();
    change.accept(files);
    unsyncedNames.add(change);
  }

  private void applyNames() {
    unsyncedNames.forEach(change -> change.accept(durableFiles));
    unsyncedNames.clear();
  }

  private void operate() {
    if (operations >= crashAtOperation) {
      throw new Crash();
    }
    operations++;
  }

  private final class Handle implements Disk.File {
    private final MemoryFile file;
    private final int owner = process;
    private boolean closed;

    Handle(MemoryFile file) {
      this.file = file;
    }

    @Override
    public long size() throws IOException {
      return live().size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      live().read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      long growth = offset + source.remaining() - size();
      operate();
      long excess = growth <= 0 ? 0 : Math.max(0, growth - freeBytes());
      byte[] bytes = new byte[(int) Math.max(0, source.remaining() - excess)];
      source.get(bytes);
      if (bytes.length > 0) {
        file.write(Math.toIntExact(offset), bytes);
      }
      if (source.hasRemaining()) {
        throw new FullException("no space left on the disk");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      operate();
      if (size < size()) {
        file.truncate((int) size);
      }
    }

    @Override
    public void sync() throws IOException {
      operate();
      syncs++;
      if (failNextSync) {
        failNextSync = false;
        live().failSync();
        throw new SyncFailure();
      }
      live().sync();
    }

    @Override
    public void close() {
      if (!closed && owner == process) {
        openFiles--;
      }
      closed = true;
    }

    private MemoryFile live() throws IOException {
      if (closed || owner != process) {
        throw new IOException("the file is closed");
      }
      return file;
    }
  }
}
