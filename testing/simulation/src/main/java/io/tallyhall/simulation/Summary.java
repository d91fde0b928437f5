package io.tallyhall.simulation;

import io.tallyhall.simulation.world.Violation;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;

/** Adds up the outcomes of many seeds. Any thread may add one. */
final class Summary {
  /** Further failures are only counted. */
  private static final int MAX_LISTED = 50;

  private final PrintWriter out;
  private final Map<String, Long> times = new TreeMap<>();
  private final Map<String, Long> seeds = new TreeMap<>();
  private long finished;
  private long failed;
  private long digest;

  Summary(PrintWriter out) {
    this.out = out;
  }

  synchronized void add(SeedResult outcome, boolean inFull) {
    digest += outcome.digest();
    outcome
        .paths()
        .forEach(
            (path, count) -> {
              times.merge(path, count, Long::sum);
              seeds.merge(path, 1L, Long::sum);
            });
    Violation violation = outcome.violation();
    if (violation != null && ++failed <= MAX_LISTED) {
      String headline = String.valueOf(violation.getMessage()).lines().findFirst().orElse("");
      out.printf("seed %d FAILED %s%n", outcome.seed(), headline);
      if (inFull) {
        violation.printStackTrace(out);
      }
    }
    if (++finished % 1_000 == 0) {
      out.printf("%d seeds run, %d failed%n", finished, failed);
    }
    out.flush();
  }

  synchronized boolean hasFailures() {
    return failed > 0;
  }

  synchronized void print() {
    out.printf("%-40s %12s %8s%n", "path", "times", "seeds");
    times.forEach((path, count) -> out.printf("%-40s %12d %8d%n", path, count, seeds.get(path)));
    out.printf("%d seeds, %d failed, digest %016x%n", finished, failed, digest);
    if (failed > 0) {
      out.println("Replay one with: tallyhall simulate --seed S [--trace]");
    }
    out.flush();
  }
}
