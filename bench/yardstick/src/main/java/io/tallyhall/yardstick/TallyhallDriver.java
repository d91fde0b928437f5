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

  /** Placement needs about this long to split a new load, and to spread it. */
  private static final int WARMUP_S = 10;

  private static final int REHEARSAL_S = 6;

  private TallyhallDriver() {}

  /** A rate of 0 is a closed loop. */
  static Trial run(TrafficKind load, int connections, long rate, int seconds, List<String> options)
      throws IOException, InterruptedException {
    Path root = Path.of(System.getProperty("yardstick.root"));
    Path folder = Files.createTempDirectory("yardstick");
    Path report = folder.resolve("report.json");
    Path log = folder.resolve("bench.log");
    String client = "--set=groups." + load + ".client.";
    List<String> command =
        new ArrayList<>(
            List.of(
                root.resolve("tallyhall").toString(),
                "bench",
                root.resolve("workloads/peer-" + load + ".json").toString(),
                "--scale=" + (rate == 0 ? 1 : rate / RATE_AT_SCALE_1),
                client + "callers=" + connections,
                "--rehearse=" + REHEARSAL_S,
                "--warmup=" + WARMUP_S,
                "--duration=" + (WARMUP_S + seconds),
                "--allow-undecided",
                "--report=" + report));
    command.addAll(options);
    if (rate == 0) {
      command.add(client + "in_flight=" + connections * Trial.LARGEST_BATCH);
    }
    if (options.stream().noneMatch(it -> it.startsWith("--threads"))) {
      int cores = Runtime.getRuntime().availableProcessors();
      command.add("--threads=" + Math.clamp(cores / 2, 1, connections));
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
        connections,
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
