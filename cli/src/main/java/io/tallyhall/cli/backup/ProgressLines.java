package io.tallyhall.cli.backup;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Prints at most one line a second. Any thread may use it. */
final class ProgressLines {
  private static final long INTERVAL_MS = 1_000;

  private final ClusterAccess cluster;
  private final Consumer<String> out;
  private long printedMs;

  ProgressLines(ClusterAccess cluster, Consumer<String> out) {
    this.cluster = cluster;
    this.out = out;
    printedMs = cluster.millis();
  }

  synchronized void update(Supplier<String> line) {
    if (cluster.millis() - printedMs >= INTERVAL_MS) {
      printedMs = cluster.millis();
      out.accept(line.get());
    }
  }

  /** However soon after the last. */
  void print(String line) {
    out.accept(line);
  }

  static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
  }
}
