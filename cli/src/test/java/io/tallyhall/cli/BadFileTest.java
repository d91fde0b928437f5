package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A script must be able to tell its own mistake from trouble in the cluster, which exits 1. */
class BadFileTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "status --token-file DIR/missing, there is no file named",
    "status --ca DIR/missing, cannot read a certificate",
    "limits import DIR, there is no file named"
  })
  void aFileThatCannotBeReadIsAUsageError(String line, String message) {
    CommandResult run =
        CommandResult.against("http://127.0.0.1:9299", line.replace("DIR", dir.toString()));
    assertThat(run.code()).isEqualTo(2);
    assertThat(run.err()).contains(message);
  }

  @ParameterizedTest
  @CsvSource({"'', is empty", "TOKEN=th_secret, the token alone", "\"th_secret\", the token alone"})
  void aTokenFileWithAnythingElseIsNamedAndNotQuoted(String text, String message)
      throws IOException {
    Path file = Files.writeString(dir.resolve("token"), text + "\r\n");
    CommandResult run =
        CommandResult.against("http://127.0.0.1:9299", "status --token-file " + file);
    assertThat(run.code()).isEqualTo(2);
    assertThat(run.err()).contains(message).doesNotContain("th_secret");
  }
}
