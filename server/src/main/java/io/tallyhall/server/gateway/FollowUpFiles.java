package io.tallyhall.server.gateway;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.zip.CRC32C;

/** A folder with a file for each batch of follow-ups. One thread at a time may use it. */
final class FollowUpFiles {
  private static final String SUFFIX = ".calls";
  private static final String BEGUN_SUFFIX = ".begun" + SUFFIX;
  private static final long MOST_BYTES = 1L << 30;
  private static final int BLOCK_BYTES = 4_096;

  private final Path folder;
  private final Queue<Path> unread = new ArrayDeque<>();
  private long bytes;

  FollowUpFiles(Path folder) throws IOException {
    this.folder = folder;
    if (!Files.notExists(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
        for (Path file : files) {
          enter(file);
        }
      }
    }
  }

  long bytes() {
    return bytes;
  }

  void write(List<FollowUp> batch) throws IOException {
    enter(write(batch, SUFFIX));
  }

  /** For calls that this run is sending, so only a later run reads the file. */
  Path writeBegun(List<FollowUp> batch) throws IOException {
    Path file = write(batch, BEGUN_SUFFIX);
    bytes += Files.size(file) + BLOCK_BYTES;
    return file;
  }

  private Path write(List<FollowUp> batch, String suffix) throws IOException {
    if (bytes >= MOST_BYTES) {
      throw new IOException(folder + " has reached its bound of 1 GiB");
    }
    byte[] calls = new ByteWriter().list(batch, FollowUp::write).toArray();
    byte[] checked = new ByteWriter().bytes(calls).fixed64(checksum(calls)).toArray();
    Path file = DurableFiles.createFolder(folder).resolve(UUID.randomUUID() + suffix);
    try {
      DurableFiles.replace(file, Base64.getEncoder().encodeToString(checked));
    } finally {
      Files.deleteIfExists(DurableFiles.draftOf(file));
    }
    return file;
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  Path nextUnread() {
    return unread.remove();
  }

  void readLater(Path file) {
    unread.add(Files.exists(asBegun(file)) ? asBegun(file) : file);
  }

  /**
   * Reads a file, and renames it to tell later runs that its calls may have been sent. Throws an
   * unchecked exception if the file is damaged.
   */
  List<FollowUp> begin(Path file) throws IOException {
    var in = new ByteReader(Base64.getDecoder().decode(Files.readAllBytes(file)));
    byte[] calls = in.bytes();
    if (in.fixed64() != checksum(calls)) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    Path begun = asBegun(file);
    List<FollowUp> batch =
        new ByteReader(calls).list(call -> FollowUp.read(call).inDoubtIf(file.equals(begun)));
    Files.move(file, begun, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder);
    return batch;
  }

  private static Path asBegun(Path file) {
    String name = file.getFileName().toString();
    return name.endsWith(BEGUN_SUFFIX)
        ? file
        : file.resolveSibling(name.replace(SUFFIX, BEGUN_SUFFIX));
  }

  void delete(Path file) throws IOException {
    long size = Files.size(asBegun(file));
    Files.delete(asBegun(file));
    bytes -= size + BLOCK_BYTES;
  }

  private void enter(Path file) throws IOException {
    bytes += Files.size(file) + BLOCK_BYTES;
    unread.add(file);
  }

  private static long checksum(byte[] calls) {
    var sum = new CRC32C();
    sum.update(calls);
    return sum.getValue();
  }
}
