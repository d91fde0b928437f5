package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.limits.FactLog.Kind;
import io.tallyhall.audit.limits.WorkspaceEvidence.PeriodId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts all threads' facts by workspace, limit and period. A limit that was never near its size and
 * was read only at the end needs nothing but totals, so a first pass decides whether to keep times.
 */
public final class EvidenceCollector {
  private final List<AuditedWorkspace> workspaces;
  private final AuditSettings sharedSettings;
  private final AuditSettings ownSettings;
  private final List<WorkspaceEvidence> evidence = new ArrayList<>();
  private final OfLimit[][] collectors;

  public EvidenceCollector(
      List<AuditedWorkspace> workspaces, AuditSettings settings, AuditSettings sharedSettings) {
    this.workspaces = workspaces;
    this.sharedSettings = sharedSettings;
    ownSettings = settings.withOneClock();
    collectors = new OfLimit[workspaces.size()][];
    for (AuditedWorkspace workspace : workspaces) {
      WorkspaceEvidence ofWorkspace = new WorkspaceEvidence();
      ofWorkspace.workspace = workspace.name();
      ofWorkspace.label = workspace.label;
      evidence.add(ofWorkspace);
      collectors[workspace.id] =
          workspace.limits.stream()
              .map(limit -> new OfLimit(workspace, limit))
              .toArray(OfLimit[]::new);
      Arrays.stream(collectors[workspace.id])
          .forEach(limit -> ofWorkspace.limits.add(limit.ofLimit));
    }
  }

  /**
   * Judges the workspaces of this process alone, and returns the evidence about the shared ones.
   */
  public List<WorkspaceEvidence> judge(
      List<BudgetEffects> threads, List<WorkspaceRead> reads, int seconds, Findings findings) {
    for (BudgetEffects thread : threads) {
      thread.facts.forEach(
          (kind, workspace, limit, _, amount, _, _, _) ->
              collectors[workspace][limit].preview(kind, amount));
      thread.refusedGrowths.forEach(this::add);
    }
    for (WorkspaceRead read : reads) {
      read.check(settings(read.workspace()), findings);
      if (read.read().answer() instanceof Answer.Usage) {
        read.workspace().limitNames().forEach(name -> add(read, name, threads));
      }
    }
    for (BudgetEffects thread : threads) {
      thread.facts.forEach(
          (kind, workspace, limit, sure, amount, decidedAtMs, from, to) ->
              collectors[workspace][limit].add(kind, sure, amount, decidedAtMs, from, to));
      thread.shortfalls.forEach(this::add);
    }
    List<WorkspaceEvidence> shared = new ArrayList<>();
    for (AuditedWorkspace workspace : workspaces) {
      if (workspace.shared) {
        shared.add(evidence.get(workspace.id));
      } else {
        evidence.get(workspace.id).judge(ownSettings, seconds, findings);
      }
    }
    return shared;
  }

  private void add(WorkspaceRead read, String name, List<BudgetEffects> threads) {
    AuditedWorkspace workspace = read.workspace();
    List<LimitUsage> rows = read.rows(name);
    rows.forEach(row -> collectors[workspace.id][read.limitOf(row).index()].add(read, row));
    Long atMs = read.request().atMs();
    if (atMs == null
        || !read.request().includeDeleted()
        || !workspace.named(name).getFirst().spec().keepsWork()) {
      return;
    }
    List<AuditedLimit> namesakes = workspace.named(name);
    long onEither =
        threads.stream()
            .flatMap(thread -> thread.workUnderNames.stream())
            .filter(work -> work.workspace().id == workspace.id && work.limitName().equals(name))
            .filter(work -> work.seenAt() < read.read().start())
            .filter(
                work ->
                    namesakes.stream()
                        .allMatch(it -> it.periodAt(atMs).contains(work.decidedAtMs())))
            .mapToLong(BudgetEffects.WorkUnderName::amount)
            .sum();
    evidence
        .get(workspace.id)
        .nameReadings
        .add(
            new WorkspaceEvidence.NameReading(
                settings(workspace).tickNoLaterThan(read.read().start()),
                rows.stream().mapToLong(row -> row.used() + row.overage()).sum(),
                onEither,
                periods(workspace, namesakes, atMs)));
  }

