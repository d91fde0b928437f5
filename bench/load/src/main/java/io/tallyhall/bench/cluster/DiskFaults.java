package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Real harm to the data folder of a node on this machine. */
public final class DiskFaults {
  private static final int DAMAGE_OFFSET = 300;
  private static final long MAX_FILLED_BYTES = 4L << 30;
  private static final Duration NOTICE_FULL = Duration.ofSeconds(60);
  private static final Duration STOP_AFTER_FAILED_SYNC = Duration.ofSeconds(20);
  private static final Pattern FULL = Pattern.compile("disk is full|No room");

  private final TargetProcess node;

  public DiskFaults(TargetProcess node) {
    this.node = node;
  }

  public void copy() throws IOException, InterruptedException {
    node.backUp(oldCopy());
  }

  /** Restarts the node with the disk that {@link #copy} kept, and deletes that copy. */
  public void restore() throws IOException {
    if (!Files.isDirectory(oldCopy())) {
      throw new IOException("copy_disk has not copied " + node.data);
    }
    node.restore(oldCopy());
    Folders.delete(oldCopy());
  }

  /** Kills the node, overwrites a few bytes of each file with that prefix, and restarts it. */
  public void damage(String prefix) throws IOException {
    node.kill();
    List<Path> files;
    try (Stream<Path> all = Files.walk(node.data)) {
      files = all.filter(it -> it.getFileName().toString().startsWith(prefix)).toList();
    }
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(StandardCharsets.UTF_8.encode("rotten"), DAMAGE_OFFSET);
      }
    }
    node.restart();
    if (files.isEmpty()) {
      throw new IOException("there is no " + prefix + " file to damage");
    }
  }

  /** Keeps the disk full for that long after the node has logged that it is. */
  public void fill(Duration time) throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(node.data);
    if (store.equals(Files.getFileStore(node.log)) || store.getTotalSpace() > MAX_FILLED_BYTES) {
      throw new IOException(node.data + " must be a file system of its own, of at most 4 GiB");
    }
    int logged = Files.readString(node.log).length();
    Path filler = node.data.resolve("filler");
    try {
      writeUntilFull(filler);
      Poll.until(
          NOTICE_FULL,
          () ->
              FULL.matcher(Files.readString(node.log)).find(logged)
                  ? Optional.empty()
                  : Optional.of("the node has not logged a full disk"));
      Thread.sleep(time);
    } finally {
      Files.deleteIfExists(filler);
    }
  }

  /** Has every sync fail, through strace, and waits for the node to stop by itself. */
  public void failSyncs() throws IOException, InterruptedException {
    Process strace =
        new ProcessBuilder(
                "strace",
                "-fq",
                "--output=/dev/null",
                "--trace=fdatasync",
                "--inject=fdatasync:error=EIO",
                "--attach=" + node.pid())
            .inheritIO()
            .start();
    try {
      Poll.until(
          STOP_AFTER_FAILED_SYNC,
          () -> node.isRunning() ? Optional.of("the node still runs") : Optional.empty());
    } finally {
      strace.destroy();
    }
  }

  private Path oldCopy() {
    return node.data.resolveSibling(node.data.getFileName() + ".old-copy");
  }

  private static void writeUntilFull(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      byte[] block = new byte[4 << 10];
      while (true) {
        try {
          out.write(block);
        } catch (IOException full) {
          return;
        }
      }
    }
  }
}
