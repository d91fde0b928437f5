package io.tallyhall.cli.backup;

import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.MergeReport;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One period, or a span of them, whose true usage may be above what was restored. Instants are RFC
 * 3339.
 *
 * @param periodEnd null for a lifetime limit
 */
public record UnsureUsage(
    String workspace, String name, String periodStart, @Nullable String periodEnd) {
  static UnsureUsage of(MergeReport.Unsure unsure) {
    Period period = unsure.period();
    return new UnsureUsage(
        unsure.workspace(),
        unsure.limit(),
        Instant.ofEpochMilli(period.startMs()).toString(),
        period.isEndless() ? null : Instant.ofEpochMilli(period.endMs()).toString());
  }
}
