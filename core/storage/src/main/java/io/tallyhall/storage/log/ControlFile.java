package io.tallyhall.storage.log;

import static io.tallyhall.storage.Checksums.checksum;

import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PatientReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says whose log this is and how far it has been synced, since a log that has lost its end looks
 * whole. It is overwritten after each of the log's syncs and is not synced itself: a power cut may
 * leave it behind or unreadable, but never ahead. Every call blocks.
 */
public final class ControlFile {
  static final String NAME = "control";

  private static final int CHECKED_BYTES = 3 * Long.BYTES;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

  public record Content(long owner, LogPosition synced) {}

  private final Disk disk;
  private final long owner;
  private Disk.@Nullable File file;

  ControlFile(Disk disk, long owner) {
    this.disk = disk;
    this.owner = owner;
  }

  /** Nothing if the file is missing or torn, which may have left a bad sector. */
  public static Optional<Content> read(Disk disk) throws IOException {
    if (!disk.list().contains(NAME)) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    try (Disk.File file = disk.open(NAME)) {
      if (file.size() < BYTES) {
        return Optional.empty();
      }
      new PatientReader(disk, NAME, file).read(0, bytes);
    } catch (DamagedException _) {
      return Optional.empty();
    }
    var content = new Content(bytes.getLong(), new LogPosition(bytes.getLong(), bytes.getLong()));
    return Optional.of(content)
        .filter(_ -> bytes.getInt() == checksum(bytes.array(), 0, CHECKED_BYTES));
  }

  /** Makes sure that the file exists, even after a power cut. */
  void open(boolean keepContent) throws IOException {
    file = disk.open(NAME);
    if (!keepContent) {
      // To write a part of a bad sector, the kernel would first have to read it.
      file.truncate(0);
    }
    disk.syncNames();
  }

  /** Without a prior {@link #open}, this replaces for good whatever had the name. */
  void write(LogPosition synced) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(owner).putLong(synced.run()).putLong(synced.number());
    bytes.putInt(checksum(bytes.array(), 0, CHECKED_BYTES)).rewind();
    if (file != null) {
      file.write(0, bytes);
      return;
    }
    try (Disk.File fresh = disk.open(NAME)) {
      fresh.write(0, bytes);
      DiskFailures.sync(fresh);
    }
    open(true);
  }

  void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
