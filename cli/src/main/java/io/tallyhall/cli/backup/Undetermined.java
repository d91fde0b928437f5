package io.tallyhall.cli.backup;

import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.MergeReport;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One period, or a span of them, that the backup and the logs do not determine. Instants are RFC
 * 3339.
 *
 * @param periodEnd null for a lifetime limit, or a span with no end
 * @param missing what would determine it
 */
public record Undetermined(
    String workspace, String name, String periodStart, @Nullable String periodEnd, String missing) {
  static Undetermined of(MergeReport.Undetermined doubt) {
    Period period = doubt.period();
    return new Undetermined(
        doubt.workspace(),
        doubt.limit(),
        Instant.ofEpochMilli(period.startMs()).toString(),
        period.isEndless() ? null : Instant.ofEpochMilli(period.endMs()).toString(),
        doubt.missing());
  }

  String describe() {
    return "%s, %s, from %s: it lacks %s".formatted(workspace, name, periodStart, missing);
  }
}
