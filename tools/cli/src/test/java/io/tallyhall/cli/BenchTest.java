package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The generator and its audit against real node processes. */
class BenchTest {
  private static final String QUICK_START = "--jvm-option=-XX:TieredStopAtLevel=1";

  @TempDir Path folder;

  @Test
  void everyFieldEventAndRoleRunsWithACleanAudit() throws IOException {
    Path page = folder.resolve("report.html");
    JsonNode report =
        passes("bench", "../../workloads/every-feature.json", "--nodes=4", "--html=" + page);
    assertThat(report.get("events")).hasSize(16);
    assertThat(report.get("groups"))
        .hasSize(3)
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
  void promisesHoldUnderRandomFaults() throws IOException {
    JsonNode report = passes("chaos", "--seconds=30", "--scale=0.2", "--nodes=3");
    assertThat(report.get("events")).isNotEmpty();
  }

  private JsonNode passes(String... arguments) throws IOException {
    Path report = folder.resolve("report.json");
    String[] all =
        Stream.concat(Stream.of(arguments), Stream.of(QUICK_START, "--report=" + report))
            .toArray(String[]::new);
    assertThat(Main.commandLine().execute(all)).isZero();
    return new ObjectMapper().readTree(report.toFile());
  }
}
