package io.tallyhall.cli.backup;

import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
      String manifest,
      long id,
      long beganAtMs,
      long takenAtMs,
      long newestMs,
      long provedAtMs,
      List<String> files) {
    static Generation of(String name, BackupManifest manifest) {
      return new Generation(
          name,
          manifest.id(),
          manifest.beganAtMs(),
          manifest.newestMs(),
          manifest.endedAtMs(),
          manifest.lastProvedMs(),
          manifest.files());
    }

    private long hour() {
      return takenAtMs / HOUR_MS;
    }

    private boolean isProvedInItsHour() {
      return provedAtMs / HOUR_MS == hour();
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
   * are frequent. An hour's first proved backup is preferred, since it names far fewer files than a
   * quick round's.
   */
  static List<Generation> kept(List<Generation> earlier, long nowMs, long keepMs) {
    Map<Long, Generation> hourly = new HashMap<>();
    for (Generation each : earlier) {
      if (each.hour() >= (nowMs - keepMs) / HOUR_MS) {
        hourly.merge(
            each.hour(),
            each,
            (first, later) ->
                later.isProvedInItsHour() && !first.isProvedInItsHour() ? later : first);
      }
    }
    return earlier.stream()
        .filter(each -> keepMs > 0)
        .filter(each -> each.equals(hourly.get(each.hour())) || each.equals(earlier.getLast()))
        .toList();
  }
}
