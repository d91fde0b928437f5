package io.tallyhall.bench;

import io.tallyhall.bench.report.PartResult;
import io.tallyhall.bench.report.ReportMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tallyhall bench merge}. */
@Command(name = "merge", description = "Makes one report and one audit from the parts of a run.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "PART",
      description = "What each part wrote to --report.")
  private List<Path> parts = new ArrayList<>();

  @Mixin private ReportOptions reportOptions = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    reportOptions.check();
    ReportMerger merger = new ReportMerger(PartResult.read(parts.getFirst()));
    for (Path part : parts.subList(1, parts.size())) {
      merger.add(PartResult.read(part));
    }
    return reportOptions.publish(merger.report());
  }
}
