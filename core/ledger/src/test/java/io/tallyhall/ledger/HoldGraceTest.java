package io.tallyhall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import org.junit.jupiter.api.Test;

class HoldGraceTest {
  private static final Position HOME = Position.home("w");
  private static final long PROMISED_MS = 1_000;
  private static final long UNNOTICED_LAG_MS = 700;

  @Test
  void aHoldIsOverdueWithinTheSecondEvenIfItsLeadersTimeLags() {
    Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
    ledger.state().advanceTo(1_000);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    ledger.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    Cost cost = ledger.state().accounts().find(HOME, "w").limitSet().costOf(Amounts.of("t", 60));
    ledger.apply(new Command.Admit(HOME.next(), 0, cost, 5_000, new byte[0], "", Proof.NONE));
    long expiresAtMs = ledger.state().holds().get(HOME.next()).expiresAtMs();

    assertThat(ledger.state().holds().hasOverdue(HOME, expiresAtMs)).isFalse();
    assertThat(
            ledger.state().holds().hasOverdue(HOME, expiresAtMs + PROMISED_MS - UNNOTICED_LAG_MS))
        .isTrue();
  }
}
