package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.Reports;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.history.WorkspaceHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the old cluster had acknowledged when it was lost, logged as docs/backup.md says. */
public final class CallersLog {
  /** How far a stamp may be from the callers' clock. */
  public static final long CLOCK_ERROR_MS = 1_000;

  private final long lostAt;
  private final Map<KeyOutcome, WorkLine> lines = new LinkedHashMap<>();

  /** The holds that billed nothing. */
  private final Map<KeyOutcome, WorkLine> releases = new LinkedHashMap<>();

  /** Those of a key with reports, which {@link #lines} sums up. */
  private final Map<KeyOutcome, List<WorkLine>> reports = new LinkedHashMap<>();

  private final List<LoggedChange> changes = new ArrayList<>();
  private boolean hasChanges;

  /** An empty log. */
  public CallersLog(long lostAt) {
    this.lostAt = lostAt;
  }

  /** Each PUT, DELETE and grant, and the periods that no one set of zone rules gives. */
  public void addChanges(WorkspaceHistory workspace, LoggedPeriods periods) {
    hasChanges = true;
    for (WorkspaceHistory.Limit limit : workspace.limits().keySet()) {
      for (AuditedPeriod each : periods.stored(workspace.name(), limit.name(), limit.spec())) {
        if (each.startMs() <= lostAt / MILLI + CLOCK_ERROR_MS) {
          var period = new Period(each.startMs(), each.endMs());
          changes.add(new LoggedChange.KnownPeriod(workspace.name(), limit.name(), period));
        }
      }
    }
    for (WorkspaceHistory.Change change : workspace.overrides()) {
      if (change.doneAt() < lostAt) {
        changes.add(
            new LoggedChange.OfOverride(
                change.request().toString(),
                (SetOverride) change.request(),
                change.sentAt() / MILLI,
                change.doneAt() / MILLI));
      }
    }
    for (WorkspaceHistory.Change change : workspace.changes()) {
      Exchange done = change.acknowledged();
      if (done != null && done.end() < lostAt) {
        changes.add(
            new ChangeLine(
                change.request().toString(),
                change.request(),
                change.sentAt() / MILLI,
                done.end() / MILLI,
                done.answer() instanceof Answer.Limit limit ? limit.version() : 0,
                done.answer() instanceof Answer.Granted granted ? granted.periodStartMs() : null));
      }
    }
  }

  /** Leaves out work that may have met a change whose answer never came, and which no log has. */
  public void addWork(WorkspaceHistory workspace) {
    for (KeyOutcome key : workspace.keys()) {
      Request.Decide admission = key.admission;
      Long timeMs = key.decidedAtMs;
      if (admission != null
          && timeMs != null
          && key.decisionSeenAt < unloggedFrom(workspace, admission.amounts())) {
        if (key.reports != null) {
          addReports(key, key.reports, unloggedFrom(workspace, admission.amounts()));
        } else if (wasFinished(key)) {
          Op op = key.isHold() ? Op.COMMIT : admission.op();
          lines.put(key, line(key, key.reported(), timeMs, op));
        } else if (billedNothing(key)) {
          releases.put(key, line(key, admission.amounts(), timeMs, Op.RELEASE));
        }
      }
    }
  }

  /** A scope logs its answers once it has heard that its hold has ended. */
  private void addReports(KeyOutcome key, Reports known, long unloggedFrom) {
    long heldAtMs = requireNonNull(key.decidedAtMs);
    Predicate<Reports.Shown> heard =
        it -> it.addedAtMs() != null && it.attempt().end() < unloggedFrom;
    if (known.shown.stream().anyMatch(heard.and(Reports.Shown::billed))) {
      List<WorkLine> ofKey = new ArrayList<>();
      for (Reports.Shown each : known.shown.stream().filter(heard).toList()) {
        long addedAtMs = requireNonNull(each.addedAtMs());
        ofKey.add(line(key, each.totals(), addedAtMs == 0 ? heldAtMs : addedAtMs, Op.REPORT));
      }
      reports.put(key, ofKey);
      lines.put(key, line(key, known.mostShown(heard), heldAtMs, Op.REPORT));
    } else if (known.billedNothingWithItsHold() && key.possiblyOpenUntil() < lostAt) {
      releases.put(key, line(key, requireNonNull(key.admission).amounts(), heldAtMs, Op.RELEASE));
    }
  }

  private static WorkLine line(KeyOutcome key, Amounts amounts, long timeMs, Op op) {
    Request.Decide admission = requireNonNull(key.admission);
    return new WorkLine(
            admission.key(), admission.workspace(), admission.key(), amounts, timeMs, op)
        .labelled(admission.labels())
        .by(admission.party());
  }

  /** When the first such change was sent to a limit on one of these meters. */
  private long unloggedFrom(WorkspaceHistory workspace, Amounts amounts) {
    List<String> names =
        workspace.limits().keySet().stream()
            .filter(limit -> amounts.toMap().containsKey(limit.spec().meter()))
            .map(WorkspaceHistory.Limit::name)
            .toList();
    return workspace.changes().stream()
        .filter(change -> change.doneAt() >= lostAt && names.contains(change.limitName()))
        .filter(it -> it.acknowledged() != null || it.request() instanceof Request.LimitChange)
        .mapToLong(WorkspaceHistory.Change::sentAt)
        .reduce(lostAt, Math::min);
  }

  public List<WorkLine> lines() {
    List<WorkLine> all = new ArrayList<>();
    lines.forEach((key, line) -> all.addAll(reports.getOrDefault(key, List.of(line))));
    all.addAll(releases.values());
    return all;
  }

  public List<LoggedChange> changes() {
    return List.copyOf(changes);
  }

  /** Whether the restored limits must be those of {@link #lostAt}, and not the backup's. */
  boolean hasChanges() {
    return hasChanges;
  }

  /** The restored cluster begins after this, and has heard of nothing that was sent later. */
  public long lostAt() {
    return lostAt;
  }

  @Nullable WorkLine lineOf(KeyOutcome key) {
    return lines.get(key);
  }

  boolean hasReleaseOf(KeyOutcome key) {
    return releases.containsKey(key);
  }

  private boolean billedNothing(KeyOutcome key) {
    return key.isHold()
        && (key.commit == null || key.wasGivenBack())
        && key.possiblyOpenUntil() < lostAt;
  }

  private boolean wasFinished(KeyOutcome key) {
    return key.isHold()
        ? key.committed != null && key.endingSeenAt < lostAt
        : key.decision == Status.ALLOWED && key.decisionSeenAt < lostAt;
  }
}
