package io.tallyhall.audit;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Finding;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.keys.KeyRules;
import io.tallyhall.audit.limits.AllowedCharges;
import io.tallyhall.audit.limits.AuditedWorkspace;
import io.tallyhall.audit.limits.BudgetEffects;
import io.tallyhall.audit.limits.WorkspaceRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes down what one thread's clients sent and got. All of a key's calls go to one recorder. */
public final class HistoryRecorder {
  final AuditSettings settings;
  final Findings findings = new Findings();
  final BudgetEffects effects;
  final AllowedCharges charges;
  final List<WorkspaceRead> reads = new ArrayList<>();

  final OpenKeys open = new OpenKeys();
  final RefusedKeys refused = new RefusedKeys();
  private long keysOpened;

  HistoryRecorder(AuditSettings settings) {
    this.settings = settings;
    effects = new BudgetEffects(settings, findings);
    charges = new AllowedCharges(effects);
  }

  /** Starts to follow a key that has never been sent. */
  public AuditedKey newKey(AuditedWorkspace workspace) {
    findings.keys++;
    return openKey(workspace);
  }

  private AuditedKey openKey(AuditedWorkspace workspace) {
    AuditedKey key = new AuditedKey(this, workspace, keysOpened++);
    open.add(key);
    return key;
  }

  /** Notes usage that was acknowledged before the audit began. */
  public void spentBefore(AuditedWorkspace workspace, Amounts amounts, long decidedAtMs) {
    spentBy(workspace, amounts, decidedAtMs, -AuditSettings.NEVER);
  }

  /** Notes usage whose keys are not audited, and which was all acknowledged by {@code heardAt}. */
  public void spentBy(AuditedWorkspace workspace, Amounts amounts, long decidedAtMs, long heardAt) {
    effects.spentBefore(workspace, amounts, decidedAtMs, heardAt);
  }

  /** Judges the answer to a resend of a charge that was allowed before the audit began. */
  public void replayed(AuditedWorkspace workspace, String key, Answer answer) {
    report(KeyRules.checkOldCharge(workspace.name(), key, answer));
  }

  /** Notes the answer to a check. */
  public void checked(
      AuditedWorkspace workspace, Amounts amounts, Answer answer, long sentAt, long now) {
    effects.checked(workspace, amounts, answer, sentAt, now);
  }

  /** Notes a read of usage or of the limits. */
  public void read(
      AuditedWorkspace workspace, Request request, Answer answer, long sentAt, long now) {
    reads.add(WorkspaceRead.of(workspace, request, answer, sentAt, now, false));
  }

  /** Notes a usage read that began after every key was answered. */
  public void readAtEnd(
      AuditedWorkspace workspace, Request request, Answer answer, long sentAt, long now) {
    reads.add(WorkspaceRead.of(workspace, request, answer, sentAt, now, true));
  }

  /** The keys whose outcome is not yet known in full, oldest first, and abandoned ones last. */
  public List<AuditedKey> openKeys() {
    refused.drainTo((workspace, attempt) -> openKey(workspace).unpack(attempt));
    return open.oldestFirst();
  }

  /** Returns whether there was something to report. */
  boolean report(@Nullable Finding finding) {
    if (finding != null) {
      findings.report(finding.promise(), finding.workspace(), finding.detail());
    }
    return finding != null;
  }
}
