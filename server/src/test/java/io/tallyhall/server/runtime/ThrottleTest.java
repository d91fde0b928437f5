package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long NO_LIMIT = 1_000_000;

  private final Throttle throttle = new Throttle();

  @Test
  void aRestIsInProportionToTheWorkAndIsNotSavedUp() {
    throttle.set(9);

    assertThat(throttle.book(10, 100, NO_LIMIT)).isEqualTo(190);
    assertThat(throttle.book(20, 5_000, NO_LIMIT)).isEqualTo(5_180);
  }

  @Test
  void theThreadsOfALaneShareOneAllowance() {
    throttle.set(4);

    assertThat(throttle.book(10, 100, NO_LIMIT)).isEqualTo(140);
    assertThat(throttle.book(10, 100, NO_LIMIT)).isEqualTo(180);
  }

  @Test
  void aJobThatHasWaitedLongEnoughNeitherRestsNorLeavesADebt() {
    throttle.set(9);

    assertThat(throttle.book(100, 100, 300)).isEqualTo(300);
    assertThat(throttle.book(100, 400, 300)).isLessThanOrEqualTo(400);
    assertThat(throttle.book(10, 500, NO_LIMIT)).isEqualTo(590);
  }
}
