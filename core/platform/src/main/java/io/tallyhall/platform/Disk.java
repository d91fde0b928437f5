package io.tallyhall.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's flat data folder. Every call may block, so it belongs at start-up or in {@link Workers}.
 * Nothing survives a power cut until it is synced.
 */
public interface Disk {
  /** A write found no room. The file is as it was, or has a part of the write. */
  class FullException extends IOException {
    public FullException(String message) {
      super(message);
    }
  }

  /** An open file. Several threads may read at once, also after the file is deleted. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills {@code target}, or throws if the file ends first. */
    void read(long offset, ByteBuffer target) throws IOException;

    void write(long offset, ByteBuffer source) throws IOException;

    void truncate(long size) throws IOException;

    /**
     * {@code fdatasync}. After a failure the node must stop: what was written may stay readable,
     * even in the next process, and yet no later sync makes it durable.
     */
    void sync() throws IOException;
  }

  /** Opens the file, making it if it is missing. */
  File open(String name) throws IOException;

  /** File names, sorted. It throws rather than leave out a file that may be there. */
  List<String> list() throws IOException;

  /** Replaces {@code to} atomically. */
  void rename(String from, String to) throws IOException;

  void delete(String name) throws IOException;

  /**
   * May free the end of a file that is about to be deleted, and that nobody reads. Freeing a large
   * file at once holds up every sync on some disks.
   */
  default void freeBeyond(String name, long size) throws IOException {}

  /** Makes earlier creations, renames and deletions durable. */
  void syncNames() throws IOException;

  long freeBytes() throws IOException;

  /** A power cut may spoil every byte of a sector that is being written, old bytes too. */
  int sectorBytes();

  /** Waits before a failed read is tried again. A disk in memory has nothing to wait for. */
  default void pause(long millis) {}
}
