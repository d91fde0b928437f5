package io.tallyhall.storage;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What a failed write means: a full disk is retried, and any other failure stops the node. */
public final class DiskFailures {
  /** How long to wait before writing to a full disk again. */
  public static final long RETRY_MS = 200;

  private DiskFailures() {}

  public static void stopUnlessFull(IOException failure) {
    if (!(failure instanceof Disk.FullException)) {
      throw new UncheckedIOException("the disk failed, so this node must stop", failure);
    }
  }

  /** A sync that found no room may have dropped its pages, so it must not look like a full disk. */
  public static void sync(Disk.File file) throws IOException {
    try {
      file.sync();
    } catch (Disk.FullException e) {
      throw new IOException("a sync failed", e);
    }
  }
}
