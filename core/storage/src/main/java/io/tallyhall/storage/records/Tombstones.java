package io.tallyhall.storage.records;

import io.tallyhall.platform.Disk;
import io.tallyhall.storage.NumberedNames;
import java.io.IOException;

/**
 * Frees an expired file's disk when there is no room to save a manifest without it. The file is
 * renamed and emptied, which needs no room, and the new name tells a restart that nothing was lost.
 * Every call blocks.
 */
final class Tombstones {
  static final NumberedNames NAMES = new NumberedNames("expired-");

  private Tombstones() {}

  /** The checksum keeps another folder's tombstone from standing for a file that is missing. */
  static long numberOf(FileSummary file) {
    return (Row.mix(file.id()) ^ file.checksum()) & Long.MAX_VALUE;
  }

  static String nameOf(FileSummary file) {
    return NAMES.of(numberOf(file));
  }

  /** Nobody may be reading the file. */
  static RecordFile bury(Disk disk, RecordFile file) throws IOException {
    if (disk.list().contains(file.name())) {
      disk.rename(file.name(), nameOf(file.summary));
      disk.syncNames();
    }
    file.file.truncate(0);
    return file;
  }

  /** Finishes what a crash may have interrupted. */
  static void empty(Disk disk, String name) throws IOException {
    disk.syncNames();
    try (Disk.File file = disk.open(name)) {
      file.truncate(0);
    }
  }
}
