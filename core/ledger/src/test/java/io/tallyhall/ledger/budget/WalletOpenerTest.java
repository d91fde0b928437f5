package io.tallyhall.ledger.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import org.junit.jupiter.api.Test;

class WalletOpenerTest {
  @Test
  void noSpanClosesBeforeAKeyThatWasGrantedWhileTheHoldersWereCounted() {
    Limit limit = Limit.first(0, "t", 0, LimitSpec.of("t", PeriodKind.DAY), 0, 1, 1);
    Account home = new Account("w", Position.MIN, HolderName.of(Position.MIN, 0), true);
    home.adopt(LimitSet.EMPTY.with(limit));
    home.open(0, new Period(0, 1_000), 0);
    var opener = new WalletOpener(home, 100, 100);
    assertThat(opener.open(limit)).isEqualTo(Readiness.AWAITS_A_COUNT);
    opener.noteCount(new Budget(0, 0), 1, 100);

    WalletKeeper.noteKey(home, 0, 120);

    assertThat(opener.open(limit)).isEqualTo(Readiness.READY);
    assertThat(home.limitSet().wallets().getFirst().openFromMs()).isGreaterThan(120);
  }
}
