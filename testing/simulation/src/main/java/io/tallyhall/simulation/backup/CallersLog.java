package io.tallyhall.simulation.backup;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.ledger.backup.WorkLine;
import io.tallyhall.simulation.history.WorkspaceHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The work that the old cluster had acknowledged when it was lost, for {@code restore --work}. */
public final class CallersLog {
  private final long lostAt;
  private final Map<KeyOutcome, WorkLine> lines = new LinkedHashMap<>();

  /** An empty log. */
  public CallersLog(long lostAt) {
    this.lostAt = lostAt;
  }

  /** Leaves out work on a meter that may have no limit in the backup, which a restore refuses. */
  public void add(WorkspaceHistory workspace, SavedBackup backup) {
    for (KeyOutcome key : workspace.keys()) {
      Request.Decide admission = key.admission;
      Long timeMs = key.decidedAtMs;
      if (admission != null
          && timeMs != null
          && wasFinished(key)
          && isCapped(key.reported(), workspace, backup)) {
        Op op = key.isHold() ? Op.COMMIT : admission.op();
        String name = admission.key();
        lines.put(key, new WorkLine(name, workspace.name(), name, key.reported(), timeMs, op));
      }
    }
  }

  public List<WorkLine> lines() {
    return List.copyOf(lines.values());
  }

  /** The restored cluster begins after this, and has heard of nothing that was sent later. */
  public long lostAt() {
    return lostAt;
  }

  @Nullable WorkLine lineOf(KeyOutcome key) {
    return lines.get(key);
  }

  private boolean wasFinished(KeyOutcome key) {
    return key.isHold()
        ? key.committed != null && key.endingSeenAt < lostAt
        : key.decision == Status.ALLOWED && key.decisionSeenAt < lostAt;
  }

  private static boolean isCapped(Amounts work, WorkspaceHistory workspace, SavedBackup backup) {
    return workspace.limits().keySet().stream()
        .filter(limit -> backup.mustHave(workspace, limit))
        .map(limit -> limit.spec().meter())
        .toList()
        .containsAll(work.toMap().keySet());
  }
}
