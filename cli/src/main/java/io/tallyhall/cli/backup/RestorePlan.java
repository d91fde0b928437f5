package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Sha256;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.billing.BadRows;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.Fallback;
import io.tallyhall.restore.ImageMerger;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.MergeInput;
import io.tallyhall.restore.MergeReport;
import io.tallyhall.restore.WorkLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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
    WorkLog work = new WorkLog(options.work(), RecordKey::of);

    options.changes().forEach(work::want);
    List<RestoreItem.OfRecord> records =
        work.isEmpty() ? List.of() : recordsFor(cluster, backup, work);
    records.forEach(work::note);
    BackupManifest manifest = backup.manifest();
    List<LoggedChange> changes = new ArrayList<>(options.changes());
    options.limits().forEach(row -> changes.add(ChangeLine.undated(row.place(), row.toPut(null))));
    MergeInput input =
        new MergeInput(
            work,
            changes,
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
    long id = idOf(backup, input);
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

  private static long idOf(BackupReader backup, MergeInput input) {
    long backupId = backup.manifest().id();
    if (input.work().isEmpty() && input.changes().isEmpty()) {
      return backupId;
    }
    MessageDigest digest = Sha256.newDigest();
    input.work().encode(digest::update);
    ByteWriter rest =
        new ByteWriter().fixed64(backupId).varint(input.timeMs()).varint(input.clockErrorMs());
    input.changes().forEach(change -> change.write(rest));
    backup.damagedKeyFiles().forEach(file -> rest.string(file.file()));
    return ByteBuffer.wrap(digest.digest(rest.toArray())).getLong() | 1;
  }
}
