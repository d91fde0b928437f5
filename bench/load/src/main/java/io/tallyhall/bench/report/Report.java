package io.tallyhall.bench.report;

import io.tallyhall.audit.history.Finding;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.bench.stats.Waits;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The report of a run; bench/README.md explains each field. */
public record Report(
    String workload,
    List<String> changes,
    double scale,
    boolean complete,
    long violations,
    long decisionsPerS,
    @Nullable Double cpuUsPerDecision,
    @Nullable Double cpuUsPerCall,
    @Nullable Double nodeCoresBusy,
    List<String> cpuLacks,
    int nodes,
    NodeUsage.Summary eachNode,
    double durationS,
    double warmupS,
    int rehearsalS,
    String startedAt,
    List<String> skipped,
    AuditSummary audit,
    GeneratorSummary generator,
    List<PartResult.PerformedEvent> events,
    Map<String, GroupReport> groups,
    @Nullable FeedFigures feed,
    Map<String, Map<String, ThreadShares>> threads) {
  /** Beyond this share of a wait, the report says that the generator was slow. */
  private static final double MOST_LAG = 0.2;

  public record AuditSummary(
      long keys,
      long keysInDoubt,
      double sharedTickMs,
      Map<Promise, Long> byPromise,
      List<Finding> examples) {}

  /** Lag runs from intended start to first send, and is part of every wait. */
  public record GeneratorSummary(
      int processes,
      int clients,
      boolean libraryResends,
      double lagP50Ms,
      double lagP99Ms,
      double lagMaxMs) {}

  public boolean sound() {
    return complete && violations == 0;
  }

  /** Calls of every kind that got no final answer before their deadline. */
  public long undecided() {
    return groups.values().stream()
        .mapToLong(
            group ->
                group.undecided()
                    + group.others().values().stream()
                        .mapToLong(GroupReport.Other::unanswered)
                        .sum())
        .sum();
  }

  public void print(PrintStream out) {
    int width = groups.keySet().stream().mapToInt(String::length).reduce(5, Math::max);
    String format = "%-" + width + "s %12s %9s %10s %8s %8s %9s %16s%n";
    out.println();
    out.printf(
        format,
        "group",
        "decided",
        "undecided",
        "denied",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "worst second p99");
    groups.forEach(
        (name, group) ->
            out.printf(
                format,
                name,
                count(group.decided()),
                count(group.undecided()),
                count(group.denied()),
                millis(group.p50Ms()),
                millis(group.p99Ms()),
                millis(group.p999Ms()),
                millis(group.worstSecondP99Ms())));
    groups.forEach(
        (name, group) -> details(group).forEach(line -> out.println(name + ": " + line)));
    out.printf(
        Locale.ROOT,
        "%,d decisions/s on %d nodes, %s; generator lag p99 %.2f ms%n",
        decisionsPerS,
        nodes,
        describeCpu(),
        generator.lagP99Ms());
    if (cpuUsPerDecision != null) {
      out.println(eachNode.describe());
    }
    if (feed != null) {
      out.println(feed.describe());
    }
    String fullest = ThreadShares.describeFullest(threads, (int) Math.ceil(warmupS));
    if (!fullest.isEmpty()) {
      out.println(fullest);
    }
    double p99Ms = groups.values().stream().mapToDouble(GroupReport::p99Ms).reduce(0, Math::max);
    if (generator.lagP99Ms() > MOST_LAG * p99Ms) {
      out.println(
          "the generator's own lag is over a fifth of these waits: give it more threads or machines");
    }
    audit.examples().forEach(violation -> out.println("VIOLATION " + violation));
    skipped.forEach(why -> out.println("SKIPPED " + why));
    out.println(verdict());
  }

  private String describeCpu() {
    if (cpuUsPerDecision == null) {
      return "CPU not known"
          + (cpuLacks.isEmpty() ? "" : " for want of " + cpuLacks.size() + " of them");
    }
    return String.format(
        Locale.ROOT,
        "%.1f us of CPU each, or %.1f us a call of any kind",
        cpuUsPerDecision,
        cpuUsPerCall);
  }

  private static List<String> details(GroupReport group) {
    List<String> lines = new ArrayList<>();
    group
        .others()
        .forEach(
            (kind, calls) -> {
              if (calls.perS() > 0 || calls.unanswered() > 0) {
                lines.add(
                    String.format(
                        Locale.ROOT,
                        "%,d %s/s, p50 %s ms, p99 %s ms, %,d unanswered",
                        calls.perS(),
                        kind,
                        millis(calls.p50Ms()),
                        millis(calls.p99Ms()),
                        calls.unanswered()));
              }
            });
    PartResult.Spread spread = group.spread();
    if (spread != null && spread.ranges() > 1) {
      lines.add(
          "ended in %d ranges, led by %d servers and stored on %d"
              .formatted(spread.ranges(), spread.leaders(), spread.nodes()));
    }
    if (group.goodput().showsOverload()) {
      lines.add(group.goodput().describe());
    }
    group.recoveries().forEach(recovery -> lines.add(recovery.describe()));
    return lines;
  }

  public String verdict() {
    return String.format(
        Locale.ROOT,
        "audit of %,d keys: %,d violations, %,d wrong denials; the run is %s",
        audit.keys(),
        violations,
        groups.values().stream().mapToLong(GroupReport::wrongDenials).sum(),
        complete ? "complete" : "INCOMPLETE");
  }

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String millis(double millis) {
    return millis == Waits.UNDECIDED_MS ? "undecided" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
