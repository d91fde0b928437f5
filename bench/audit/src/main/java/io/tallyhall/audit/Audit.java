package io.tallyhall.audit;

import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.audit.limits.AuditedWorkspace;
import io.tallyhall.audit.limits.EvidenceCollector;
import io.tallyhall.audit.limits.WorkspaceEvidence;
import java.util.ArrayList;
import java.util.List;

/** One process's audit: its workspaces, a recorder for each thread, and the result. */
public final class Audit {
  /** {@code shared} is about workspaces that other processes used too, and is not judged yet. */
  public record AuditResult(Findings findings, List<WorkspaceEvidence> shared) {}

  private final AuditSettings settings;
  private final AuditedWorkspace.PeriodSource periods;
  private final List<AuditedWorkspace> workspaces = new ArrayList<>();
  private final List<HistoryRecorder> recorders = new ArrayList<>();

  public Audit(AuditSettings settings) {
    this(settings, (_, _, spec) -> AuditedPeriod.calendar(spec));
  }

  public Audit(AuditSettings settings, AuditedWorkspace.PeriodSource periods) {
    this.settings = settings;
    this.periods = periods;
  }

  /** Adds a workspace. Figures are tallied by {@code label}. */
  public AuditedWorkspace workspace(String name, String label, boolean shared) {
    workspaces.add(new AuditedWorkspace(workspaces.size(), name, label, shared, periods));
    return workspaces.getLast();
  }

  public HistoryRecorder newRecorder() {
    recorders.add(new HistoryRecorder(settings));
    return recorders.getLast();
  }

  /** Call once, when every recorder's thread has stopped. */
  public AuditResult finish(int seconds) {
    return finish(seconds, settings);
  }

  /** The same, with the settings under which the shared evidence will be judged. */
  public AuditResult finish(int seconds, AuditSettings sharedSettings) {
    Findings findings = new Findings();
    for (HistoryRecorder recorder : recorders) {
      recorder.openKeys().forEach(AuditedKey::giveUp);
      recorder.charges.noteEffects();
      findings.add(recorder.findings);
    }
    List<WorkspaceEvidence> shared =
        new EvidenceCollector(workspaces, settings, sharedSettings)
            .judge(
                recorders.stream().map(recorder -> recorder.effects).toList(),
                recorders.stream().flatMap(recorder -> recorder.reads.stream()).toList(),
                seconds,
                findings);
    return new AuditResult(findings, shared);
  }
}
