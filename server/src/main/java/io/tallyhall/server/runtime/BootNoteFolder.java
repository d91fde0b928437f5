package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallyhall.platform.BootNote;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One user's boot notes, a file for each node identity, in a private folder on a tmpfs. */
public final class BootNoteFolder implements BootNote.Shelf {
  /** Each takes one page of memory. */
  static final int MAX_NOTES = 1_024;

  private static final Logger LOG = LoggerFactory.getLogger(BootNoteFolder.class);
  private static final Path USUAL_TMPFS = Path.of("/dev/shm");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final long TMPFS_MAGIC = 0x01021994;
  private static final int STATFS_WORDS = 32;

  private final Path folder;

  /** Those of this process's lanes. To open and close one again would end its lock. */
  private final Set<Path> own = new HashSet<>();

  /** A note counts only for the same boot, data folder and address. A copy elsewhere is a trial. */
  private final UUID setting;

  BootNoteFolder(Path tmpfs, String bootId, Path data, String address) throws IOException {
    requireTmpfs(tmpfs);
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    folder = tmpfs.resolve("tallyhall-" + user);
    try {
      Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    } catch (FileAlreadyExistsException _) {
      if (!user.equals(Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS))
          || !PRIVATE.equals(Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS))) {
        throw new IOException(folder + " is not this user's alone");
      }
    }
    String text = String.join("\n", bootId, data.toRealPath().toString(), address);
    setting = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }

  /**
   * @param tmpfs null for the usual one, which a machine may lack
   */
  public static BootNote.Shelf on(@Nullable Path tmpfs, Path data, String address) {
    try {
      String bootId = Files.readString(BOOT_ID);
      return new BootNoteFolder(tmpfs == null ? USUAL_TMPFS : tmpfs, bootId, data, address);
    } catch (IOException e) {
      if (tmpfs != null) {
        throw new IllegalArgumentException("--boot-notes cannot be used: " + describe(e), e);
      }
      warn(e);
      return BootNote.Shelf.NONE;
    }
  }

  @Override
  public synchronized BootNote open(long node) {
    Path file = folder.resolve(Long.toString(node));
    FileChannel channel = null;
    try {
      if (Files.notExists(file)) {
        makeRoom();
      }
      channel = FileChannel.open(file, CREATE, READ, WRITE);
      if (!lock(channel)) {
        throw new IOException("another process runs as this node, and has " + file);
      }
      LOG.info("The boot note is {}", file);
      own.add(file);
      return new BootNoteFile(channel, setting);
    } catch (IOException e) {
      warn(e);
      close(channel);
      return BootNote.NONE;
    }
  }

  /** A wiped folder leaves its note behind, so those that have been unused for longest go. */
  private void makeRoom() throws IOException {
    List<Path> oldestFirst;
    try (Stream<Path> files = Files.list(folder)) {
      oldestFirst =
          files
              .filter(file -> !own.contains(file))
              .map(file -> Map.entry(file, file.toFile().lastModified()))
              .sorted(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey)
              .toList();
    }
    int excess = oldestFirst.size() + 1 - MAX_NOTES;
    for (int next = 0; excess > 0 && next < oldestFirst.size(); next++) {
      excess -= deleteUnlessInUse(oldestFirst.get(next)) ? 1 : 0;
    }
  }

  private static boolean deleteUnlessInUse(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      if (!lock(channel)) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        return false;
      }
      Files.delete(file);
    } catch (NoSuchFileException _) {
      // Another node was making room too.
    }
    return true;
  }

  private static boolean lock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Anything else could be put back together with an old data folder. */
  private static void requireTmpfs(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_LONG, STATFS_WORDS);
      Libc.STATFS.call(arena.allocateFrom(path.toRealPath().toString()), status);
      if (status.get(JAVA_LONG, 0) != TMPFS_MAGIC) {
        throw new IOException(path + " is not on a tmpfs");
      }
    }
  }

  private static void close(@Nullable FileChannel channel) {
    try (channel) {
      // That ends its lock.
    } catch (IOException e) {
      LOG.debug("Could not close a boot note", e);
    }
  }

  private static void warn(IOException cause) {
    LOG.warn(
        "This node keeps no boot note, so its next start has to hear from all its peers: {}",
        describe(cause));
  }

  private static String describe(IOException cause) {
    return switch (cause) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> denied.getFile() + " may not be written";
      default -> String.valueOf(cause.getMessage());
    };
  }
}
