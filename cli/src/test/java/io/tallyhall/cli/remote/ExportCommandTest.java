package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A purged workspace's last period ended on 1 February. */
class ExportCommandTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--ended-between 2027-01-03 2027-02-03",
        "--ended-between 2027-02-01T00:00:00Z 2027-03-01T00:00:00Z",
        "--at 2027-01-15T00:00:00Z --require-final"
      })
  void anExportForInvoicesThatLacksItFails(String options) throws IOException {
    assertThatThrownBy(() -> export(options)).hasMessageContaining("--skip-purged");
    assertThat(export(options + " --skip-purged")).contains("purged workspaces are left out");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--ended-between 2027-01-01T00:00:00Z 2027-02-01T00:00:00Z",
        "--ended-between 2027-02-03 2027-03-03",
        "--at 2027-02-01T00:00:00Z --require-final"
      })
  void anExportOfAnotherTimeGoesOn(String options) throws IOException {
    assertThat(export(options)).contains("rows: 0").doesNotContain("purged");
  }

  @Test
  void anExportOfThoseThatWereSetAsideFailsToo(@TempDir Path folder) throws IOException {
    String window = "--ended-between 2027-01-03 2027-02-03";
    Path rest = folder.resolve("rest.json");
    export(window + " --skip-purged --set-aside " + rest);

    assertThatThrownBy(() -> export(window + " --only " + rest))
        .hasMessageContaining("--skip-purged");
  }

  @Test
  void oneThatWasSetAsideAndThenPurgedCanBeSkipped(@TempDir Path folder) throws IOException {
    String window = "--ended-between 2027-01-03 2027-02-03 --skip-purged";
    Path rest = folder.resolve("rest.json");
    export(window + " --set-aside " + rest);
    Files.writeString(rest, Files.readString(rest).replace("{ }", "{\"gone\": \"a hold\"}"));

    assertThat(rest).content().contains("gone");
    assertThat(export(window + " --only " + rest)).contains("rows: 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-01 2027-02-01", "2027-01-03 2027-02-01"})
  void aWindowThatWouldMissItsMonthByAnInstantIsRefused(String dates) {
    assertThatThrownBy(() -> export("--ended-between " + dates))
        .hasMessageContaining("give 2027-01-03 2027-02-03");
  }

  private static String export(String options) throws IOException {
    var command = new ExportCommand();
    var said = new StringWriter();
    new CommandLine(command).setErr(new PrintWriter(said)).parseArgs(options.split(" "));
    try (var node =
        new ScriptedNode(
            page -> {
              page.put("as_of", "2027-04-01T00:00:00Z").putArray("workspaces");
              page.putArray("usage").addObject().put("workspace", "gone");
              page.putArray("purged_periods")
                  .addObject()
                  .put("ended_from", "2027-02-01T00:00:00Z")
                  .put("ended_through", "2027-02-01T00:00:00Z");
            })) {
      command.ask(node.api());
    }
    return said.toString();
  }
}
