package io.tallyhall.server.gateway;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.server.runtime.DurableFiles;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A folder with a file for each batch of follow-ups. One thread at a time may use it. */
final class FollowUpFiles {
  /** A file with fewer takes the next batch too, or a trickle would use a block for each call. */
  static final int FEW_CALLS = 128;

  private static final String SUFFIX = ".calls";
  private static final String BEGUN_SUFFIX = ".begun" + SUFFIX;
  private static final long MOST_BYTES = 1L << 30;
  private static final int BLOCK_BYTES = 4_096;
  private static final long LEAST_FREE_BYTES = 1 << 20;

  /** With less free disk, a node decides no new key, and keeps the rest for settlements. */
  private static final long RESERVE_BYTES = StorageSettings.DEFAULT.reserveBytes();

  private record Tail(String name, List<FollowUp> calls) {}

  private final Path folder;
  private final LongSupplier freeDiskBytes;
  private final Queue<Path> unread = new ArrayDeque<>();

  /** By the name that each file has once it is begun. */
  private final Map<Path, Long> sizes = new HashMap<>();

  /** The newest unread file, while it has few calls. */
  private @Nullable Tail tail;

  private long bytes;
  private boolean isLastChance;

  FollowUpFiles(Path folder, LongSupplier freeDiskBytes) throws IOException {
    this.folder = folder;
    this.freeDiskBytes = freeDiskBytes;
    if (!Files.notExists(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
        for (Path file : files) {
          count(file);
          unread.add(file);
        }
      }
    }
  }

  long bytes() {
    return bytes;
  }

  void write(List<FollowUp> more) throws IOException {
    Tail joined = tail;
    var batch = new ArrayList<>(joined == null ? List.of() : joined.calls);
    batch.addAll(more);
    String name = joined == null ? UUID.randomUUID() + SUFFIX : joined.name;
    Path file = write(batch, name);
    count(file);
    if (joined == null) {
      unread.add(file);
    }
    tail = batch.size() < FEW_CALLS ? new Tail(name, batch) : null;
  }

  /** For calls that this run is sending, so only a later run reads the file. */
  Path writeBegun(List<FollowUp> batch) throws IOException {
    Path file = write(batch, UUID.randomUUID() + BEGUN_SUFFIX);
    count(file);
    return file;
  }

  boolean hasRoom() {
    return bytes < MOST_BYTES && freeDiskBytes.getAsLong() >= bytesToLeaveFree();
  }

  private Path write(List<FollowUp> batch, String name) throws IOException {
    if (bytes >= MOST_BYTES) {
      throw new IOException(folder + " has reached its bound of 1 GiB");
    }
    if (!hasRoom()) {
      throw new IOException(folder + " may take no more of a disk that is nearly full");
    }
    return CheckedFiles.write(folder, name, new ByteWriter().list(batch, FollowUp::write));
  }

  /**
   * The files may borrow a quarter of the reserve, or of what is left of it. Any more must leave
   * room to decide their calls, since nothing else makes them go.
   */
  private long bytesToLeaveFree() {
    if (bytes >= RESERVE_BYTES / 4) {
      return 2 * RESERVE_BYTES;
    }
    return isLastChance ? 0 : Math.min(LEAST_FREE_BYTES + 3 * bytes, RESERVE_BYTES / 2);
  }

  /** At a stop, calls can wait in memory no longer, so that quarter may be the disk's last. */
  void noteLastChance() {
    isLastChance = true;
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  Path nextUnread() {
    tail = null;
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
    Path begun = asBegun(file);
    List<FollowUp> batch =
        CheckedFiles.read(file).list(call -> FollowUp.read(call).inDoubtIf(file.equals(begun)));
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
    Files.deleteIfExists(file);
    Files.deleteIfExists(asBegun(file));
    bytes -= sizes.getOrDefault(asBegun(file), 0L);
    sizes.remove(asBegun(file));
  }

  private void count(Path file) throws IOException {
    long size = Files.size(file) + BLOCK_BYTES;
    bytes += size - sizes.getOrDefault(asBegun(file), 0L);
    sizes.put(asBegun(file), size);
  }
}
