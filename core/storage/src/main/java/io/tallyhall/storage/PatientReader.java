package io.tallyhall.storage;

import io.tallyhall.platform.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file at start-up, where damage has it replaced. So a failed read counts as damage only if
 * it is a bad sector: it fails for seconds on end, while every file can be read elsewhere.
 */
public final class PatientReader {
  private static final int TRIES = 9;
  private static final long PAUSE_MS = 500;

  private final Disk disk;
  private final String name;
  private final Disk.File file;

  public PatientReader(Disk disk, String name, Disk.File file) {
    this.disk = disk;
    this.name = name;
    this.file = file;
  }

  /**
   * Fills {@code target}. Any exception but the one below leaves open whether the file is sound.
   *
   * @throws DamagedException for a bad sector; {@code target} then has all that could be read
   */
  public void read(long offset, ByteBuffer target) throws IOException {
    if (failureOf(file, offset, target) == null) {
      return;
    }
    long firstBad = -1;
    for (int done = 0, length; done < target.remaining(); done += length) {
      long at = offset + done;
      length = (int) Math.min(target.remaining() - done, sectorBytes() - at % sectorBytes());
      ByteBuffer sector = target.slice(target.position() + done, length);
      if (failureOf(file, at, sector) != null && firstBad < 0 && isBad(at, sector)) {
        firstBad = at;
      }
    }
    if (firstBad >= 0) {
      throw new DamagedException(name + " has a bad sector at byte " + firstBad);
    }
  }

  /** False once the sector has been read after all. */
  private boolean isBad(long offset, ByteBuffer sector) throws IOException {
    boolean restIsReadable = true;
    for (int tries = 1; ; tries++) {
      disk.pause(PAUSE_MS);
      IOException failure = failureOf(file, offset, sector);
      if (failure == null) {
        return false;
      }
      restIsReadable &= canReadTheRest();
      if (tries == TRIES && restIsReadable) {
        return true;
      } else if (tries == TRIES) {
        throw new IOException(
            "the disk cannot read " + name + "; mend or replace it, and start again", failure);
      }
    }
  }

  /** Tries an end of every file, except of this one if it has no other sector. */
  private boolean canReadTheRest() throws IOException {
    for (String each : disk.list()) {
      try (Disk.File opened = disk.open(each)) {
        if (opened.size() > (each.equals(name) ? sectorBytes() : 0) && !canReadAnEndOf(opened)) {
          return false;
        }
      }
    }
    return true;
  }

  private int sectorBytes() {
    return disk.sectorBytes();
  }

  private static boolean canReadAnEndOf(Disk.File file) throws IOException {
    return failureOf(file, 0, ByteBuffer.allocate(1)) == null
        || failureOf(file, file.size() - 1, ByteBuffer.allocate(1)) == null;
  }

  private static @Nullable IOException failureOf(Disk.File file, long offset, ByteBuffer target)
      throws EOFException {
    try {
      file.read(offset, target.slice());
      return null;
    } catch (EOFException e) {
      throw e;
    } catch (IOException e) {
      return e;
    }
  }
}
