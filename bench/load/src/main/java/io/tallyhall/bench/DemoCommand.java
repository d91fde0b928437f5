package io.tallyhall.bench;

import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.cluster.ClusterOptions;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.report.GroupReport;
import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.Report;
import io.tallyhall.bench.report.ReportMerger;
import io.tallyhall.bench.run.EventLog;
import io.tallyhall.bench.run.Run;
import io.tallyhall.bench.run.RunOptions;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyhall demo}. */
@Command(
    name = "demo",
    sortOptions = false,
    description =
        "Shows a retry storm, a live split and the last of a budget, then audits them. Takes a minute.")
public final class DemoCommand implements Callable<Integer> {
  private record Caption(double atS, String text) {}

  /** Each comes just before what it describes in demo.json. */
  private static final List<Caption> CAPTIONS =
      List.of(
          new Caption(
              0.5, "Quillbyte spends the last 0.1% of a monthly limit, beside 500 neighbours."),
          new Caption(
              7.9,
              "1. A retry storm. A move is made to stall for 3 s: Quillbyte is told 'moving, nothing\n"
                  + "   charged', and its callers all retry on one beat. Watch the backlog and the neighbours."),
          new Caption(
              17.9,
              "2. A live split from 1 range to 32, with holds open and old keys being resent.\n"
                  + "   No key may be charged twice. Watch p99."),
          new Caption(
              30.9,
              "3. The last drop. The budget, now spread over 32 ranges, is about to run out.\n"
                  + "   Nothing may be denied that fits, and nothing allowed that does not."));

  @Option(
      names = "--scale",
      description = "Multiplies the rate of 6,000 requests a second (default: 1).")
  private double scale = 1;

  @Mixin private ReportOptions reportOptions = new ReportOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunOptions runOptions = new RunOptions();
    runOptions.scale = scale;
    runOptions.check(clusterOptions);
    reportOptions.check();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, 3)) {
      PartResult result =
          new Run(BuiltIn.workload("demo"), runOptions, cluster, System.out)
              .perform(DemoCommand::narrate);
      Report report = new ReportMerger(result).report();
      sumUp(report);
      return reportOptions.publish(report, cluster);
    }
  }

  private static void narrate(RunPlan plan, Generator generator, EventLog eventLog)
      throws InterruptedException {
    for (Caption caption : CAPTIONS) {
      generator.sleepUntil(caption.atS());
      System.out.println("\n" + caption.text() + "\n");
    }
  }

  private static void sumUp(Report report) {
    GroupReport hot = requireNonNull(report.groups().get("quillbyte"));
    GroupReport neighbours = requireNonNull(report.groups().get("neighbours"));
    System.out.printf(
        Locale.ROOT,
        """

        1. %,d requests were turned away, and %,d left undecided. The neighbours' worst p99 meanwhile: %s ms.
        2. Quillbyte's worst p99 around the split: %s ms.
        3. %,d denials, %,d of them wrong.
        """,
        hot.storm().refused(),
        hot.undecided(),
        worstP99(neighbours, 1),
        worstP99(hot, 2),
        hot.denied(),
        hot.wrongDenials());
  }

  /** In the ten seconds after a caption. */
  private static String worstP99(GroupReport group, int caption) {
    int from = (int) Math.ceil(CAPTIONS.get(caption).atS());
    return Report.millis(Collections.max(group.p99MsBySecond().subList(from, from + 10)));
  }
}
