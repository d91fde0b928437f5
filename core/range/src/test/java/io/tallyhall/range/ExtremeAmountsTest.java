package io.tallyhall.range;

import static io.tallyhall.api.Rules.MAX_AMOUNT;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.wallet.Reading;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No sum wraps around, however many of the greatest amounts it takes. */
class ExtremeAmountsTest {
  private static final LimitSpec HARD = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec SOFT = HARD.withSoft(true);

  private final Rig rig = new Rig();

  /** 2,048 of them come to just under 2^64. */
  @ParameterizedTest
  @CsvSource({"false, 1100", "false, 2050", "true, 1100", "true, 2050"})
  void hugeRecordsLeaveTheWalletWholeHoweverLateHomeHearsOfThem(boolean soft, int records) {
    put(soft ? SOFT : HARD, 1_000, 3);
    grant("first", 100);
    rig.ask(Decide.record(SHOP, rig.keyIn(1), tokens(MAX_AMOUNT)));
    rig.pass(200);
    for (int i = 0; i < records; i++) {
      rig.send(Decide.record(SHOP, rig.keyIn(1 + i % 2), tokens(MAX_AMOUNT)));
      rig.send(Decide.record(SHOP, rig.keyIn(1), tokens(MAX_AMOUNT)));
      if (i % 200 == 0) {
        rig.settle();
      }
    }
    rig.pass(200);
    grant("nothing", 0);
    assertThat(rig.ask(Request.ReadUsage.lookingAhead(SHOP))).isInstanceOf(Answer.Outlook.class);
    assertRow(1_100, 0, MAX_AMOUNT);
    assertThat(readingOfTheWallet()).isEqualTo(new Reading(1_100, 1_100, 0, MAX_AMOUNT, false));

    rig.merge();
    grant("second", 50);
    rig.merge();
    grant("third", 50);
    assertRow(1_200, 0, MAX_AMOUNT);
    assertThat(rig.ask(Request.ReadUsage.lookingAhead(SHOP))).isInstanceOf(Answer.Outlook.class);
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void workAfterARefundedHugeRecordIsBilledInFull(int ways, boolean hasAWallet) {
    put(HARD, 1_000, ways);
    if (hasAWallet) {
      grant("first", 100);
    }
    String mistake = rig.keyIn(ways - 1);
    rig.ask(Decide.record(SHOP, mistake, tokens(MAX_AMOUNT)));
    PlansTest.decided(rig, Decide.refund(SHOP, mistake, tokens(MAX_AMOUNT)));
    rig.ask(Decide.record(SHOP, rig.keyIn(ways - 1), tokens(5_000)));
    LimitUsage row = rig.usage();
    assertThat(row.used() + row.overage() - row.refunded()).isEqualTo(5_000);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSoftLimitHoldsTheGreatestAmountAndNoMore(int ways) {
    put(SOFT, 100, ways);
    String first = rig.keyIn(ways - 1);
    String last = rig.keyIn(0);
    assertThat(reserve(first, MAX_AMOUNT - 5)).isEqualTo(Status.ALLOWED);
    rig.pass(5_000);
    assertThat(reserve(rig.keyIn(ways / 2), 6)).isEqualTo(Status.DENIED);
    assertThat(reserve(last, 4)).isEqualTo(Status.ALLOWED);
    assertThat(List.of(6L, 5L)).map(size -> grows(last, size)).containsExactly(false, true);
    assertThat(rig.charge(rig.keyIn(ways - 1), 7).status()).isEqualTo(Status.ALLOWED);
    assertRow(7, MAX_AMOUNT, 0);

    rig.ask(Decide.release(SHOP, first));
    rig.pass(5_000);
    assertThat(rig.balance(0).round() % 2).as("gathered").isZero();
    assertThat(reserve(rig.keyIn(ways / 2), MAX_AMOUNT - 5)).isEqualTo(Status.ALLOWED);
    assertRow(7, MAX_AMOUNT, 0);
  }

  @Test
  void aSplitGivesNoHolderRoomBeyondThat() {
    put(SOFT, 100, 1);
    reserve("all", MAX_AMOUNT);
    rig.split(3);
    rig.settle();
    assertThat(reserve(rig.keyIn(2), 1)).isEqualTo(Status.DENIED);
    rig.ask(Decide.release(SHOP, "all"));
    assertThat(reserve(rig.keyIn(2), MAX_AMOUNT)).isEqualTo(Status.ALLOWED);
    assertRow(0, MAX_AMOUNT, 0);
  }

  @Test
  void anExpiredHoldIsInNobodysWay() {
    put(SOFT, 100, 3);
    rig.reserve(rig.keyIn(1), MAX_AMOUNT, 100);
    rig.skipTo(rig.millis() + 1_000);
    assertThat(reserve(rig.keyIn(2), MAX_AMOUNT)).isEqualTo(Status.ALLOWED);
  }

  @Test
  void soDoesEachSubjectsSoftCounter() {
    put(SOFT.withPer(Per.SUBJECT), 100, 1);
    assertThat(
            List.of(
                Decide.reserve(SHOP, "a", tokens(MAX_AMOUNT), 60_000).by(Party.of("ann")),
                Decide.reserve(SHOP, "b", tokens(1), 60_000).by(Party.of("ann")),
                Decide.reserve(SHOP, "c", tokens(1), 60_000).by(Party.of("bob"))))
        .map(call -> rig.ask(call).status())
        .containsExactly(Status.ALLOWED, Status.DENIED, Status.ALLOWED);
  }

  @Test
  void entriesOfFormat7AdmitWhatTheyDid() {
    Rig old = new Rig(7);
    old.ask(new Request.PutLimit(SHOP, "tokens", SOFT, 100, null, 0));
    assertThat(List.of("a", "b"))
        .map(key -> old.reserve(key, MAX_AMOUNT, 60_000).status())
        .containsOnly(Status.ALLOWED);
  }

  /** Further work would make {@code used} fall or pass the greatest amount. */
  @ParameterizedTest
  @CsvSource({"0, 0", "200, 200", "500, 500", "900, 500"})
  void aRefundComesOffTheBillAndRaisesTheLimitNoFurtherThanTheGreatestAmount(
      long below, long room) {
    put(HARD, MAX_AMOUNT - below, 1);
    rig.charge("most", MAX_AMOUNT - below - 500);
    rig.charge("job", 500);
    rig.ask(Decide.refund(SHOP, "job", tokens(500)));
    assertThat(rig.usage().refunded()).isEqualTo(500);
    assertThat(rig.charge("too much", room + 1).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge("the rest", room).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aNewAnchorGivesRoomAgainAfterAHugeRecordsRefund() {
    put(HARD, 1_000, 1);
    rig.ask(Decide.record(SHOP, "mistake", tokens(MAX_AMOUNT)));
    rig.ask(Decide.refund(SHOP, "mistake", tokens(MAX_AMOUNT)));
    assertThat(rig.usage().remaining()).isZero();
    PlansTest.put(rig, PlansTest.EDIT.anchoredAt(new WorkspaceEdit.Anchor(rig.millis(), "UTC")));
    assertThat(rig.usage().remaining()).isEqualTo(1_000);
  }

  private Reading readingOfTheWallet() {
    var ledger = ((RangeMachine) rig.ranges.getFirst().machine).ledger();
    Wallet wallet =
        ledger.state().accounts().find(Position.home(SHOP), SHOP).wallets().of("tokens").getFirst();
    return wallet.reading(wallet.outlook().current());
  }

  private void put(LimitSpec spec, long size, int ways) {
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, size, null, 0));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
  }

  private void grant(String key, long amount) {
    PlansTest.decided(rig, new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER));
  }

  private Status reserve(String key, long amount) {
    return rig.reserve(key, amount, 60_000).status();
  }

  private Boolean grows(String key, long size) {
    Decide report = Decide.report(SHOP, key, tokens(0), 60_000).growingTo(tokens(size));
    return ((Answer.Reported) rig.ask(report)).grown();
  }

  private void assertRow(long used, long held, long overage) {
    LimitUsage row = rig.usage();
    assertThat(List.of(row.used(), row.held(), row.overage())).containsExactly(used, held, overage);
    rig.assertSound();
  }
}
