package io.tallyhall.bench;

import io.tallyhall.bench.cluster.ClusterOptions;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.ReportMerger;
import io.tallyhall.bench.run.RandomFaults;
import io.tallyhall.bench.run.Run;
import io.tallyhall.bench.run.RunOptions;
import io.tallyhall.bench.workload.Workload;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyhall chaos}. */
@Command(
    name = "chaos",
    sortOptions = false,
    description =
        "Kills, freezes, cuts off, wipes and restores real nodes at random under load, and audits the history.")
public final class ChaosCommand implements Callable<Integer> {
  private static final int DEFAULT_NODES = 5;

  @Option(
      names = "--seconds",
      description = "How long the load and the faults last (default: ${DEFAULT-VALUE}).")
  private int seconds = 1_800;

  @Option(
      names = "--seed",
      description = "Fixes the order of faults (default: random, and printed).")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--scale",
      description = "Multiplies the rate of 1,500 requests a second (default: 1).")
  private double scale = 1;

  @Mixin private ReportOptions reportOptions = new ReportOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || seconds > 86_400) {
      throw new IllegalArgumentException("--seconds must be from 1 to 86400");
    }
    if (clusterOptions.cluster != null
        || Objects.requireNonNullElse(clusterOptions.nodes, DEFAULT_NODES) < 3) {
      throw new IllegalArgumentException(
          "chaos destroys disks, so it starts its own cluster, of 3 nodes or more");
    }
    RunOptions runOptions = new RunOptions();
    runOptions.scale = scale;
    runOptions.check(clusterOptions);
    reportOptions.check();
    System.out.println("seed " + seed);
    Workload workload = BuiltIn.workload("chaos").lasting(seconds, 0);
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, DEFAULT_NODES)) {
      PartResult result =
          new Run(workload, runOptions, cluster, System.out)
              .perform(
                  (plan, generator, eventLog) ->
                      new RandomFaults(plan, cluster, generator, eventLog, seed).run());
      return reportOptions.publish(new ReportMerger(result).report(), cluster);
    }
  }
}