  private void add(BudgetEffects.Shortfall shortfall) {
    AuditedWorkspace workspace = shortfall.workspace();
    List<AuditedLimit> limits = shortfall.limits();
    List<AuditedLimit> sure =
        limits.stream()
            .filter(
                it ->
                    it.spec().keepsWork()
                        && BudgetEffects.surelyApplied(
                            it, limits, shortfall.askedAt(), shortfall.decisionSeenAt()))
            .toList();
    evidence
        .get(workspace.id)
        .shortfalls
        .add(
            new WorkspaceEvidence.SharedShortfall(
                settings(workspace).tickNoLaterThan(shortfall.from()),
                settings(workspace).tickNoEarlierThan(shortfall.to()),
                shortfall.amount(),
                periods(workspace, limits, shortfall.decidedAtMs()),
                periods(workspace, sure, shortfall.decidedAtMs())));
  }

  private void add(BudgetEffects.RefusedGrowth growth) {
    AuditedWorkspace workspace = growth.workspace();
    growth.limits().forEach(it -> collectors[workspace.id][it.index()].preview(Kind.DENIED, 0));
    evidence
        .get(workspace.id)
        .refusedGrowths
        .add(
            new WorkspaceEvidence.RefusedGrowth(
                settings(workspace).tickNoLaterThan(growth.from()),
                settings(workspace).tickNoEarlierThan(growth.to()),
                periods(workspace, growth.limits(), growth.heldAtMs()),
                growth.limits().stream().map(it -> growth.more().get(it.spec().meter())).toList()));
  }

  private List<PeriodId> periods(AuditedWorkspace workspace, List<AuditedLimit> limits, long atMs) {
    List<PeriodId> ids = new ArrayList<>();
    for (AuditedLimit limit : limits) {
      ids.add(
          new PeriodId(
              limit.index(), collectors[workspace.id][limit.index()].enter(atMs).startMs()));
    }
    return ids;
  }

  private AuditSettings settings(AuditedWorkspace workspace) {
    return workspace.shared ? sharedSettings : ownSettings;
  }

  private final class OfLimit {
    final LimitEvidence ofLimit = new LimitEvidence();

    private final AuditedLimit limit;
    private final AuditSettings settings;
    private long room;
    private boolean timed;
    private AuditedPeriod period = new AuditedPeriod(0, 0);
    private PeriodEvidence current = new PeriodEvidence();

    OfLimit(AuditedWorkspace workspace, AuditedLimit limit) {
      this.limit = limit;
      settings = settings(workspace);
      ofLimit.name = limit.party().isNone() ? limit.name() : limit.name() + " of " + limit.party();
      ofLimit.doubt(limit.isFollowed() ? 0 : NEVER);
      ofLimit.changes.addAll(limit.changes().all);
      ofLimit.grants.addAll(limit.grants());
      room = ofLimit.changes.stream().mapToLong(change -> change.amount).min().orElse(0);
      ofLimit.sliding = limit.spec().sliding();
      ofLimit.soft = limit.spec().soft();
      timed = !limit.spec().keepsWork() || workspace.shared || settings.tickNanos() == 1;
    }

    void preview(Kind kind, long amount) {
      if (!timed && kind != Kind.COMMITTED && kind != Kind.FREED) {
        room -= amount;
        timed =
            room < 0
                || kind == Kind.DENIED
                || kind == Kind.FELL_SHORT
                || kind == Kind.USED_OR_OVERAGE;
      }
    }

    void add(Kind kind, boolean sure, long amount, long decidedAtMs, long from, long to) {
      if (kind == Kind.IN_DOUBT) {
        ofLimit.doubt(amount);
      } else if (timed || kind != Kind.FITTED) {
        enter(decidedAtMs);
        long first = settings.tickNoLaterThan(timed ? from : -NEVER);
        long last = settings.tickNoEarlierThan(timed || to == NEVER ? to : -NEVER);
        current.add(kind, sure, amount, first, last);
      }
    }

    void add(WorkspaceRead read, LimitUsage row) {
      timed |= !read.last();
      enter(row.periodStartMs());
      // The size means nothing in a period that ended before the limit was first put.
      boolean existed =
          settings.comparesStamps()
              ? limit.changes().wasPutBy(settings.earliestAt(period.endMs()))
              : read.request().atMs() == null;
      current.readings.add(
          new PeriodEvidence.Reading(
              settings.tickNoLaterThan(read.read().start()),
              settings.tickNoEarlierThan(read.read().end()),
              row.limit(),
              existed && !row.deleted(),
              row.used() + row.inWindow(),
              row.held(),
              row.overage(),
              row.closed()));
    }

    AuditedPeriod enter(long epochMs) {
      AuditedPeriod containing = limit.periodAt(epochMs);
      if (!containing.equals(period)) {
        period = containing;
        current = ofLimit.period(period.startMs());
        current.mayEndAt =
            settings.tick(settings.comparesStamps() ? settings.earliestAt(period.endMs()) : NEVER);
      }
      return period;
    }
  }
}
