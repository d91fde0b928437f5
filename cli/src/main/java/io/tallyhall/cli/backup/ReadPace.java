package io.tallyhall.cli.backup;

import java.io.IOException;

/** Keeps all of a run's reading to one rate, and counts what it copied. Thread-safe. */
final class ReadPace {
  /** A chunk costs a node work, even if it leaves out all its records as copied before. */
  private static final int LEAST_CHUNK_BYTES = 128 << 10;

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

  synchronized long copiedBytes() {
    return copiedBytes;
  }

  void afterPage(long bytes, int chunks) throws IOException {
    long pauseMs = count(bytes, Math.max(1L, chunks) * LEAST_CHUNK_BYTES);
    onPage.run();
    cluster.pause(pauseMs);
  }

  /** Time that was lost is not made up for, since that would be a burst. */
  private synchronized long count(long bytes, long leastBytes) {
    copiedBytes += bytes;
    long nowMs = cluster.millis();
    nextPageMs =
        Math.max((double) nowMs, nextPageMs + 1e3 * Math.max(bytes, leastBytes) / bytesPerSecond);
    return (long) nextPageMs - nowMs;
  }
}
