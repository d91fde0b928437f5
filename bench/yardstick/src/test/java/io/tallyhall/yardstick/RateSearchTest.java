package io.tallyhall.yardstick;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(longs = {100_000, 400_000, 1_300_000, 2_900_000, 3_000_000, 5_000_000})
  void comesCloseBelowTheCapacityFromEitherSideByDefault(long capacity) throws Exception {
    assertThat(new RateSearch().highest(400_000, Yardstick.PROBES, rate -> rate <= capacity))
        .isBetween(capacity * 92 / 100, capacity);
  }

  @Test
  void goesOnAboveAFailureThatAHigherPassContradicts() throws Exception {
    RateSearch search = new RateSearch();
    search.note(100, false);
    search.note(200, true);
    search.note(400, false);
    assertThat(search.highest(100, 4, rate -> rate <= 300)).isBetween(276L, 300L);
  }

  @Test
  void givesZeroWhenNothingHolds() throws Exception {
    assertThat(new RateSearch().highest(400_000, 6, _ -> false)).isZero();
  }
}
