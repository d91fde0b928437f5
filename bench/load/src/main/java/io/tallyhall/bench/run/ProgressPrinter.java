package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.SecondSample;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.Report;
import io.tallyhall.bench.stats.CallStats;
import io.tallyhall.bench.stats.Waits;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;

/** Prints a line a second for each group, and keeps track of how lone workspaces are spread. */
final class ProgressPrinter {
  /** A second is shown this long after its end, by when nearly all of it should be decided. */
  private static final double SETTLE_S = 0.3;

  final Map<String, List<PartResult.Spread>> spreads = new ConcurrentHashMap<>();

  private final RunPlan plan;
  private final TargetCluster cluster;
  private final Generator generator;
  private final PrintStream out;

  ProgressPrinter(RunPlan plan, TargetCluster cluster, Generator generator, PrintStream out) {
    this.plan = plan;
    this.cluster = cluster;
    this.generator = generator;
    this.out = out;
  }

  void print() throws InterruptedException {
    int width = plan.groups.stream().mapToInt(it -> it.group.name().length()).reduce(5, Math::max);
    String format = "%6s  %-" + width + "s %10s %8s %8s %8s %8s %8s %7s%n";
    out.printf(
        format, "second", "group", "decided", "p50 ms", "p99 ms", "waiting", "refused", "denied",
        "ranges");
    for (int second = 0; second < plan.workload.seconds(); second++) {
      generator.sleepUntil(second + 1 + SETTLE_S);
      for (GroupPlan group : plan.groups) {
        String name = group.group.name();
        SecondSample sample = generator.sample(name, second);
        CallStats calls = sample.started();
        LongStream.range(calls.waits.undecided(), calls.offered - calls.waits.decided())
            .forEach(_ -> calls.waits.recordUndecided());
        List<PartResult.Spread> spread = spreads.getOrDefault(name, List.of());
        out.printf(
            format,
            second,
            name,
            Report.count(sample.decisions()),
            millis(calls, 50),
            millis(calls, 99),
            Report.count(sample.waiting()),
            Report.count(sample.refusals()),
            Report.count(calls.denied),
            spread.isEmpty() ? "" : spread.getLast().ranges());
      }
    }
  }

  void watchRanges() throws IOException, InterruptedException {
    for (int second = 0; second < plan.workload.seconds(); second++) {
      generator.sleepUntil(second + 0.95);
      for (GroupPlan group : plan.groups) {
        if (group.tenants.size() == 1) {
          List<TargetCluster.Range> ranges = cluster.ranges(group.tenants.getFirst().workspace());

          long holders = ranges.stream().flatMap(it -> it.replicas().stream()).distinct().count();
          spreads
              .computeIfAbsent(group.group.name(), _ -> new CopyOnWriteArrayList<>())
              .add(new PartResult.Spread(ranges.size(), Expectations.leaders(ranges), holders));
        }
      }
    }
  }

  private static String millis(CallStats calls, double percent) {
    double millis = calls.waits.percentileMs(percent);
    return calls.offered == 0 || millis == Waits.UNDECIDED_MS ? "..." : Report.millis(millis);
  }
}
