package io.tallyhall.bench;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.bench.report.HtmlPage;
import io.tallyhall.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a report goes, and what fails a run. */
final class ReportOptions {
  @Option(
      names = "--report",
      paramLabel = "OUT",
      description = "Write the report as JSON; with --part, the part to merge.")
  @Nullable Path json;

  @Option(
      names = "--html",
      paramLabel = "OUT",
      description = "Write the report as one page with plots.")
  @Nullable Path html;

  @Option(
      names = "--allow-undecided",
      description = "Pass even if requests got no final answer, as under deliberate overload.")
  boolean allowUndecided;

  /** Checks the paths before the run, which may be long. */
  void check() {
    Stream.of(json, html)
        .filter(Objects::nonNull)
        .map(Path::toAbsolutePath)
        .filter(file -> Files.isDirectory(file) || !Files.isWritable(file.resolveSibling(".")))
        .findFirst()
        .ifPresent(
            file -> {
              throw new IllegalArgumentException("cannot write a report to " + file);
            });
  }

  /** Prints and writes the report, and gives the exit code. */
  int publish(Report report) throws IOException {
    report.print(System.out);
    if (json != null) {
      StrictJson.MAPPER.writerWithDefaultPrettyPrinter().writeValue(json.toFile(), report);
    }
    if (html != null) {
      Files.writeString(html, HtmlPage.of(report));
    }
    return exitCode(report.sound(), report.undecided());
  }

  /** A cluster that refused everything would pass the audit, so undecided requests fail a run. */
  int exitCode(boolean sound, long undecided) {
    if (!accepts(undecided)) {
      System.out.println(
          "FAILED: "
              + Report.count(undecided)
              + " requests got no final answer; --allow-undecided accepts that");
    }
    return sound && accepts(undecided) ? 0 : 1;
  }

  /** The same, and keeps the nodes' data and logs if the run failed. */
  int publish(Report report, TargetCluster cluster) throws IOException {
    if (!report.sound() || !accepts(report.undecided())) {
      cluster
          .keepData()
          .ifPresent(dir -> System.out.println("the nodes' data and logs are kept in " + dir));
    }
    return publish(report);
  }

  private boolean accepts(long undecided) {
    return allowUndecided || undecided == 0;
  }
}
