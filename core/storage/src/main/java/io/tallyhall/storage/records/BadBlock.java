package io.tallyhall.storage.records;

/**
 * A block whose records a worker did not get.
 *
 * @param readFailed the disk gave an error, which may pass; otherwise the checksum failed
 */
record BadBlock(RecordFile file, int block, boolean readFailed) {
  /** Whether other files have its records, or a stored loss stands for them. */
  boolean isAccountedFor() {
    return file.badBlocks.contains(block);
  }

  LostRecords loss() {
    return new LostRecords(file.index.bounds(block), file.summary);
  }
}
