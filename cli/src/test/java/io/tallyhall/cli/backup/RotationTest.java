package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotationTest {
  private static final long MINUTE_MS = 60_000;

  @Test
  void runsEveryMinuteEachReadLittleAndTogetherReadEveryFileInADay() {
    List<RecordsFile> files =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new RecordsFile(i + ".records", 0, 16 << 20, List.of()))
            .toList();
    Set<String> read = new HashSet<>();
    for (long minute = 5_000; minute < 5_000 + 24 * 60; minute++) {
      Set<String> due = Rotation.due(files, minute * MINUTE_MS, (minute + 1) * MINUTE_MS);
      assertThat(due).hasSizeLessThan(10);
      read.addAll(due);
    }
    assertThat(read).hasSameSizeAs(files);
    assertThat(Rotation.due(files, 7, 7 + 24 * 60 * MINUTE_MS)).hasSameSizeAs(files);
  }
}
