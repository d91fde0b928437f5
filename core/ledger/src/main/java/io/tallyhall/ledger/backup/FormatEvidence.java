package io.tallyhall.ledger.backup;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the images so far and the log say of the old cluster's formats. The calls of a lost home are
 * made again from the first, so there the time before any image matters too.
 */
final class FormatEvidence {
  private static final MergeReport.Undetermined UNDATED_UPGRADE =
      new MergeReport.Undetermined(
          "*",
          "every limit of a lost range",
          new Period(0, Doubts.FROM_THEN_ON),
          "a format line, to tell which logged calls came before the upgrade");

  private final List<LoggedChange.OfFormat> lines;
  private final OptionalLong upgradeMs;
  private final MergeReport report;

  /** By the last image of a range that had been used, or else by the log. */
  private int format;

  private long imageMs = Long.MAX_VALUE;
  private boolean hasHadOlderFormat;
  private boolean isNewestAssumed;

  FormatEvidence(List<LoggedChange> log, MergeReport report) {
    this.report = report;
    lines = LoggedChange.only(LoggedChange.OfFormat.class, log).toList();
    format = lines.stream().mapToInt(LoggedChange.OfFormat::format).max().orElse(Formats.NEWEST);
    upgradeMs =
        lines.stream()
            .filter(line -> line.format() == Formats.NEWEST)
            .mapToLong(LoggedChange.OfFormat::timeMs)
            .min();
  }

  Formats formats() {
    if (format < Formats.NEWEST || upgradeMs.isEmpty()) {
      return new Formats(format, lines);
    }
    var upgrade = new LoggedChange.OfFormat(format, Math.min(upgradeMs.getAsLong(), imageMs));
    return new Formats(format - 1, List.of(upgrade));
  }

  void note(Ledger image) {
    if (image.timeMs() == 0) {
      return;
    }
    format = image.usesFormat7() ? 7 : image.usesFormat6() ? 6 : 5;
    imageMs = image.timeMs();
    image
        .accounts()
        .scan(
            Position.MIN,
            account -> {
              hasHadOlderFormat |=
                  account.limitSet().remembered().stream().anyMatch(it -> !it.isOfFormat7());
              return !hasHadOlderFormat;
            });
    doubtAssumption();
  }

  /** For a workspace with logged calls, as it takes its {@link #formats}. */
  void noteLostHome() {
    isNewestAssumed |= format == Formats.NEWEST && upgradeMs.isEmpty();
    doubtAssumption();
  }

  private void doubtAssumption() {
    if (isNewestAssumed && hasHadOlderFormat) {
      report.undetermined.add(UNDATED_UPGRADE);
    }
  }
}
