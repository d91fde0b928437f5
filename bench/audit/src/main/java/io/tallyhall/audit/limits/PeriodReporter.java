package io.tallyhall.audit.limits;

import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import java.time.Instant;

/** Reports findings about one period of one limit. */
record PeriodReporter(
    WorkspaceEvidence workspace, PeriodBounds period, AuditSettings settings, Findings findings) {
  Findings.Tally tally() {
    return findings.tally(workspace.label);
  }

  void report(Promise promise, long fromTick, long toTick, String detail) {
    findings.report(
        promise,
        workspace.workspace,
        "limit %s from %s, between %d and %d ns: %s"
            .formatted(
                period.limit.name,
                Instant.ofEpochMilli(period.startMs),
                fromTick * settings.tickNanos(),
                toTick * settings.tickNanos(),
                detail));
  }
}
