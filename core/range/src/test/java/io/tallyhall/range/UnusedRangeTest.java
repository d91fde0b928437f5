package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnusedRangeTest {
  /** Once a range has a time, the cluster no longer believes a large change of its clocks. */
  @Test
  void hasNoTimeUntilItsFirstCallAndIsUpgradedAheadOfThat() {
    Rig rig = new Rig();
    rig.pass(5_000);
    assertThat(rig.service.machines().latestStampMs()).isZero();

    rig.put("tokens", 10);
    assertThat(rig.service.machines().latestStampMs()).isPositive();
    assertThat(((RangeMachine) rig.ranges.getFirst().machine).ledger().state().isUpgraded())
        .isTrue();
  }
}
