package io.tallyhall.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Clock;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final long FELLOW_SLEEPER = 1;
  private static final List<Long> WITNESSES = List.of(FELLOW_SLEEPER, 2L, 3L, 4L);

  private long monotonicMillis;
  private final Clock own =
      new Clock() {
        @Override
        public long nanos() {
          return monotonicMillis * 1_000_000;
        }

        @Override
        public long wallMillis() {
          return 1_900_000_000_000L + monotonicMillis;
        }
      };
  private final MajorityClock agreed = new MajorityClock(own);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuspendedNodeCatchesUpThoughAFellowSleeperAlwaysAnswersFirst(boolean fellowTrustsItself) {
    exchangeHeartbeats(0, true);
    assertThat(agreed.isKnown()).isTrue();

    for (int second = 0; second < 8; second++) {
      agreed.hearTrustedTime(own.wallMillis() + 9_000);
      exchangeHeartbeats(9_000, fellowTrustsItself);
    }

    assertThat(agreed.errorMillis()).isEqualTo(-9_000);
  }

  private void exchangeHeartbeats(long sleptMillis, boolean fellowTrustsItself) {
    agreed.tally(WITNESSES);
    monotonicMillis += 1_000;
    for (long witness : WITNESSES) {
      boolean slept = witness == FELLOW_SLEEPER;
      long wallMillis = own.wallMillis() + (slept ? 0 : sleptMillis);
      agreed.sample(witness, wallMillis, !slept || fellowTrustsItself, monotonicMillis);
    }
    agreed.tally(WITNESSES);
  }
}
