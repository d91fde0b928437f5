package io.tallyhall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A spool's files. None ever changes, so whoever has settled one may delete it. */
final class SpoolFolder {
  static final long REFUSED_MS = 60_000;
  private static final int MAX_TAKEN = 10_000;

  /**
   * A younger file probably has a process that will replace it. Settling it too only adds a row.
   */
  private static final long LEFT_MS = 5_000;

  private final Path path;

  /** The files that this process has written or is settling. */
  private final Set<Path> taken = ConcurrentHashMap.newKeySet();

  private final Map<Path, Long> retryAtMs = new HashMap<>();

  /** Each new file, with the one that it replaces. */
  private Map<Path, @Nullable Path> unsynced = new HashMap<>();

  private final Executor syncer;
  private final BiConsumer<String, Object> log;

  SpoolFolder(Path path, Executor syncer, BiConsumer<String, Object> log) {
    this.syncer = syncer;
    this.log = log;
    this.path = path.toAbsolutePath();
    try {
      if (!Files.isWritable(Files.createDirectories(this.path))) {
        throw new IOException("it cannot be written");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the spool " + path + " cannot be used", e);
    }
  }

  /** It outlasts a kill at once, and a power cut as soon as the other thread has synced it. */
  Path write(String text, @Nullable Path replaces) throws IOException {
    String name = TallyhallClient.newKey();
    Path draft = path.resolve(name + ".draft");
    Path file = path.resolve(name + ".json");
    try {
      Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      delete(draft);
      throw e;
    }
    taken.add(file);
    synchronized (this) {
      if (unsynced.isEmpty()) {
        syncer.execute(this::syncAll);
      }
      unsynced.put(file, replaces);
    }
    return file;
  }

  CompletableFuture<Void> synced() {
    return CompletableFuture.runAsync(() -> {}, syncer);
  }

  private void syncAll() {
    Map<Path, @Nullable Path> written;
    synchronized (this) {
      written = unsynced;
      unsynced = new HashMap<>();
    }
    Set<@Nullable Path> replaced = new HashSet<>(written.values());
    for (Path file : written.keySet()) {
      if (!replaced.contains(file)) {
        sync(file, StandardOpenOption.WRITE);
      }
    }
    // Windows cannot sync a folder.
    if (File.separatorChar == '/') {
      sync(path, StandardOpenOption.READ);
    }
    replaced.forEach(this::delete);
  }

  private void sync(Path file, StandardOpenOption mode) {
    try (FileChannel channel = FileChannel.open(file, mode)) {
      channel.force(true);
    } catch (NoSuchFileException settled) {
      taken.remove(file);
    } catch (IOException e) {
      log.accept(file + " may not outlast a power cut", e);
    }
  }

  /** One that stays is settled again, which bills nothing. */
  void delete(@Nullable Path file) {
    if (file != null) {
      var unused = file.toFile().delete();
      taken.remove(file);
    }
  }

  /** Says whether it was refused before. */
  boolean refused(Path file) {
    taken.remove(file);
    return retryAtMs.put(file, ClientThread.nowMs() + REFUSED_MS) != null;
  }

  /** Takes up what other processes have left, and refused bills again. */
  void scan(BiConsumer<String, Path> take) {
    Set<Path> files = new HashSet<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(path, "*.json")) {
      all.forEach(files::add);
    } catch (IOException | DirectoryIteratorException gone) {
      return;
    }
    retryAtMs.keySet().retainAll(files);
    for (Path file : files) {
      if (taken.size() < MAX_TAKEN && !taken.contains(file) && isDue(file)) {
        try {
          take.accept(new String(Files.readAllBytes(file), UTF_8), file);
          taken.add(file);
        } catch (IOException settledByAnother) {
          retryAtMs.remove(file);
        }
      }
    }
  }

  private boolean isDue(Path file) {
    return retryAtMs.getOrDefault(file, Long.MIN_VALUE) <= ClientThread.nowMs()
        && System.currentTimeMillis() - file.toFile().lastModified() > LEFT_MS;
  }
}
