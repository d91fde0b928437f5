package io.tallyhall.cli.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The backups in one folder, which share their files of keys. */
final class Generations {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  /**
   * One backup. It has all that was acknowledged before {@code beganAtMs}, and no decision from
   * after {@code newestMs}.
   *
   * @param manifest the name of that file
   * @param takenAtMs by its newest range, since one that has stopped holds {@code beganAtMs} back
   */
  record Generation(
      String manifest, long id, long beganAtMs, long takenAtMs, long newestMs, List<String> files) {
    static Generation of(String name, BackupManifest manifest) {
      return new Generation(
          name,
          manifest.id(),
          manifest.beganAtMs(),
          manifest.newestMs(),
          manifest.endedAtMs(),
          manifest.files());
    }

    Restore.Generation describe() {
      return new Restore.Generation(
          Instant.ofEpochMilli(beganAtMs).toString(), Instant.ofEpochMilli(newestMs).toString());
    }
  }

  static final Comparator<Generation> OLDEST_FIRST =
      Comparator.comparingLong(Generation::takenAtMs).thenComparingLong(Generation::newestMs);

  private Generations() {}

  /**
   * Of the earlier backups, oldest first: the last, and the first of each hour that reaches into
   * the {@code keepMs} before {@code nowMs}. A count alone would reach back only minutes if runs
   * are frequent.
   */
  static List<Generation> kept(List<Generation> earlier, long nowMs, long keepMs) {
    List<Generation> kept = new ArrayList<>();
    Set<Long> hours = new HashSet<>();
    for (Generation each : earlier) {
      long hour = each.takenAtMs() / HOUR_MS;
      boolean hourly = hour >= (nowMs - keepMs) / HOUR_MS && hours.add(hour);
      if (keepMs > 0 && (hourly || each.equals(earlier.getLast()))) {
        kept.add(each);
      }
    }
    return kept;
  }
}
