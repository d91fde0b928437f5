package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallyhall.server.ServerSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

  @ParameterizedTest
  @CsvSource({
    "'', --zone=a, false",
    "founders=3, --testing, false",
    "'', --founders=3, true",
    "peer=192.0.2.1:7402, --founders=3, false",
    "peer=192.0.2.1:7402, --founders=3 --testing, true"
  })
  void onlyATestsFlagFoundsAClusterUnasked(String line, String flags, boolean founds)
      throws IOException {
    String shared = "name=n\ndata=d\nseeds=a:1\ncredentials=c\n";
    Path file = Files.writeString(dir.resolve("node.conf"), shared + line);
    String[] arguments = (flags + " --config=" + file).split(" ", flags.split(" ").length + 1);

    assertThat(
            CommandLine.populateCommand(new NodeCommand(), arguments)
                .settings()
                .node()
                .foundsUnasked())
        .isEqualTo(founds);
  }

  @ParameterizedTest
  @CsvSource({
    "TALLYHALL_SEED, a:1, false",
    "tallyhall_seeds, a:1, false",
    "TALLYHALL_HTTP_PORT, 8000, false",
    "TALLYHALL_SEEDS, a:1, true",
    "TALLYHALL_JAVA_OPTS, -Xmx1g, true",
    "TALLYHALL_TOKEN, secret, true",
    "TALLYHALL_SERVICE_HOST, 192.0.2.1, true",
    "TALLYHALL_PORT, tcp://192.0.2.1:7400, true",
    "TALLYHALL_PORT_7400_TCP_ADDR, 192.0.2.1, true",
    "TALLYHALL_PEERS_SERVICE_PORT_HTTP, 7400, true"
  })
  void aVariableThatNothingReadsIsRefusedUnlessKubernetesSetsIt(
      String name, String value, boolean passes) {
    var command = new CommandLine(new NodeCommand()).getCommandSpec();

    Throwable refusal =
        catchThrowable(() -> SettingSources.checkVariables(command, Map.of(name, value)));

    if (passes) {
      assertThat(refusal).isNull();
    } else {
      assertThat(refusal).hasMessageContaining(name + ", which is not a setting");
    }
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
