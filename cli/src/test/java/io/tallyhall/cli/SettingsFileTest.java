package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SettingsFileTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name=n1\ndata=my store\nseeds=a:1,b:2\nmax-connections=20000",
        "\uFEFF# Notepad\r\nname = n1 \r\ndata=my store\r\nseeds=a:1, b:2\r\nmax-connections=20,000\r\ntesting=Off",
        "name=n1  # first\ndata=my store ; fast\nseeds=a:1,\\\n  b:2,\nmax-connections=20000 // peak\nname=n1",
        "name=\"n1\" # first\ndata='my store'\nseeds=\u201Ca:1 b:2\u201D\nmax-connections=\"20000\"\ntesting=0",
        "; old style\nName: n1\u00A0\n--data=my store\nexport TALLYHALL_SEEDS=a:1,b:2\nmax_connections=20_000"
      })
  void aSavedFileReadsLikeACleanOne(String text) throws IOException {
    NodeCommand node = read(text);
    assertThat(node.name).isEqualTo("n1");
    assertThat(node.data).hasToString("my store");
    assertThat(node.seeds).containsExactly("a:1", "b:2");
    assertThat(node.maxConnections).isEqualTo(20_000);
    assertThat(node.testing).isFalse();
  }

  @Test
  void quotesKeepWhatWouldBeAComment() throws IOException {
    NodeCommand node = read("name=\"n #1\"\ndata='a\\b;c'\ntesting=on");
    assertThat(node.name).isEqualTo("n #1");
    assertThat(node.data).hasToString("a\\b;c");
    assertThat(node.testing).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          name=n2               | line 3: name was already set to n1
          zone=a#rack4          | line 3: zone has `#`
          zone=a;               | line 3: zone has `;`
          zone="a               | line 3: zone has `"`
          zone="a" b            | line 3: zone has text after
          zone=a host=b         | line 3: zone has ` host=`
          credentials=C:\\tls   | line 3: credentials has `\\`
          credentials=          | line 3: credentials has no value
          credentials= # none   | line 3: credentials has no value
          host=$HOSTNAME        | line 3: host names a variable
          credentials=~/tls     | ~ is not expanded
          [node2]               | line 3: write name=value
          testing               | line 3: write name=value
          testing=maybe         | testing must be on or off
          config=other.conf     | line 3: config is not a setting
          """)
  void aDoubtfulLineIsNamedWithItsCause(String line, String cause) {
    assertThatThrownBy(() -> read("name=n1\ndata=d\n" + line)).hasMessageContaining(cause);
  }

  @Test
  void dataKeptUnderANameWithItsCommentIsNotLeftBehind() throws IOException {
    Path old = Files.createDirectory(dir.resolve("store # fast"));
    assertThatThrownBy(() -> read("name=n1\ndata=" + old))
        .hasMessageContaining("rename it to `" + dir.resolve("store") + "`");
  }

  @Test
  void anotherEncodingIsNamed() throws IOException {
    Path file = Files.writeString(dir.resolve("wide"), "name=n1", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> read(file)).hasMessageContaining("is not UTF-8");
  }

  private NodeCommand read(String text) throws IOException {
    return read(Files.writeString(dir.resolve("node.conf"), text));
  }

  private static NodeCommand read(Path file) {
    CommandLine.ParseResult parsed = Main.commandLine().parseArgs("node", "--config=" + file);
    return (NodeCommand) parsed.subcommand().commandSpec().userObject();
  }
}
