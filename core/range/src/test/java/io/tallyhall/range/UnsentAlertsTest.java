package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a workspace keeps while the receiver takes none of its alerts. */
class UnsentAlertsTest {
  private static final LimitSpec SPEC =
      LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(30, 40, 50, 60, 70, 80, 90, 100);
  private static final int ALERTS_A_ROUND = 8;

  private final Rig rig = new Rig();

  UnsentAlertsTest() {
    rig.receiver = (_, taken) -> taken.accept(false);
  }

  @Test
  void theNewest4096AreKept() {
    raise(515);
    rig.pass(3_000);
    assertKeptAndDroppedRounds(512, 3);
  }

  @Test
  void onlyTheNewest8AreKeptIfMemoryIsShort() {
    raise(5);
    rig.budgetBytes = rig.usedBytes() / 2;
    rig.pass(3_000);
    assertKeptAndDroppedRounds(1, 4);
  }

  @Test
  void aWorkingReceiverGetsThemAllEvenIfMemoryIsShort() {
    raise(5);
    rig.budgetBytes = rig.usedBytes() / 2;
    assertKeptAndDroppedRounds(5, 0);
  }

  @Test
  void alertsThatKeepFailingTakeTurns() {
    Map<Position, Integer> tries = new HashMap<>();
    List<Consumer<Boolean>> underWay = new ArrayList<>();
    rig.receiver =
        (alert, taken) -> {
          tries.merge(alert.id(), 1, Integer::sum);
          underWay.add(taken);
        };
    for (int i = 0; i < 1_000; i++) {
      rig.ask(new Request.PutLimit("w" + i, "tokens", SPEC, 10, null, 0));
      rig.ask(Request.Decide.charge("w" + i, "k", Rig.tokens(3)));
    }
    for (int turn = 0; turn < 100; turn++) {
      rig.pass(1_000);
      List<Consumer<Boolean>> refused = List.copyOf(underWay);
      underWay.clear();
      refused.forEach(taken -> taken.accept(false));
    }
    assertThat(tries.values()).hasSize(1_000).allMatch(count -> count >= 3);
  }

  /** Each round reaches every threshold, with its own number as the usage. */
  private void raise(int rounds) {
    for (int round = 1; round <= rounds; round++) {
      put(1_000_000);
      assertThat(rig.charge("k" + round, 1).status()).isEqualTo(Status.ALLOWED);
      put(round);
    }
  }

  private void assertKeptAndDroppedRounds(int kept, int dropped) {
    List<Alert> received = new ArrayList<>();
    rig.receiver =
        (alert, taken) -> {
          received.add(alert);
          taken.accept(true);
        };
    rig.pass(30_000);

    assertThat(received)
        .hasSize(kept * ALERTS_A_ROUND)
        .allMatch(alert -> alert.usage().used() > dropped);
    assertThat(received.stream().map(Alert::id).distinct()).hasSameSizeAs(received);
    assertThat(rig.alertsDropped).isEqualTo(dropped * ALERTS_A_ROUND);
    rig.assertSound();
  }

  private void put(long size) {
    assertThat(rig.ask(new Request.PutLimit(SHOP, "tokens", SPEC, size, null, 0)).status())
        .isEqualTo(Status.OK);
  }
}
