package io.tallyhall.bench.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One process's audit: its workspaces, a witness for each thread, and the verdict. */
public final class Audit {
  /** {@code shared} is about limits that other processes used too, and is not judged yet. */
  public record Verdict(Findings findings, List<LimitEvidence> shared) {}

  private final AuditSettings settings;
  private final List<Account> accounts = new ArrayList<>();
  private final List<HistoryRecorder> witnesses = new ArrayList<>();

  public Audit(AuditSettings settings) {
    this.settings = settings;
  }

  /** Adds a workspace. Figures are tallied by {@code label}. */
  public Account account(String workspace, String label, boolean shared) {
    accounts.add(new Account(accounts.size(), workspace, label, shared));
    return accounts.getLast();
  }

  public HistoryRecorder witness() {
    witnesses.add(new HistoryRecorder(settings));
    return witnesses.getLast();
  }

  /** Call once, when every witness's thread has stopped. */
  public Verdict finish(int seconds) {
    Findings findings = new Findings();
    for (HistoryRecorder witness : witnesses) {
      witness.openKeys().forEach(KeyStory::finish);
      findings.add(witness.findings);
    }
    EvidenceCollector[][] collectors = collect(findings);
    List<LimitEvidence> shared = new ArrayList<>();
    for (Account account : accounts) {
      for (EvidenceCollector collector : collectors[account.id]) {
        if (account.shared) {
          shared.add(collector.evidence);
        } else {
          collector.evidence.judge(settingsFor(account), seconds, findings);
        }
      }
    }
    return new Verdict(findings, shared);
  }

  private EvidenceCollector[][] collect(Findings findings) {
    EvidenceCollector[][] collectors = new EvidenceCollector[accounts.size()][];
    for (Account account : accounts) {
      collectors[account.id] =
          account.limits.stream()
              .map(limit -> new EvidenceCollector(account, limit, settingsFor(account)))
              .toArray(EvidenceCollector[]::new);
    }
    for (HistoryRecorder witness : witnesses) {
      witness.facts.forEach(
          (kind, account, limit, amount, _, _, _) ->
              collectors[account][limit].preview(kind, amount));
      witness.reads.forEach(read -> about(read, collectors, EvidenceCollector::keepTimes));
    }
    for (HistoryRecorder witness : witnesses) {
      witness.facts.forEach(
          (kind, account, limit, amount, decidedAtMs, from, to) ->
              collectors[account][limit].add(kind, amount, decidedAtMs, from, to));
      Stream.concat(witness.reads.stream(), witness.closingReads.stream())
          .forEach(read -> about(read, collectors, collector -> collector.add(read, findings)));
    }
    return collectors;
  }

  private AuditSettings settingsFor(Account account) {
    return account.shared
        ? settings
        : new AuditSettings(
            settings.singleDelivery(), settings.expirySlackNanos(), settings.tickNanos(), 0);
  }

  private static void about(
      HistoryRecorder.Read read,
      EvidenceCollector[][] collectors,
      Consumer<EvidenceCollector> action) {
    int limit = read.account().indexOf(read.usage().name());
    if (limit >= 0) {
      action.accept(collectors[read.account().id][limit]);
    }
  }
}
