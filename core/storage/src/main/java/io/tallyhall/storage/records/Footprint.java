package io.tallyhall.storage.records;

/** What some record files take of the disk, and of the index memory. */
record Footprint(long diskBytes, long memoryBytes) {
  static final Footprint NONE = new Footprint(0, 0);

  /** Of that share of the file. */
  static Footprint of(FileSummary file, double share) {
    return new Footprint((long) (share * file.fileBytes()), (long) (share * file.memoryBytes()));
  }

  Footprint plus(Footprint other) {
    return new Footprint(diskBytes + other.diskBytes, memoryBytes + other.memoryBytes);
  }

  Footprint times(int count) {
    return new Footprint(count * diskBytes, count * memoryBytes);
  }

  /** How much more this is, if any. */
  Footprint beyond(Footprint other) {
    return new Footprint(
        Math.max(0, diskBytes - other.diskBytes), Math.max(0, memoryBytes - other.memoryBytes));
  }
}
