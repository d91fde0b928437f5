package io.tallyhall.cli.backup;

import java.io.IOException;

/** Keeps all of a run's reading to one rate, and counts what it copied. */
final class ReadPace {
  /** A page costs a node work, even if it leaves out all its records as copied before. */
  private static final int LEAST_PAGE_BYTES = 128 << 10;

  private final ClusterAccess cluster;
  private final long bytesPerSecond;
  private final Runnable onPage;
  private double nextPageMs;
  private long copiedBytes;

  ReadPace(ClusterAccess cluster, long bytesPerSecond, Runnable onPage) {
    this.cluster = cluster;
    this.bytesPerSecond = bytesPerSecond;
    this.onPage = onPage;
    nextPageMs = (double) cluster.millis();
  }

  long copiedBytes() {
    return copiedBytes;
  }

  /** Time that was lost is not made up for, since that would be a burst. */
  void afterPage(long bytes) throws IOException {
    copiedBytes += bytes;
    onPage.run();
    long nowMs = cluster.millis();
    nextPageMs =
        Math.max(
            (double) nowMs, nextPageMs + 1e3 * Math.max(bytes, LEAST_PAGE_BYTES) / bytesPerSecond);
    cluster.pause((long) nextPageMs - nowMs);
  }
}
