package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Sha256;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.billing.BadRows;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.Fallback;
import io.tallyhall.restore.ImageMerger;
import io.tallyhall.restore.KeyUses;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.MergeInput;
import io.tallyhall.restore.MergeReport;
import io.tallyhall.restore.WorkLog;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * What a restore will load, worked out with no cluster. The same backup and logs always give the
 * same items, and loading an item again changes nothing, so no line can be billed twice.
 *
 * @param id differs for other work, which the ranges then refuse to mix with this
 * @param fallbacks for the workspaces that cannot be restored whole
 */
record RestorePlan(long id, MergeInput input, MergeReport report, Map<String, Fallback> fallbacks) {

  static RestorePlan of(ClusterAccess cluster, BackupReader backup, Restore.Options options)
      throws IOException {
    BackupManifest manifest = backup.manifest();
    WorkLog logged = new WorkLog(options.work(), RecordKey::of);
    options.changes().forEach(logged::want);
    List<RestoreItem.OfRecord> records =
        logged.isEmpty() ? List.of() : recordsFor(cluster, backup, logged);
    long keptMs =
        Math.max(manifest.retentionMs(), NodeSettings.MIN_RETENTION_MS) + RecordStore.MARGIN_MS;
    WorkLog work =
        new KeyUses(options.work(), records, RecordKey::of, keptMs, manifest.beganAtMs())
            .logOf(logged, records);
    MergeInput dated =
        new MergeInput(
            work,
            List.copyOf(options.changes()),
            backup.lostKeys(),
            manifest.forgottenThroughMs(),
            options.dates().mapToLong(Map.Entry::getValue).reduce(manifest.newestMs(), Math::max),
            new NodeCalendar(options.zones())::periodWithin,
            options.clockErrorMs(),
            requireNonNullElse(manifest.zoneRules(), List.<String>of()).stream()
                .filter(edition -> !edition.equals(options.zones().edition()))
                .toList(),
            options.nowMs(),
            options.slacksMs());
    // Merging adds lines to the log, but only for the workspaces of this command's part.
    long id = idOf(backup, logged, with(dated, options.limits()));
    MergeInput input = with(dated, asAnImportSendsThem(options.limits(), backup, dated));
    Map<String, Fallback> fallbacks = new HashMap<>();
    while (true) {
      ImageMerger trial = new ImageMerger(input, fallbacks);
      backup.merge(trial, "checked", _ -> {});
      if (trial.report().failures().isEmpty()) {
        return new RestorePlan(id, input, trial.report(), fallbacks);
      }
      fallbacks.putAll(trial.report().failures());
    }
  }

  private static MergeInput with(MergeInput dated, List<LimitRow> rows) {
    List<LoggedChange> changes = new ArrayList<>(dated.changes());
    rows.forEach(row -> changes.add(ChangeLine.undated(row.place(), row.toPut(null))));
    return dated.with(changes);
  }

  /** An import asks the cluster for what some rows leave out, and this asks a trial merge. */
  private static List<LimitRow> asAnImportSendsThem(
      List<LimitRow> rows, BackupReader backup, MergeInput dated) throws IOException {
    Set<String> asked =
        rows.stream()
            .filter(row -> row.needsAZone() || row.mayLoseItsMeter())
            .map(LimitRow::workspace)
            .collect(Collectors.toSet());
    if (asked.isEmpty()) {
      return rows;
    }
    Map<String, LimitSet> found = new HashMap<>();
    ImageMerger trial = new ImageMerger(dated, Map.of());
    trial.tellLimitsTo(
        (workspace, limits) -> {
          if (asked.contains(workspace)) {
            found.put(workspace, limits);
          }
        });
    backup.merge(trial, "read", _ -> {});
    return rows.stream()
        .map(
            row -> {
              LimitSet limits = found.getOrDefault(row.workspace(), LimitSet.EMPTY);
              Limit live = limits.live(row.name());
              return row.sentTo(
                  limits.settings().view().timeZone(), live == null ? null : live.spec());
            })
        .toList();
  }

  /**
   * Reads many files at once, and gives what they have in their order, so that every run agrees.
   */
  private static List<RestoreItem.OfRecord> recordsFor(
      ClusterAccess cluster, BackupReader backup, WorkLog work) throws IOException {
    List<RecordsFile> files = backup.soundKeyFiles();
    Map<String, List<RestoreItem.OfRecord>> found = new ConcurrentHashMap<>();
    cluster.forEach(
        files,
        BackupReader.FILES_AT_ONCE,
        file -> {
          List<RestoreItem.OfRecord> records = new ArrayList<>();
          backup.readKeys(
              file,
              _ -> true,
              (position, stored) -> {
                var record =
                    RestoreItem.OfRecord.of(
                        position, stored.endedAtMs(), new ByteReader(stored.payload()));
                if (work.mayNote(record)) {
                  records.add(record);
                } else {
                  work.passOver(record);
                }
              });
          found.put(file.file(), records);
        });
    return files.stream().flatMap(file -> requireNonNull(found.get(file.file())).stream()).toList();
  }

  static void requireNone(List<String> problems) {
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was changed", problems);
    }
  }

  private static long idOf(BackupReader backup, WorkLog logged, MergeInput input) {
    long backupId = backup.manifest().id();
    if (logged.isEmpty() && input.changes().isEmpty()) {
      return backupId;
    }
    MessageDigest digest = Sha256.newDigest();
    logged.encode(digest::update);
    ByteWriter rest =
        new ByteWriter().fixed64(backupId).varint(input.timeMs()).varint(input.clockErrorMs());
    input.changes().forEach(change -> change.write(rest));
    backup.damagedKeyFiles().forEach(file -> rest.string(file.file()));
    return ByteBuffer.wrap(digest.digest(rest.toArray())).getLong() | 1;
  }
}
