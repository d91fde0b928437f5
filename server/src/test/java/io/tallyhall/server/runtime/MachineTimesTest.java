package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTimesTest {
  @TempDir Path folder;

  @Test
  void stolenTimeIsThatOfAMeanCore() throws IOException {
    Path stat = Files.writeString(folder.resolve("stat"), stat(8));
    var times = new MachineTimes(() -> 0, stat);
    assertThat(times.stolen()).isEqualTo(40_000_000);

    Files.writeString(stat, stat(10));
    assertThat(times.stolen()).isEqualTo(50_000_000);

    Files.writeString(stat, "cpu  1 2\n");
    assertThat(times.stolen()).isEqualTo(50_000_000);
  }

  @Test
  void aSystemThatReportsNoTheftStillTellsTheProcessTime() {
    var times = new MachineTimes(() -> 0, folder.resolve("none"));
    assertThat(times.stolen()).isZero();
    assertThat(times.ofProcess()).isPositive();
  }

  private static String stat(int stolenTicks) {
    return "cpu  1 2 3 4 5 6 7 %d 0 0\ncpu0 1 1\ncpu1 1 1\nintr 5\n".formatted(stolenTicks);
  }
}
