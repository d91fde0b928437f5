package io.tallyhall.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that keeps a copy of a folder out, at any address but its original's. A node's lanes
 * share it.
 */
final class CopyMark {
  static final String FILE = "copy";

  /** A full disk must not put off for long what follows a save. */
  static final Retry.Policy SAVE_POLL = Retry.Policy.every(10).within(1_000);

  private static final Logger LOG = LoggerFactory.getLogger(CopyMark.class);

  private final Environment environment;
  private final Disk folder;
  private final NodeFile file;
  private final boolean found;

  /** Blocks. */
  CopyMark(Environment environment, Disk folder, NodeFile file) throws IOException {
    this.environment = environment;
    this.folder = folder;
    this.file = file;
    boolean exists = folder.list().contains(FILE);
    this.found = exists && file.content().hasMoved();
    if (exists && !found) {
      // In its original's place, it is an old disk like any other.
      folder.delete(FILE);
    }
  }

  boolean wasFound() {
    return found;
  }

  /** {@code done} runs even if the disk is full. */
  void write(String originalsAddress, String proof, Runnable done) {
    Retry.run(
        environment.timers(),
        SAVE_POLL,
        retry -> {
          if (file.content().hasMoved()) {
            write(proof, done);
          } else {
            file.saveHome(originalsAddress);
            retry.again();
          }
        },
        done);
  }

  private void write(String proof, Runnable done) {
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              synchronized (folder) {
                PieceFile.write(folder, FILE, proof.getBytes(UTF_8));
              }
              return proof;
            },
            _ -> done.run(),
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              LOG.warn("Could not mark this folder as a copy: {}", failure.toString());
              done.run();
            });
  }
}
