package io.tallyhall.yardstick;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(longs = {30_000, 400_000, 1_300_000})
  void comesCloseBelowTheCapacityFromEitherSide(long capacity) throws Exception {
    assertThat(RateSearch.highest(400_000, 10, rate -> rate <= capacity))
        .isBetween(capacity * 92 / 100, capacity);
  }

  @Test
  void givesZeroWhenNothingHolds() throws Exception {
    assertThat(RateSearch.highest(400_000, 6, _ -> false)).isZero();
  }
}
