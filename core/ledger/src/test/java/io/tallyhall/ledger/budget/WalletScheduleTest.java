package io.tallyhall.ledger.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.ledger.wallet.Wallet;
import org.junit.jupiter.api.Test;

class WalletScheduleTest {
  private final WalletSchedule schedule = new WalletSchedule(3, new Wallet());

  @Test
  void anOpenWalletMustRestBeforeItIsCountedOrOpenedAgain() {
    schedule.beginCounting();
    schedule.open(100);

    assertThatThrownBy(schedule::beginCounting)
        .hasMessage("the wallet of limit 3 cannot go from OPEN to COUNTING");
    assertThatThrownBy(() -> schedule.open(50))
        .hasMessage("the wallet of limit 3 cannot go from OPEN to OPEN");
    assertThat(schedule.reachedMs).isEqualTo(100);

    schedule.rest();
    schedule.beginCounting();
    assertThat(schedule.copy().isCounting()).isTrue();
  }
}
