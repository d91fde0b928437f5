package io.tallyhall.cli.backup;

import io.tallyhall.restore.MergeReport;
import io.tallyhall.restore.MergeReport.Fate;

/**
 * How many keys of the callers' work met each {@link Fate}.
 *
 * @param otherAmounts those of {@code inBackup} that the backup has billed with other amounts
 */
public record WorkSummary(
    int billed, int inBackup, int otherAmounts, int olderThanKeys, int inDoubt) {
  static WorkSummary of(MergeReport report) {
    return new WorkSummary(
        report.lines(Fate.BILLED),
        report.lines(Fate.IN_BACKUP) + report.lines(Fate.IN_BACKUP_OTHERWISE),
        report.lines(Fate.IN_BACKUP_OTHERWISE),
        report.lines(Fate.OLDER_THAN_KEYS),
        report.lines(Fate.IN_DOUBT));
  }
}
