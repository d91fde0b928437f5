package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  private final FlushSchedule schedule = new FlushSchedule();

  @Test
  void aLoneCallerIsNeverLoad() {
    for (long now = -10_000_000; now < 10_000_000; now += 500_000) {
      schedule.batchArrived(now);
      assertThat(schedule.isUnderLoad(now)).isFalse();
    }
  }

  @Test
  void aCrowdIsLoadUntilAQuietPeriodHasPassed() {
    for (int batch = 0; batch < FlushSchedule.BATCHES_UNDER_LOAD; batch++) {
      schedule.batchArrived(batch);
    }
    assertThat(schedule.isUnderLoad(2 * FlushSchedule.PERIOD_NANOS - 1)).isTrue();
    assertThat(schedule.isUnderLoad(2 * FlushSchedule.PERIOD_NANOS)).isFalse();
  }
}
