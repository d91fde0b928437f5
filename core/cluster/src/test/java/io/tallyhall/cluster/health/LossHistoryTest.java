package io.tallyhall.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LossHistoryTest {
  private static final int SLICE = 20;

  private final LossHistory history = new LossHistory();

  @ParameterizedTest
  @CsvSource({"0.9, 0.01, 60", "0.5, 0.01, 120", "0.25, 0.01, 380", "0.5, 0.2, 920"})
  void theHeavierALossTheSoonerItIsProved(double share, double ofFollower, int millis) {
    int elapsed = 0;
    for (; history.provedAbove() <= ofFollower; elapsed += SLICE) {
      history.add(SLICE, share * SLICE);
    }
    assertThat(elapsed).isEqualTo(millis);
  }

  @Test
  void onePauseProvesNothingButIsToldForFiveSeconds() {
    history.add(1_000, 1_000);
    for (int elapsed = 0; elapsed < 5_000; elapsed += SLICE) {
      assertThat(history.provedAbove()).isZero();
      assertThat(history.share()).isGreaterThan(0.15);
      history.add(SLICE, 0);
    }
    assertThat(history.share()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.3, 0.5})
  void anEqualLossIsNeverProved(double share) {
    var random = new SplittableRandom(1);
    var follower = new LossHistory();
    for (int elapsed = 0; elapsed < 600_000; elapsed += SLICE) {
      history.add(SLICE, SLICE * random.nextDouble(2 * share));
      follower.add(SLICE, SLICE * random.nextDouble(2 * share));
      assertThat(history.provedAbove()).isLessThanOrEqualTo(follower.share());
    }
  }
}
