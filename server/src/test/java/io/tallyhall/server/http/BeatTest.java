package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private final Beat beat = new Beat();

  @Test
  void aLoneCallerIsNeverLoad() {
    for (long now = -10_000_000; now < 10_000_000; now += 500_000) {
      beat.batchArrived(now);
      assertThat(beat.isUnderLoad(now)).isFalse();
    }
  }

  @Test
  void aCrowdIsLoadUntilAQuietPeriodHasPassed() {
    for (int batch = 0; batch < Beat.BATCHES_UNDER_LOAD; batch++) {
      beat.batchArrived(batch);
    }
    assertThat(beat.isUnderLoad(2 * Beat.PERIOD_NANOS - 1)).isTrue();
    assertThat(beat.isUnderLoad(2 * Beat.PERIOD_NANOS)).isFalse();
  }
}
