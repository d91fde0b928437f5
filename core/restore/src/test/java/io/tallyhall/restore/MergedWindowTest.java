package io.tallyhall.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Window;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergedWindowTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long FIRST_MS = 10 * HOUR_MS;

  /** Home's first image has counted a commit whose key ends just afterwards. */
  @ParameterizedTest
  @CsvSource({"0, 130", "35000000, 160"})
  void aCommitDuringTheBackupCountsOnceIfTheLogCoversTheWindow(long wholeAfterMs, long total) {
    var window = new MergedWindow(HOUR_MS);
    Window first = Window.EMPTY.plus(100, FIRST_MS, HOUR_MS);
    window.take(first, FIRST_MS, FIRST_MS);
    window.take(first.plus(30, FIRST_MS + 50, HOUR_MS), FIRST_MS + 60, FIRST_MS);
    window.noteBilled(100, FIRST_MS + 5);
    window.bill(30, FIRST_MS + 10, true);

    assertThat(window.merged(wholeAfterMs, FIRST_MS + 60).totalAt(FIRST_MS + 60)).isEqualTo(total);
  }
}
