package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The generator and its audit against real node processes. */
class BenchTest {
  private static final String QUICK_START = "--jvm-option=-XX:TieredStopAtLevel=1";

  private static final String NO_WARM_UP = "--node-option=--warm-up-seconds=0";
  private static final int SET_UP_S = 20;

  @TempDir Path folder;

  @Test
  void everyFieldEventAndRoleRunsWithACleanAudit() throws IOException {
    Path page = folder.resolve("report.html");
    JsonNode report =
        passes(
            "bench",
            "../workloads/every-feature.json",
            "--nodes=4",
            QUICK_START,
            NO_WARM_UP,
            "--html=" + page);
    assertThat(report.get("events")).hasSize(18);
    assertThat(report.get("groups"))
        .hasSize(4)
        .allSatisfy(
            group -> {
              assertThat(group.get("denied").asLong()).isPositive();
              assertThat(group.get("decided").asLong()).isGreaterThan(group.get("denied").asLong());
              assertThat(group.get("undecided").asLong()).isZero();
              assertThat(group.get("p99_ms_by_second")).hasSize(24);
            });
    assertThat(page).content().contains("\"workload\":\"every-feature\"", "uPlot");
  }

  @Test
  void partsShareAHotWorkspaceAndMergeIntoOneAudit() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(folder.resolve("nodes"), 3);
        var threads = Executors.newCachedThreadPool()) {
      String startAt = "--start-at=" + (Instant.now().getEpochSecond() + SET_UP_S);
      List<Callable<Integer>> parts = new ArrayList<>();
      for (int part = 1; part <= 2; part++) {
        String[] arguments = {
          "bench",
          "../workloads/peer-hot.json",
          "--scale=0.0005",
          "--duration=2",
          "--warmup=0",
          "--rehearse=1",
          "--cluster=" + cluster.url(0),
          "--part=" + part + "/2",
          startAt,
          // A busy machine may take this long to show a part the time.
          "--clock-error-ms=500",
          "--report=" + folder.resolve("part" + part)
        };
        parts.add(() -> Main.commandLine().execute(arguments));
      }
      assertThat(threads.invokeAll(parts)).extracting(Future::get).containsExactly(0, 0);
    }
    JsonNode report = passes("bench", "merge", folder + "/part1", folder + "/part2");
    assertThat(report.at("/groups/hot/decided").asLong()).isBetween(850L, 1_150L);
  }

  @Test
  void aRunThatLeavesRequestsUndecidedFailsUnlessAllowed() throws Exception {
    Path hasty = folder.resolve("hasty.json");
    Files.writeString(
        hasty,
        Files.readString(Path.of("../workloads/peer-hot.json"))
            .replaceAll("(timeout|deadline)_ms\": \\d+", "$1_ms\": 0.001"));
    String[] run = {"bench", hasty.toString(), "--scale=0.00002", "--duration=1", "--warmup=0"};
    try (ProcessCluster cluster = ProcessCluster.start(folder.resolve("nodes"), 1)) {
      String nodes = "--cluster=" + cluster.url(0);
      assertThat(Main.commandLine().execute(with(run, nodes))).isOne();
      JsonNode report = passes(with(run, nodes, "--allow-undecided"));
      assertThat(report.at("/groups/hot/undecided").asLong()).isPositive();
    }
  }

  @Test
  void chargesThroughGatewaysHaveACleanAudit() throws IOException {
    JsonNode report =
        passes(
            "bench",
            "../workloads/every-feature.json",
            "--duration=3",
            "--warmup=0",
            "--nodes=1",
            "--set=groups.hot.client.protocol=grpc",
            "--set=groups.hourly.client.protocol=gate",
            "--set=events=[]");

    assertThat(report.at("/groups/hot/decided").asLong()).isPositive();
    assertThat(report.at("/groups/hourly/decided").asLong()).isPositive();
  }

  @Test
  void otherCallersAndStepsRunOverTlsWithACleanAudit() throws IOException {
    JsonNode report =
        passes(
            "bench",
            "../workloads/every-feature.json",
            "--duration=8",
            "--warmup=0",
            "--tls",
            "--set=groups.hot.client.protocol=http",
            "--set=groups.shifting.client.protocol=unpaced",
            "--set=events=[]",
            "--event={\"at_s\":2,\"do\":\"surge\",\"group\":\"shifting\",\"factor\":4,\"for_s\":2}",
            "--event={\"at_s\":5,\"do\":\"slow\",\"server\":\"leader:hot\",\"delay_ms\":30,\"for_s\":2}",
            "--set=before=[{\"do\":\"add_nodes\",\"count\":1},{\"do\":\"expect\",\"that\":\"ready\",\"within_s\":120}]",
            QUICK_START,
            NO_WARM_UP);
    assertThat(report.get("nodes").asInt()).isEqualTo(4);
    assertThat(report.at("/groups/hot/settlements/answered").asLong()).isPositive();
    assertThat(report.at("/groups/hot/recoveries")).hasSize(2);
    JsonNode decided = report.at("/groups/shifting/by_second/decided");
    assertThat(decided.get(3).asLong()).isGreaterThan(2 * decided.get(1).asLong());
  }

  @Test
  void promisesHoldUnderRandomFaults() throws IOException {
    JsonNode report =
        passes("chaos", "--seconds=30", "--scale=0.2", "--nodes=3", QUICK_START, NO_WARM_UP);
    assertThat(report.get("events")).isNotEmpty();
  }

  private JsonNode passes(String... arguments) throws IOException {
    Path report = folder.resolve("report.json");
    assertThat(Main.commandLine().execute(with(arguments, "--report=" + report))).isZero();
    return new ObjectMapper().readTree(report.toFile());
  }

  private static String[] with(String[] arguments, String... more) {
    return Stream.concat(Stream.of(arguments), Stream.of(more)).toArray(String[]::new);
  }
}
