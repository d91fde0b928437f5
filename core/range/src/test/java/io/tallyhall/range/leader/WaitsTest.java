package io.tallyhall.range.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.range.leader.Waits.Wait;
import org.junit.jupiter.api.Test;

class WaitsTest {
  private static final long QUICK_NANOS = 2_000_000;
  private static final long SLOW_NANOS = 2_000_000_000;

  private final Waits waits = new Waits();

  @Test
  void aReaderOutlastsTheGapsOfANodeThatRunsInBursts() {
    note(SLOW_NANOS, QUICK_NANOS, SLOW_NANOS, QUICK_NANOS);

    assertThat(waits.nanos(Wait.CENSUS_READER)).isGreaterThan(2 * SLOW_NANOS);
  }

  @Test
  void onePauseIsIgnoredAndSlowLinksAreSoonForgotten() {
    note(QUICK_NANOS, QUICK_NANOS, SLOW_NANOS);
    assertThat(waits.exchangeNanos()).isEqualTo(QUICK_NANOS);

    note(SLOW_NANOS, QUICK_NANOS, QUICK_NANOS, QUICK_NANOS);
    assertThat(waits.exchangeNanos()).isEqualTo(QUICK_NANOS);
  }

  private void note(long... exchangesNanos) {
    for (long nanos : exchangesNanos) {
      waits.noteExchange(nanos);
    }
  }
}
