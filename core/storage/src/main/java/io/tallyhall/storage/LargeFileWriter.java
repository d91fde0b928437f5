package io.tallyhall.storage;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes a large file from its start, in a worker. It syncs as it goes, so that the log's sync
 * never queues behind much of the file. The caller syncs at the end.
 */
public final class LargeFileWriter {
  public static final int SYNC_EVERY_BYTES = 512 << 10;

  private final Disk.File file;
  private final int syncEveryBytes;
  private long size;
  private long syncedSize;

  public LargeFileWriter(Disk.File file) {
    this(file, SYNC_EVERY_BYTES);
  }

  public LargeFileWriter(Disk.File file, int syncEveryBytes) {
    this.file = file;
    this.syncEveryBytes = syncEveryBytes;
  }

  public long size() {
    return size;
  }

  public void append(ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    file.write(size, bytes);
    size += length;
    if (size - syncedSize >= syncEveryBytes) {
      DiskFailures.sync(file);
      syncedSize = size;
    }
  }
}
