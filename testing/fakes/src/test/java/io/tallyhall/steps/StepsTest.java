package io.tallyhall.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class StepsTest {
  @Test
  void aLoopThatAllocatesNothingCountsByItsTurns() {
    int turns = 1_000;
    Steps.counting(
        () ->
            assertThat(Steps.of(() -> spin(2 * turns)) - Steps.of(() -> spin(turns)))
                .isEqualTo(2 * turns));
  }

  @Test
  void workThatIsNotCountedNeverReadsAsNone() {
    assertThatIllegalStateException().isThrownBy(() -> Steps.of(() -> spin(1)));
  }

  private static void spin(int turns) {
    for (int left = turns; left > 0; left--) {
      Thread.onSpinWait();
    }
  }
}
