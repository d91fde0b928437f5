package io.tallyhall.simulation.history;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.audit.limits.SentChanges;
import io.tallyhall.simulation.history.WorkspaceHistory.Limit;
import io.tallyhall.simulation.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Checks that what callers were told was charged fits every limit. Unlike the audit, it can judge a
 * history whose last calls stay in doubt.
 */
public final class AcknowledgedWork {
  private AcknowledgedWork() {}

  public static void check(History history) {
    for (WorkspaceHistory workspace : history.workspaces()) {
      workspace.limits().keySet().stream()
          .filter(limit -> limit.spec().keepsWork() && !limit.spec().soft())
          .forEach(limit -> check(workspace, limit, history.periods()));
    }
    checkWindows(history);
  }

  /** By the answers' own instants, and so to the millisecond. */
  static void checkWindows(History history) {
    for (WorkspaceHistory workspace : history.workspaces()) {
      workspace.limits().keySet().stream()
          .filter(limit -> limit.spec().sliding())
          .forEach(limit -> checkWindow(workspace, limit));
    }
  }

  private static void checkWindow(WorkspaceHistory workspace, Limit limit) {
    SentChanges changes = workspace.changesOf(limit);
    long allowed = workspace.largestEver(limit);
    Map<Party, Map<Long, Long>> stepsByParty = new LinkedHashMap<>();
    for (KeyOutcome key : workspace.keys()) {
      Long timeMs = key.decidedAtMs;
      if (timeMs != null
          && key.admission != null
          && changes.mustExist(key.askedAt, key.decisionSeenAt)
          && key.admission.op() != Op.RECORD) {
        String meter = limit.spec().meter();
        long admitted = Math.min(charged(key).get(meter), key.admission.amounts().get(meter));
        Map<Long, Long> steps =
            stepsByParty.computeIfAbsent(
                key.admission.party().upTo(limit.spec().per()), _ -> new TreeMap<>());
        steps.merge(timeMs, admitted, Long::sum);
        steps.merge(timeMs + limit.spec().windowMs() + 1, -admitted, Long::sum);
      }
    }
    for (Map<Long, Long> steps : stepsByParty.values()) {
      long sum = 0;
      for (Map.Entry<Long, Long> step : steps.entrySet()) {
        sum += step.getValue();
        if (sum > allowed) {
          throw new Violation(
              "limit",
              "%s of %s allows %d at most, but admitted %d in the window up to %d"
                  .formatted(limit, workspace.name(), allowed, sum, step.getKey()));
        }
      }
    }
  }

  private static void check(WorkspaceHistory workspace, Limit limit, LoggedPeriods periods) {
    LongFunction<AuditedPeriod> calendar =
        periods.calendar(workspace.name(), limit.name(), limit.spec());
    SentChanges changes = workspace.changesOf(limit);
    long allowed = workspace.largestEver(limit);
    Map<List<Object>, Long> sums = new HashMap<>();
    for (KeyOutcome key : workspace.keys()) {
      Long timeMs = key.decidedAtMs;
      if (timeMs != null && changes.mustExist(key.askedAt, key.decisionSeenAt)) {
        AuditedPeriod period = calendar.apply(timeMs);
        long sum =
            sums.merge(
                List.of(
                    period,
                    key.admission == null
                        ? Party.NONE
                        : key.admission.party().upTo(limit.spec().per())),
                charged(key).get(limit.spec().meter()),
                Long::sum);
        if (sum > allowed) {
          throw new Violation(
              "limit",
              "%s of %s allows %d at most in %s, but %d was acknowledged"
                  .formatted(limit, workspace.name(), allowed, period, sum));
        }
      }
    }
  }

  private static Amounts charged(KeyOutcome key) {
    if (key.decision == Status.ALLOWED
        && key.admission != null
        && key.admission.op() == Op.CHARGE) {
      return key.admission.amounts();
    }
    if (key.reports != null) {
      Amounts size = key.reports.sureSize(AuditSettings.NEVER);
      return key.reports.leastCommitted().map((meter, work) -> Math.min(work, size.get(meter)));
    }
    return Objects.requireNonNullElse(key.committed, Amounts.NONE);
  }
}
