package io.tallyhall.cli.backup;

import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Picks the old files that a run reads again. Each has its own time of day, so all are read daily.
 */
final class Rotation {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

  /** So much takes no time to speak of, and covers a small folder in every run. */
  private static final long LEAST_BYTES = 64 << 20;

  private Rotation() {}

  /** The names of those whose turn has come between the last run and this one. */
  static Set<String> due(List<RecordsFile> files, long lastMs, long nowMs) {
    ToLongFunction<RecordsFile> waitMs = file -> waitMs(file.file(), lastMs);
    Set<String> due = new HashSet<>();
    long bytes = 0;
    for (RecordsFile file : files.stream().sorted(Comparator.comparingLong(waitMs)).toList()) {
      if (bytes >= LEAST_BYTES && !isDue(file.file(), lastMs, nowMs)) {
        break;
      }
      due.add(file.file());
      bytes += file.bytes();
    }
    return due;
  }

  static boolean isDue(String file, long lastMs, long nowMs) {
    return waitMs(file, lastMs) <= nowMs - lastMs;
  }

  private static long waitMs(String file, long lastMs) {
    return Math.floorMod(new SplittableRandom(file.hashCode()).nextLong(DAY_MS) - lastMs, DAY_MS);
  }
}
