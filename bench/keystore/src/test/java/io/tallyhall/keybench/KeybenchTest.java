package io.tallyhall.keybench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class KeybenchTest {
  @ParameterizedTest
  @ValueSource(strings = {"day --keys 500000", "soak --days 2 --day-seconds 1 --rate 20000"})
  void aSmallRunOnARealDiskAnswersRightlyAndLeavesNothing(String arguments, @TempDir Path folder) {
    StringWriter out = new StringWriter();
    String[] words =
        Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--in", folder.toString()))
            .toArray(String[]::new);
    assertThat(new CommandLine(new KeybenchCommand()).setOut(new PrintWriter(out)).execute(words))
        .isZero();
    assertThat(out.toString()).contains("wrong answers: 0");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aHistoryHasAboutItsKeysInEveryWindow(@TempDir Path folder) throws IOException {
    Path data = folder.resolve("data");
    Keys keys = new Keys(20_001 * Keys.DAY_MS, 1, 1);
    new DrivenStore(data, keys, false).closeAndKeepFiles();
    String history = "%d,%d,102400,5".formatted(20_000 * Keys.DAY_MS, keys.startMs());

    assertThat(new CommandLine(new KeybenchCommand()).execute("history", data.toString(), history))
        .isZero();

    try (DrivenStore filled = new DrivenStore(data, keys, false)) {
      assertThat(filled.stats().records()).isBetween(102_360L, 102_400L);
    }
  }

  @Test
  void aCopiedHistoryJoinsAStoresOwnRecords(@TempDir Path folder) throws IOException {
    String history = folder.resolve("history").toString();
    Path data = folder.resolve("data");
    Keys keys = new Keys(System.currentTimeMillis(), 1_000_000, 1);
    DrivenStore own = new DrivenStore(data, keys, false);
    own.repeat(own::putNext, 10);
    own.closeAndKeepFiles();

    assertThat(new CommandLine(new KeybenchCommand()).execute("fill", history, "--keys=50000"))
        .isZero();
    assertThat(new CommandLine(new KeybenchCommand()).execute("copy", history, data.toString()))
        .isZero();

    try (DrivenStore both = new DrivenStore(data, keys, false)) {
      assertThat(both.stats().records()).isEqualTo(50_010);
    }
  }
}
