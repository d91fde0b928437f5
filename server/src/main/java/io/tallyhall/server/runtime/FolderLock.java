package io.tallyhall.server.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a second process out of a folder. A lock is on a file, and so ends with its deletion. */
final class FolderLock implements Closeable {
  static final String NAME = ".lock";

  private static final Logger LOG = LoggerFactory.getLogger(FolderLock.class);
  private static final long CHECK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How long a node that runs in the folder is given to take its deleted lock again. */
  private static final long GRACE_NANOS = 5 * CHECK_EVERY_NANOS;

  /** Every node's folder has it. */
  private static final String SIGN_OF_A_NODE = "node-1";

  private final Path folder;
  private final Path file;
  private @Nullable FileChannel channel;
  private @Nullable Object lockedFile;
  private volatile boolean held = true;

  FolderLock(Path folder) throws IOException {
    this.folder = folder;
    file = folder.resolve(NAME);
    if (Files.notExists(file) && !Files.notExists(folder.resolve(SIGN_OF_A_NODE))) {
      LockSupport.parkNanos(GRACE_NANOS);
    }
    take();
    require();
  }

  void require() throws IOException {
    if (!held) {
      throw new IOException("another process is using " + folder);
    }
  }

  /** On a thread of its own, since a disk that hangs must hold up nothing else. */
  void guard() {
    Thread.ofPlatform()
        .name("folder-lock")
        .daemon()
        .start(
            () -> {
              while (takeAgainIfDeleted()) {
                LockSupport.parkNanos(CHECK_EVERY_NANOS);
              }
            });
  }

  /** False once the lock is closed or lost. */
  synchronized boolean takeAgainIfDeleted() {
    try {
      if (channel != null && (lockedFile == null || !lockedFile.equals(fileAtTheName()))) {
        take();
        LOG.error("{} vanished from the data folder; locked again: {}", NAME, held);
      }
    } catch (IOException e) {
      LOG.debug("Could not check {}, and will try again", file, e);
    }
    return channel != null;
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private void take() throws IOException {
    FileChannel opened = FileChannel.open(file, CREATE, WRITE);
    close();
    channel = opened;
    lockedFile = null;
    if (opened.tryLock() == null) {
      held = false;
      close();
    }
    lockedFile = fileAtTheName();
  }

  private @Nullable Object fileAtTheName() throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }
}
