package io.tallyhall.bench;

import static java.util.Objects.requireNonNull;

import io.tallyhall.bench.cluster.ClusterOptions;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.plan.Part;
import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.ReportMerger;
import io.tallyhall.bench.run.Run;
import io.tallyhall.bench.run.RunOptions;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyhall bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Runs a workload on a cluster and audits it. Fails on a broken promise, a skipped part or an undecided request.",
    subcommands = MergeCommand.class)
public final class BenchCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A workload; see workloads/FORMAT.md.")
  private @Nullable Path file;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "In place of the file's duration_s.")
  private @Nullable Double durationS;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "In place of the file's warmup_s.")
  private @Nullable Double warmupS;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description = "How every group calls: java, unpaced, http, http_batch, gate or grpc.")
  private @Nullable String protocol;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Each split asks to be led by at least this many servers.")
  private @Nullable Integer servers;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Change a field, as in groups.hot.client.callers=8; repeatable.")
  private List<String> sets = new ArrayList<>();

  @Option(names = "--event", paramLabel = "JSON", description = "Add an event; repeatable.")
  private List<String> events = new ArrayList<>();

  @Mixin private RunOptions runOptions = new RunOptions();
  @Mixin private ReportOptions reportOptions = new ReportOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null) {
      throw new IllegalArgumentException(
          "bench needs a workload file, such as workloads/hot-split.json");
    }
    runOptions.changes = changes();
    Workload written = Workload.read(file, runOptions.changes.toArray(String[]::new));
    Workload workload =
        written.lasting(
            Objects.requireNonNullElse(durationS, written.durationS()),
            Objects.requireNonNullElse(warmupS, written.warmupS()));
    clusterOptions.grpc =
        workload.groups().stream()
            .anyMatch(it -> it.client().protocolUsed() == Client.Protocol.GRPC);
    runOptions.check(clusterOptions);
    reportOptions.check();
    boolean whole = Part.parse(runOptions.part).of() == 1;
    if (!whole && (reportOptions.json == null || reportOptions.html != null)) {
      throw new IllegalArgumentException("--part needs --report, and leaves --html to bench merge");
    }
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, workload.nodeCount())) {
      PartResult result =
          new Run(workload, runOptions, cluster, System.out).perform(Run.Script.NONE);
      if (whole) {
        return reportOptions.publish(new ReportMerger(result).report(), cluster);
      }
      result.write(requireNonNull(reportOptions.json));
      result.findings().examples.forEach(violation -> System.out.println("VIOLATION " + violation));
      System.out.println(
          "wrote part " + runOptions.part + "; 'tallyhall bench merge' gives the verdict");
      return reportOptions.exitCode(
          result.skipped().isEmpty() && result.findings().violations() == 0, result.undecided());
    }
  }

  private List<String> changes() {
    List<String> changes = new ArrayList<>();
    if (protocol != null) {
      changes.add("groups.*.client.protocol=" + protocol);
    }
    if (servers != null) {
      changes.add("groups.*.servers=" + servers);
    }
    changes.addAll(sets);
    events.forEach(event -> changes.add("events.+=" + event));
    return changes;
  }
}
