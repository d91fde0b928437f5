package io.tallyhall.yardstick;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.bench.cluster.Folders;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.bench.stats.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One audited run of {@code tallyhall bench} on a fresh three-node cluster. */
final class TallyhallDriver {
  private static final double RATE_AT_SCALE_1 = 1e6;
  private static final int WARMUP_S = 4;
  private static final int REHEARSAL_S = 6;
  private static final int RATE_PER_THREAD = 150_000;

  private TallyhallDriver() {}

  static Trial run(TrafficKind load, long rate, int seconds, List<String> options)
      throws IOException, InterruptedException {
    Path root = Path.of(System.getProperty("yardstick.root"));
    Path folder = Files.createTempDirectory("yardstick");
    Path report = folder.resolve("report.json");
    Path log = folder.resolve("bench.log");
    List<String> command =
        new ArrayList<>(
            List.of(
                root.resolve("tallyhall").toString(),
                "bench",
                root.resolve("workloads/peer-" + load + ".json").toString(),
                "--scale=" + rate / RATE_AT_SCALE_1,
                "--rehearse=" + REHEARSAL_S,
                "--warmup=" + WARMUP_S,
                "--duration=" + (WARMUP_S + seconds),
                "--allow-undecided",
                "--report=" + report));
    command.addAll(options);
    // Bench keeps to a third of the cores, which is too few above 1,500,000 a second on 32.
    int cores = Runtime.getRuntime().availableProcessors();
    long threads = Math.min(Math.ceilDiv(rate, RATE_PER_THREAD), cores / 2);
    if (threads > cores / 3 && options.stream().noneMatch(it -> it.startsWith("--threads"))) {
      command.add("--threads=" + threads);
    }
    ProcessBuilder bench =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    if (bench.start().waitFor() != 0) {
      throw new IOException("bench failed; see " + log);
    }
    JsonNode json = StrictJson.MAPPER.readTree(report.toFile());
    Folders.delete(folder);
    JsonNode group = json.required("groups").required(load.toString());
    return new Trial(
        "tallyhall",
        load,
        0,
        rate,
        json.required("decisions_per_s").asLong(),
        group.required("p50_ms").asDouble(),
        group.required("undecided").asLong() > 0
            ? Waits.UNDECIDED_MS
            : group.required("p99_ms").asDouble(),
        json.required("cpu_us_per_decision").asDouble(),
        json.required("generator").required("lag_p99_ms").asDouble());
  }
}
