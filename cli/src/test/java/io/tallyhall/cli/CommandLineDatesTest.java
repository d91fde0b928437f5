package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Year;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandLineDatesTest {
  @TempDir static Path dir;
  private static ProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = ProcessCluster.start(dir.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aDateIsReadWhereTheWorkspacesPeriodsBegin() throws IOException {
    run("limits set tokyo seats 1 --period lifetime").ok();
    run("workspace set tokyo --time-zone Asia/Tokyo").ok();
    run("limits set tokyo set 1 --period month --anchor 2026-02-28T15:00:00Z").ok();
    Path file = dir.resolve("zones.csv");
    Files.writeString(
        file,
        """
        workspace,name,limit,period,anchor
        tokyo,imported,1,month,2026-03-01
        tokyo,set,2,month,2026-03-01
        """);
    run("limits import " + file).ok();
    for (String name : new String[] {"set", "imported"}) {
      var limit = cluster.http(0).get("/v1/workspaces/tokyo/limits/" + name).json();
      assertThat(limit.path("time_zone").asText()).isEqualTo("Asia/Tokyo");
      assertThat(limit.path("anchor").asText()).startsWith("2026-02-28T15:00:00");
    }

    run("limits set west calls 1 --period month --time-zone America/Los_Angeles").ok();
    assertThat(run("workspace set west --anchor 2026-01-07 --json").json().path("anchor").asText())
        .startsWith("2026-01-07T08:00:00");
    String from = Year.now(ZoneOffset.UTC).plusYears(1).atDay(1).toString();
    assertThat(run("workspace set west --suspended --from " + from).ok())
        .contains(from + "T08:00:00");

    run("limits set noon calls 1 --period month --anchor 2026-01-01T12:00:00Z").ok();
    assertThat(run("workspace set noon --suspended --from " + from).code()).isEqualTo(2);
    run("limits set brief calls 1 --period minute --anchor 2026-01-01T12:00:30Z").ok();
    run("workspace set brief --suspended --from " + from).ok();
  }

  @Test
  void aLimitThatGetsANewAnchorStaysOnItsMeter() throws IOException {
    run("limits set acme cap 9 --period month --meter tokens").ok();
    var moved = run("limits set acme cap 9 --period month --anchor 2026-01-15 --replace --json");
    assertThat(moved.json().path("meter").asText()).isEqualTo("tokens");
  }

  private static CommandResult run(String line) {
    return CommandResult.against(cluster.url(0), line);
  }
}
