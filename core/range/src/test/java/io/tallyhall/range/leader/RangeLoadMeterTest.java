package io.tallyhall.range.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeLoadMeterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void checksAreIndivisibleAndDistinctKeysAreNot(int checksInFour) {
    RangeLoadMeter meter = new RangeLoadMeter();
    for (int i = 0; i < 10_000; i++) {
      Request request =
          i % 4 < checksInFour
              ? Request.Decide.check("w", Amounts.of("tokens", 1))
              : Request.Decide.lookup("w", "k" + i);
      meter.count(RangeAttempt.of(request, request.position(), 0, _ -> {}));
    }

    assertThat(meter.hotWorkspaces().getFirst().indivisibleShare())
        .isCloseTo(checksInFour / 4.0, within(0.001));
  }
}
