package io.tallyhall.server.gateway;

import io.tallyhall.server.runtime.DurableFiles;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A ring of files, each with a batch of follow-ups. One thread at a time may change it. */
final class FollowUpFiles {
  private static final String SUFFIX = ".calls";
  private static final long MOST_BYTES = 1L << 30;
  private static final int BLOCK_BYTES = 4_096;
  private static final long LEAST_FREE_BYTES = 1 << 20;

  /** With less free disk, a node decides no new key, and keeps the rest for settlements. */
  private static final long RESERVE_BYTES = StorageSettings.DEFAULT.reserveBytes();

  private record Size(long bytes, int calls) {}

  private final Path folder;
  private final LongSupplier freeDiskBytes;
  private final SequencedMap<Path, Size> ring = new LinkedHashMap<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong calls = new AtomicLong();
  private boolean isLastChance;

  FollowUpFiles(Path folder, LongSupplier freeDiskBytes) throws IOException {
    this.folder = folder;
    this.freeDiskBytes = freeDiskBytes;
    if (!Files.notExists(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
        for (Path file : files) {
          putLast(file, new Size(Files.size(file) + BLOCK_BYTES, 1));
        }
      }
    }
  }

  long bytes() {
    return bytes.get();
  }

  /** A file of an earlier run counts as one call until it has been read. */
  long calls() {
    return calls.get();
  }

  int count() {
    return ring.size();
  }

  Path first() {
    return ring.firstEntry().getKey();
  }

  /** Moves it to the back of the ring. Throws an unchecked exception if it is damaged. */
  List<FollowUp> read(Path file) throws IOException {
    Size size = ring.getOrDefault(file, new Size(0, 0));
    putLast(file, size);
    List<FollowUp> batch = FollowUpText.read(Files.readAllBytes(file));
    putLast(file, new Size(size.bytes, batch.size()));
    return batch;
  }

  void append(List<FollowUp> batch) throws IOException {
    if (bytes.get() >= MOST_BYTES) {
      throw new IOException(folder + " has reached its bound of 1 GiB");
    } else if (freeDiskBytes.getAsLong() < bytesToLeaveFree()) {
      throw new IOException(folder + " may take no more of a disk that is nearly full");
    }
    write(batch);
  }

  /** Keeps only those of the files' calls. It frees room, so no bound holds it back. */
  void replace(List<Path> files, List<FollowUp> left, int mostPerFile) throws IOException {
    for (int from = 0; from < left.size(); from += mostPerFile) {
      write(left.subList(from, Math.min(from + mostPerFile, left.size())));
    }
    for (Path file : files) {
      Files.deleteIfExists(file);
      forget(file);
    }
  }

  /** Takes a damaged file out of the ring, and keeps it for a person to look at. */
  void setAside(Path file) throws IOException {
    forget(file);
    if (Files.exists(file)) {
      Files.move(file, file.resolveSibling(file.getFileName() + ".damaged"));
    }
  }

  /** At a stop, calls can wait in memory no longer, so they may take the disk's last room. */
  void noteLastChance() {
    isLastChance = true;
  }

  /**
   * The files may borrow a quarter of the reserve, or of what is left of it. Any more must leave
   * room to decide their calls, since nothing else makes them go.
   */
  private long bytesToLeaveFree() {
    if (bytes.get() >= RESERVE_BYTES / 4) {
      return 2 * RESERVE_BYTES;
    }
    return isLastChance ? 0 : Math.min(LEAST_FREE_BYTES + 3 * bytes.get(), RESERVE_BYTES / 2);
  }

  private void write(List<FollowUp> batch) throws IOException {
    String text = FollowUpText.of(batch);
    Path file = DurableFiles.createFolder(folder).resolve(UUID.randomUUID() + SUFFIX);
    try {
      DurableFiles.replace(file, text);
    } finally {
      Files.deleteIfExists(DurableFiles.draftOf(file));
    }
    putLast(file, new Size(text.length() + BLOCK_BYTES, batch.size()));
  }

  private void putLast(Path file, Size size) {
    Size before = ring.putLast(file, size);
    bytes.addAndGet(size.bytes - (before == null ? 0 : before.bytes));
    calls.addAndGet(size.calls - (before == null ? 0 : before.calls));
  }

  private void forget(Path file) {
    putLast(file, new Size(0, 0));
    ring.remove(file);
  }
}
