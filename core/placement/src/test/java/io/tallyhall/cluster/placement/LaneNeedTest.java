package io.tallyhall.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LaneNeedTest {
  private static final double CALLS_PER_LANE = 300_000;
  private static final double LIGHT = 20_000;
  private static final int LONGEST_SECONDS = 200_000;

  private final LaneNeed second = new LaneNeed(1, CALLS_PER_LANE);

  @Test
  void anEmptyLaneOpensForItsRateOrForAnOverload() {
    LaneNeed third = new LaneNeed(2, CALLS_PER_LANE);

    assertThat(second.isSpare(1_000, 299_000, false, 0, 0)).isTrue();
    assertThat(second.isSpare(1_000, 300_000, false, 0, 0)).isFalse();
    assertThat(third.isSpare(1_000, 599_000, false, 0, 0)).isTrue();
    assertThat(third.isSpare(1_000, LIGHT, true, 0, 0)).isFalse();
  }

  @Test
  void aLaneInUseIsKeptDownToHalfOfThatRateAndOnAnIdleNode() {
    assertThat(secondsUntilSpare(150_000, 0)).isEqualTo(LONGEST_SECONDS);
    assertThat(secondsUntilSpare(0, 0)).isEqualTo(LONGEST_SECONDS);
    assertThat(secondsUntilSpare(149_000, 0)).isEqualTo(5);
  }

  @Test
  void aLaneThatIsNeededStartsItsWaitAnew() {
    assertThat(second.isSpare(4_000, LIGHT, false, 1, 0)).isFalse();
    assertThat(second.isSpare(4_000, LIGHT, true, 1, 0)).isFalse();

    assertThat(secondsUntilSpare(LIGHT, 0)).isEqualTo(5);
  }

  @Test
  void eachReturnOfTheLoadLengthensTheNextWait() {
    for (int expected : new int[] {5, 20, 80}) {
      assertThat(secondsUntilSpare(LIGHT, 0)).isEqualTo(expected);
      assertThat(second.isSpare(1_000, LIGHT, false, 0, 0)).isTrue();
      assertThat(second.isSpare(1_000, CALLS_PER_LANE, false, 1, 0)).isFalse();
    }
  }

  @Test
  void recordsLengthenTheWaitUnlessTheyCameDuringIt() {
    assertThat(second.isSpare(1_000, LIGHT, false, 1, 100_000_000)).isFalse();

    assertThat(secondsUntilSpare(LIGHT, Long.MAX_VALUE)).isEqualTo(104);
  }

  @Test
  void aLargeStoreOutwaitsADay() {
    assertThat(Duration.ofSeconds(secondsUntilSpare(LIGHT, 1L << 40))).hasHours(25);
  }

  private int secondsUntilSpare(double calls, long bytes) {
    int seconds = 1;
    while (seconds < LONGEST_SECONDS && !second.isSpare(1_000, calls, false, 1, bytes)) {
      seconds++;
    }
    return seconds;
  }
}
