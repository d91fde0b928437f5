package io.tallyhall.cli.backup;

import io.tallyhall.api.RecordKey;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.ImageMerger;
import io.tallyhall.ledger.backup.LoggedChange;
import io.tallyhall.ledger.backup.MergeInput;
import io.tallyhall.ledger.backup.MergeReport;
import io.tallyhall.ledger.backup.RoughLogs;
import io.tallyhall.ledger.backup.WorkLine;
import io.tallyhall.ledger.backup.WorkLog;
import java.io.IOException;
import java.util.List;

/**
 * Merges a backup again with the other times that {@link RoughLogs} allow. Nothing of it is loaded.
 *
 * @param records the backup's records of the logs' keys
 */
record RoughTimeCheck(
    BackupReader backup, MergeInput input, List<RestoreItem.OfRecord> records, RoughLogs logs) {

  void nameDoubts(List<WorkLine> work, MergeReport report) throws IOException {
    MergeReport asWritten = merge(work, input.changes());
    logs.compare(asWritten, merge(logs.lateWork(), input.changes()), endMs(), report);
    MergeReport lateChanges = merge(logs.workWithLateRefunds(), logs.lateChanges());
    logs.compare(asWritten, lateChanges, endMs(), report);
    logs.addDoubts(asWritten, lateChanges, report);
  }

  /** All merges end together, so that the same holds and credit have expired in each. */
  private long endMs() {
    return Math.max(input.timeMs(), logs.latestMs());
  }

  private MergeReport merge(List<WorkLine> lines, List<LoggedChange> changes) throws IOException {
    WorkLog work = new WorkLog(lines, RecordKey::of);
    changes.forEach(work::want);
    records.forEach(work::note);
    ImageMerger merger =
        new ImageMerger(
            new MergeInput(
                work,
                changes,
                input.lostKeys(),
                input.forgottenThroughMs(),
                endMs(),
                input.calendar(),
                input.clockErrorMs(),
                input.otherZoneRules(),
                input.nowMs()));
    logs.watch(merger.report());
    backup.merge(merger, "checked", _ -> {});
    return merger.report();
  }
}
