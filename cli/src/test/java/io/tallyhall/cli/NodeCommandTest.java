package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.server.ServerSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeCommandTest {
  @TempDir Path dir;

  @Test
  void flagsOutrankTheFile() throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("node.conf"), "name = from-file \ndata=d\nzone=east\nseeds=a:1,b:2\n");
    ServerSettings settings =
        CommandLine.populateCommand(new NodeCommand(), "--config=" + file, "--zone=west")
            .settings();
    assertThat(settings.node().name()).isEqualTo("from-file");
    assertThat(settings.node().zone()).isEqualTo("west");
    assertThat(settings.node().seeds()).containsExactly("a:1", "b:2");
    assertThat(settings.node().founders()).isZero();
  }

  @Test
  void aMisspeltSettingIsRefused() throws IOException {
    Path file = Files.writeString(dir.resolve("node.conf"), "retention=48\n");
    assertThat(failureOf("--config=" + file)).contains("retention is not a setting");
  }

  @ParameterizedTest
  @CsvSource({
    "--bind=0.0.0.0, needs --credentials",
    "--http=0.0.0.0:7400, give the wildcard as --bind",
    "--peer=7402, must be HOST:PORT",
    "--retention-hours=23, --retention-hours must be from 24",
    "--replicas=2, replicas must be 3 or 5",
    "--credentials=missing, tallyhall credentials"
  })
  void aBadSettingIsNamedAndNothingIsWritten(String option, String message) {
    assertThat(failureOf(option)).contains(message);
    assertThat(dir.resolve("data")).doesNotExist();
  }

  private String failureOf(String option) {
    StringWriter errors = new StringWriter();
    int code =
        Main.commandLine()
            .setErr(new PrintWriter(errors, true))
            .execute("node", "--name=n", "--data=" + dir.resolve("data"), option);
    assertThat(code).isNotZero();
    return errors.toString();
  }
}
