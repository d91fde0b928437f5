package io.tallyhall.cli.backup;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tallyhall.platform.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A folder as it was at one moment, for reading. {@code backup --every} deletes a backup's images
 * within seconds, and its quick rounds' keys within minutes, so this keeps those files open.
 */
final class HeldBackup implements Disk, Closeable {
  /** Work on such folders. */
  interface Reading<T> {
    T read(List<? extends Disk> disks) throws IOException;
  }

  private static final int TRIES = 5;

  private final Disk disk;
  private final Map<String, File> held = new HashMap<>();
  private List<String> names = List.of();

  private HeldBackup(Disk disk) {
    this.disk = disk;
  }

  static <T> T read(List<? extends Disk> disks, Reading<T> reading) throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long mostFiles = system.getMaxFileDescriptorCount() / 2 / disks.size();
    List<HeldBackup> folders = new ArrayList<>();
    try {
      for (Disk disk : disks) {
        folders.add(new HeldBackup(disk));
        folders.getLast().hold(mostFiles);
      }
      return reading.read(folders);
    } finally {
      for (HeldBackup folder : folders) {
        folder.close();
      }
    }
  }

  /** A file that is gone at every try is lost, which the reader reports. */
  private void hold(long mostFiles) throws IOException {
    for (int tries = 1; !tryToHold(mostFiles) && tries < TRIES; tries++) {
      close();
    }
  }

  private boolean tryToHold(long mostFiles) throws IOException {
    names = disk.list();
    if (!names.contains(BackupFolder.MANIFEST)) {
      return true;
    }
    held.put(BackupFolder.MANIFEST, disk.open(BackupFolder.MANIFEST));
    // Again, since that manifest may be newer than the list.
    names = disk.list();
    BackupManifest manifest;
    try {
      manifest = new BackupFolder(this).manifest().orElseThrow();
    } catch (IOException _) {
      // The reader meets the same failure, and knows what to advise.
      return true;
    }
    Set<String> there = Set.copyOf(names);
    List<String> shortLived = shortLivedFiles(manifest).limit(mostFiles).toList();
    for (String name : shortLived.stream().filter(there::contains).toList()) {
      try {
        held.put(name, disk.open(name));
      } catch (NoSuchFileException _) {
        // A round has just deleted it.
      }
    }
    return held.keySet().containsAll(shortLived);
  }

  /** Those that go soonest come first. */
  private static Stream<String> shortLivedFiles(BackupManifest manifest) {
    return Stream.concat(
            manifest.parts().stream()
                .flatMap(BackupManifest.Part::images)
                .map(BackupManifest.Image::file),
            manifest.slices().stream().filter(slice -> slice.span().quick()).map(Slice::file))
        .distinct();
  }

  @Override
  public File open(String name) throws IOException {
    File file = held.get(name);
    return file == null ? disk.open(name) : new Borrowed(file);
  }

  @Override
  public List<String> list() {
    return names;
  }

  @Override
  public void rename(String from, String to) {
    throw readOnly();
  }

  @Override
  public void delete(String name) {
    throw readOnly();
  }

  @Override
  public void syncNames() {
    throw readOnly();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  @Override
  public int sectorBytes() {
    return disk.sectorBytes();
  }

  @Override
  public void close() throws IOException {
    for (File file : held.values()) {
      file.close();
    }
    held.clear();
  }

  private static UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException("a restore only reads its folder");
  }

  /** Closing it leaves the file open. */
  private record Borrowed(File file) implements File {
    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      throw readOnly();
    }

    @Override
    public void truncate(long size) {
      throw readOnly();
    }

    @Override
    public void sync() {
      throw readOnly();
    }

    @Override
    public void close() {}
  }
}
