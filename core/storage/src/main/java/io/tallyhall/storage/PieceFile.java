package io.tallyhall.storage;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/**
 * A file of checksummed pieces that is replaced atomically: after a crash it has all the old pieces
 * or all the new. Every call blocks, so it belongs at start-up or in a worker.
 */
public final class PieceFile {
  private static final int MAGIC = 0x54485046;
  private static final int VERSION = 1;
  private static final int END = -1;
  private static final int WRITE_BYTES = 256 << 10;

  /** Gives the pieces in order. */
  public interface Content {
    void emit(Consumer<byte[]> pieces);
  }

  private interface Source {
    void read(long offset, ByteBuffer target) throws IOException;
  }

  private PieceFile() {}

  /** Returns once the file and its name are durable. After a failure the old file stands. */
  public static void write(Disk disk, String name, Content content) throws IOException {
    write(disk, name, LargeFileWriter.SYNC_EVERY_BYTES, content);
  }

  /** The same for a disk where no log waits for those syncs. */
  public static void write(Disk disk, String name, int syncEveryBytes, Content content)
      throws IOException {
    String draft = name + ".draft";
    try (Disk.File file = disk.open(draft)) {
      file.truncate(0);
      Writer writer = new Writer(file, syncEveryBytes);
      try {
        content.emit(writer::add);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      writer.finish(name);
      try {
        disk.rename(draft, name);
      } catch (IOException e) {
        if (disk.list().contains(draft)) {
          throw e;
        }
        // Somebody has deleted the draft, and the content can be had only once.
        copy(file, disk, draft);
        disk.rename(draft, name);
      }
    } catch (Disk.FullException e) {
      disk.delete(draft);
      throw e;
    }
    disk.syncNames();
  }

  private static void copy(Disk.File source, Disk disk, String name) throws IOException {
    try (Disk.File target = disk.open(name)) {
      LargeFileWriter appender = new LargeFileWriter(target);
      while (appender.size() < source.size()) {
        var bytes =
            ByteBuffer.allocate((int) Math.min(WRITE_BYTES, source.size() - appender.size()));
        source.read(appender.size(), bytes);
        appender.append(bytes.flip());
      }
      DiskFailures.sync(target);
    }
  }

  public static void write(Disk disk, String name, byte[] onlyPiece) throws IOException {
    write(disk, name, pieces -> pieces.accept(onlyPiece));
  }

  /**
   * All the pieces, or nothing if there is no such file.
   *
   * @throws DamagedException if any byte is wrong, missing or in a bad sector
   */
  public static Optional<List<byte[]>> read(Disk disk, String name) throws IOException {
    // A killed process may have left a rename that a power cut would still undo.
    disk.syncNames();
    if (!disk.list().contains(name)) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(name)) {
      Source source = new PatientReader(disk, name, file)::read;
      return Optional.of(new Reader(source, file.size(), name).readAll());
    }
  }

  /**
   * As {@link #read}, for a file that is known to be there. It changes nothing on the disk, and
   * never takes a failed read for damage.
   */
  public static List<byte[]> readExisting(Disk disk, String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      return new Reader(file::read, file.size(), name).readAll();
    }
  }

  /** The same, giving each piece and its offset as it is read. Damage is thrown only after them. */
  public static void forEach(Disk disk, String name, ObjLongConsumer<byte[]> visitor)
      throws IOException {
    try (Disk.File file = disk.open(name)) {
      new Reader(file::read, file.size(), name).forEach(visitor);
    }
  }

  /** One piece of a file that has been read whole. Only its own checksums guard it. */
  public static byte[] readAgain(Disk disk, String name, long offset, int length)
      throws IOException {
    byte[] piece = new byte[length];
    try (Disk.File file = disk.open(name)) {
      file.read(offset, ByteBuffer.wrap(piece));
    }
    return piece;
  }

  /**
   * A small file is one sector, so a misdirected write can replace all that its checksum covers.
   */
  private static int hashOf(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return Checksums.checksum(bytes, 0, bytes.length);
  }

  private static final class Writer {
    private final Disk.File file;
    private final CRC32C checksum = new CRC32C();
    private final ByteWriter unwritten = new ByteWriter();
    private final LargeFileWriter appender;

    Writer(Disk.File file, int syncEveryBytes) {
      appender = new LargeFileWriter(file, syncEveryBytes);
      this.file = file;
      putInt(MAGIC);
      putInt(VERSION);
      putInt((int) checksum.getValue());
    }

    void add(byte[] piece) {
      putInt(piece.length);
      put(piece);
      if (unwritten.size() >= WRITE_BYTES) {
        try {
          drain();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }

    void finish(String name) throws IOException {
      putInt(END);
      putInt((int) checksum.getValue());
      putInt(hashOf(name));
      drain();
      DiskFailures.sync(file);
    }

    private void putInt(int value) {
      put(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }

    private void put(byte[] bytes) {
      checksum.update(bytes);
      unwritten.raw(bytes, 0, bytes.length);
    }

    private void drain() throws IOException {
      appender.append(ByteBuffer.wrap(unwritten.array(), 0, unwritten.size()));
      unwritten.clear();
    }
  }

  private static final class Reader {
    private final Source file;
    private final String name;
    private final long size;
    private final CRC32C checksum = new CRC32C();
    private long offset;

    Reader(Source file, long size, String name) {
      this.file = file;
      this.name = name;
      this.size = size;
    }

    List<byte[]> readAll() throws IOException {
      List<byte[]> pieces = new ArrayList<>();
      forEach((piece, _) -> pieces.add(piece));
      return pieces;
    }

    void forEach(ObjLongConsumer<byte[]> visitor) throws IOException {
      int magic = takeInt();
      int version = takeInt();
      verify();
      if (magic != MAGIC) {
        throw new DamagedException(name + " is not a Tallyhall file");
      }
      if (version != VERSION) {
        throw new IOException(
            name + " has format version " + version + "; this release reads " + VERSION);
      }
      for (int length = takeInt(); length != END; length = takeInt()) {
        visitor.accept(take(length), offset - length);
      }
      verify();
      // Releases before 0.9.0 neither write this nor look for it.
      if (offset < size && (takeInt() != hashOf(name) || offset < size)) {
        throw new DamagedException(name + " has the content of another file");
      }
    }

    private void verify() throws IOException {
      int expected = (int) checksum.getValue();
      if (takeInt() != expected) {
        throw new DamagedException(name + " fails its checksum");
      }
    }

    private int takeInt() throws IOException {
      return ByteBuffer.wrap(take(Integer.BYTES)).getInt();
    }

    private byte[] take(int length) throws IOException {
      if (length < 0 || length > size - offset) {
        throw new DamagedException(name + " ends too early");
      }
      byte[] bytes = new byte[length];
      file.read(offset, ByteBuffer.wrap(bytes));
      offset += length;
      checksum.update(bytes);
      return bytes;
    }
  }
}
