package io.tallyhall.cli.backup;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds, for its user. Instants are RFC 3339.
 *
 * @param completeUntil what was acknowledged before this is in it, apart from {@code salvaged}
 * @param salvaged the stretches of the keyspace that had no majority
 */
public record BackupSummary(
    String completeUntil, int ranges, long recordBytes, int tokens, List<Salvaged> salvaged) {
  /**
   * @param source "survivor", "damaged_survivor", "earlier_backup" or "lost"
   * @param lastEntry decisions after this are missing; null if all are
   */
  public record Salvaged(String first, String last, String source, @Nullable String lastEntry) {}

  static BackupSummary of(BackupManifest manifest) {
    return new BackupSummary(
        Instant.ofEpochMilli(manifest.beganAtMs()).toString(),
        manifest.parts().size(),
        manifest.records().stream().mapToLong(BackupManifest.RecordsFile::bytes).sum(),
        manifest.tokens().size(),
        manifest.salvagedParts().stream().map(BackupSummary::describe).toList());
  }

  private static Salvaged describe(BackupManifest.Part part) {
    return new Salvaged(
        part.bounds().first().toString(),
        part.bounds().last().toString(),
        part.source().name().toLowerCase(Locale.ROOT),
        part.timeMs() == 0 ? null : Instant.ofEpochMilli(part.timeMs()).toString());
  }
}
