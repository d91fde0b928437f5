package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/** Whole data folders. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      PathUtils.deleteDirectory(folder);
    }
  }

  /** Keeps the folder itself, which may be a mount point. */
  static void empty(Path folder) throws IOException {
    PathUtils.cleanDirectory(folder);
  }

  static void copy(Path from, Path to) throws IOException {
    PathUtils.copyDirectory(from, to);
  }
}
