package io.tallyhall.platform.inmemory;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;

/** A disk in memory that never fails. */
public final class HeapDisk implements Disk {
  private static final long FREE_BYTES = 1L << 40;

  private final TreeMap<String, HeapFile> files = new TreeMap<>();

  @Override
  public Disk.File open(String name) {
    return files.computeIfAbsent(name, _ -> new HeapFile());
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    HeapFile file = files.remove(from);
    if (file == null) {
      throw new IOException(from + " does not exist");
    }
    files.put(to, file);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncNames() {}

  @Override
  public long freeBytes() {
    return FREE_BYTES;
  }

  @Override
  public int sectorBytes() {
    return 1;
  }
}
