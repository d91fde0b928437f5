package io.tallyhall.bench.report;

import static java.util.Objects.requireNonNull;

import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.limits.WorkspaceEvidence;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import io.tallyhall.bench.stats.Waits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Adds up the parts of a run one at a time, then judges the workspaces that they shared. */
public final class ReportMerger {
  private final PartResult.Setting common;
  private final int nodes;

  /** When each part started, by its number. */
  private final NavigableMap<Integer, Long> starts = new TreeMap<>();

  /** By start, since workspaces are named after it. */
  private final Map<Long, Map<String, WorkspaceEvidence>> shared = new HashMap<>();

  private final Map<String, GroupStats> groups = new LinkedHashMap<>();
  private final Map<String, List<PartResult.Spread>> spreads = new HashMap<>();
  private final List<PartResult.PerformedEvent> events = new ArrayList<>();
  private final List<String> skipped = new ArrayList<>();
  private final Set<String> clocks = new TreeSet<>();
  private final Findings findings = new Findings();

  private NodeUsage usage = NodeUsage.NONE;
  private int clients;
  private FeedFigures feed = FeedFigures.NONE;

  public ReportMerger(PartResult first) {
    common = first.setting();
    nodes = first.nodes();
    add(first);
  }

  public void add(PartResult part) {
    if (!part.setting().startedAt(common.startedAtMs()).equals(common)) {
      throw new IllegalArgumentException("parts of two runs: " + common + " and " + part.setting());
    }
    long startMs = part.setting().startedAtMs();
    if (starts.put(part.part(), startMs) != null) {
      throw new IllegalArgumentException("part " + part.part() + " is given twice");
    }
    for (WorkspaceEvidence evidence : part.shared()) {
      WorkspaceEvidence known =
          shared
              .computeIfAbsent(startMs, _ -> new LinkedHashMap<>())
              .putIfAbsent(evidence.workspace, evidence);
      if (known != null) {
        known.add(evidence);
      }
    }
    part.groups()
        .forEach((name, stats) -> groups.computeIfAbsent(name, _ -> new GroupStats()).add(stats));
    clocks.add(part.clockOf());
    spreads.putAll(part.spreads());
    part.events().stream()
        .filter(
            event ->
                events.stream()
                    .noneMatch(
                        it ->
                            it.what().equals(event.what())
                                && Math.abs(it.atS() - event.atS()) < 0.1))
        .toList()
        .forEach(events::add);
    skipped.addAll(part.skipped());
    findings.add(part.findings());

    if (part.part() == 1) {
      usage = part.usage();
    }
    clients += part.clients();
    feed = feed.and(part.feed());
  }

  public Report report() {
    PartResult.Setting setting = common.startedAt(requireNonNull(starts.firstEntry()).getValue());
    int seconds = (int) Math.ceil(setting.durationS());
    List<Integer> missing =
        IntStream.rangeClosed(1, setting.parts())
            .boxed()
            .filter(it -> !starts.containsKey(it))
            .toList();
    if (clocks.size() > 1) {
      skipped.add(
          "the parts kept the times of " + clocks + ", so shared workspaces were not audited");
    } else if (missing.isEmpty()) {
      shared
          .getOrDefault(setting.startedAtMs(), Map.of())
          .values()
          .forEach(evidence -> evidence.judge(setting.audit(), seconds, findings));
    }
    if (!missing.isEmpty()) {
      skipped.add("parts " + missing + " are missing, so shared workspaces were not audited");
    }
    List<Integer> apart =
        starts.keySet().stream()
            .filter(part -> !Objects.equals(starts.get(part), setting.startedAtMs()))
            .toList();
    if (!apart.isEmpty()) {
      skipped.add(
          "parts "
              + apart
              + " had another --start-at: their seconds count from it, and they sent to unaudited copies of the shared workspaces");
    }
    if (findings.keysInDoubt > 0) {
      skipped.add("the outcome of " + findings.keysInDoubt + " keys was never learned");
    }
    events.sort(Comparator.comparingDouble(PartResult.PerformedEvent::atS));
    Map<String, List<Recovery>> recoveries = recoveries(setting);
    Map<String, GroupReport> reports = new LinkedHashMap<>();
    groups.forEach(
        (name, stats) -> {
          reports.put(
              name,
              GroupReport.of(
                  stats,
                  findings.tally(name),
                  spreads.getOrDefault(name, List.of()),
                  requireNonNull(recoveries.get(name)),
                  setting));
          if (!stats.unexpected.isEmpty()) {
            skipped.add(name + " got answers that decide nothing: " + stats.unexpected);
          }
        });
    long decisions = groups.values().stream().mapToLong(it -> it.timedDecisions).sum();
    double timedS = setting.durationS() - setting.warmupS();
    double callsPerS =
        decisions / timedS
            + reports.values().stream()
                .flatMap(group -> group.others().values().stream())
                .mapToLong(GroupReport.Other::perS)
                .sum();
    Waits lag = new Waits();
    groups.values().stream()
        .flatMap(stats -> stats.afterWarmup(CallKind.DECISIONS, setting.warmupS()).stream())
        .forEach(calls -> lag.add(calls.lag));

    return new Report(
        setting.workload(),
        setting.changes(),
        setting.scale(),
        skipped.isEmpty(),
        findings.violations(),
        Math.round(decisions / timedS),
        usage.cpuSPer(decisions / 1e6),
        usage.cpuSPer(callsPerS * timedS / 1e6),
        usage.cpuSPer(timedS),
        usage.cpuLacks(),
        nodes,
        usage.summary(timedS),
        setting.durationS(),
        setting.warmupS(),
        setting.rehearsalS(),
        Instant.ofEpochMilli(setting.startedAtMs()).toString(),
        skipped,
        new Report.AuditSummary(
            findings.keys,
            findings.keysInDoubt,
            setting.parts() == 1 ? 0 : setting.audit().tickNanos() / 1e6,
            findings.counts,
            findings.examples),
        new Report.GeneratorSummary(
            setting.parts(),
            clients,
            setting.libraryResends(),
            lag.percentileMs(50),
            lag.percentileMs(99),
            lag.percentileMs(100)),
        events,
        reports,
        feed.rows() == 0 ? null : feed,
        usage.threads());
  }

  /** A group that was idle before the first fault is held to the slowest other group's p99. */
  private Map<String, List<Recovery>> recoveries(PartResult.Setting setting) {
    Map<String, RecoveryTimer> timers = new HashMap<>();
    groups.forEach(
        (name, stats) ->
            timers.put(
                name, new RecoveryTimer(stats, events, setting.durationS(), setting.warmupS())));
    double slowest =
        timers.values().stream().mapToDouble(RecoveryTimer::usualP99Ms).reduce(0, Math::max);
    Map<String, List<Recovery>> recoveries = new HashMap<>();
    timers.forEach(
        (name, timer) ->
            recoveries.put(
                name, timer.recoveries(timer.usualP99Ms() > 0 ? timer.usualP99Ms() : slowest)));
    return recoveries;
  }
}
