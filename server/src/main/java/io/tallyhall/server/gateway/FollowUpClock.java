package io.tallyhall.server.gateway;

import io.tallyhall.api.bytes.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Estimates the cluster's time, by which a range judges a record's age, during an outage too. */
final class FollowUpClock {
  private static final String NOTE = "time";
  private static final long NOTE_EVERY_MS = 600_000;

  private final Path folder;
  private volatile long notedMs;
  private volatile long aheadOfMonotonicMs;
  private volatile boolean isSet;

  FollowUpClock(Path folder) {
    this.folder = folder;
    try {
      notedMs = CheckedFiles.read(folder.resolve(NOTE)).fixed64();
    } catch (IOException | RuntimeException missingOrDamaged) {
      notedMs = 0;
    }
  }

  void set(long clusterMs) {
    aheadOfMonotonicMs = clusterMs - monotonicMs();
    isSet = true;
  }

  /** Whether this run has ever learnt the time. */
  boolean isSet() {
    return isSet;
  }

  /** A machine may boot with its clock far behind, but the cluster's time never goes back. */
  long nowMs() {
    return isSet
        ? monotonicMs() + aheadOfMonotonicMs
        : Math.max(System.currentTimeMillis(), notedMs);
  }

  /** Leaves the time to the next run. Waits for the disk. */
  void noteIfDue() throws IOException {
    if (isSet && Math.abs(nowMs() - notedMs) >= NOTE_EVERY_MS) {
      long nowMs = nowMs();
      CheckedFiles.write(folder, NOTE, new ByteWriter().fixed64(nowMs));
      notedMs = nowMs;
    }
  }

  private static long monotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
