package io.tallyhall.cli.backup;

import io.tallyhall.restore.MergeReport;
import java.time.Instant;

/** A period whose restored work passes its limit. The instant is RFC 3339. */
public record BilledOverage(String workspace, String name, String periodStart, long overage) {
  static BilledOverage of(MergeReport.Overage over) {
    String start = Instant.ofEpochMilli(over.period().startMs()).toString();
    return new BilledOverage(over.workspace(), over.limit(), start, over.amount());
  }
}
