package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.Renewals;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateExtensionTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, true"})
  void aLateAttemptOfOneCallExtendsNoFurtherButAnotherCallDoes(int ways, boolean newLeader) {
    Rig rig = Rig.withLimit(100, ways);
    rig.reserve("k", 1, 3_000);
    Request.Decide extend = call(rig, "k");
    var first = (Answer.Extended) rig.ask(extend);
    if (newLeader) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend)).isEqualTo(first);
    assertThat(rig.ask(call(rig, "k"))).isEqualTo(new Answer.Extended(rig.millis() + 8_000));
    rig.assertSound();
  }

  @Test
  void norDoesOneThatManyOtherExtensionsHaveOvertaken() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 1, 3_000);
    rig.reserve("other", 1, 3_000);
    Request.Decide extend = call(rig, "k");
    Answer first = rig.ask(extend);
    for (int others = 0; others < 49_000; others++) {
      rig.ask(call(rig, "other"));
    }
    rig.pass(2_000);

    assertThat(rig.ask(extend))
        .isEqualTo(first)
        .isEqualTo(new Answer.Extended(rig.millis() + 6_000));
  }

  @Test
  void anExtensionNeverCountsFromTheFuture() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 1, 3_000);
    assertThat(rig.ask(Request.Decide.extend(SHOP, "k", 8_000).countingFrom(Long.MAX_VALUE)))
        .isEqualTo(new Answer.Extended(rig.millis() + 8_000));
  }

  @ParameterizedTest
  @CsvSource({"1", "4"})
  void aLateCopyOfAReportExtendsNoFurtherButTheSameTotalsInANewCallDo(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    rig.reserve("k", 9, 3_000);
    long answered = expiryAfterReport(rig, 1, 0);
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.pass(2_000);
    assertThat(expiryAfterReport(rig, 1, 0)).isEqualTo(answered);

    assertThat(expiryAfterReport(rig, 1, 1)).isEqualTo(rig.millis() + 8_000);
    rig.pass(1_000);
    long byAnotherSender = expiryAfterReport(rig, 2, 0);
    assertThat(byAnotherSender).isEqualTo(rig.millis() + 8_000);
    rig.pass(2_000);
    assertThat(expiryAfterReport(rig, 1, 0)).isEqualTo(byAnotherSender);
    rig.assertSound();
  }

  @Test
  void aCallThatWasOvertakenStillGetsItsWholeTimeAndStoresItsTotals() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    long overtakenAtMs = expiryAfterReport(rig, 1, 1) - 8_000;
    rig.pass(2_000);
    Amounts totals = Amounts.of("tokens", 5);
    var answer =
        (Answer.Reported)
            rig.ask(Request.Decide.report(SHOP, "k", totals, 60_000).numbered(CallNumber.of(1, 0)));
    assertThat(answer.hold().expiresAtMs()).isEqualTo(overtakenAtMs + 60_000);
    assertThat(answer.amounts()).isEqualTo(totals);
  }

  @Test
  void noCopyExtendsAHoldWhateverItsSenderAskedForBetween() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    Random random = new Random(1);
    List<Request.Decide> calls = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      long ttlMs = 4_000L << random.nextInt(8);
      calls.add(
          Request.Decide.extend(SHOP, "k", ttlMs).numbered(CallNumber.of(count % 2 + 1, count)));
      var answer = (Answer.Extended) rig.ask(calls.getLast());
      assertThat(answer.expiresAtMs()).isGreaterThanOrEqualTo(rig.millis() + ttlMs);
      rig.skipTo(rig.millis() + 2_000);
      calls.forEach(copy -> assertThat(rig.ask(copy)).isEqualTo(answer));
    }
  }

  @Test
  void noCopyExtendsAHoldHoweverManySendersItHasHad() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    for (int series = 1; series <= Renewals.MAX_CALLS; series++) {
      rig.tick(1);
      assertThat(expiryAfterReport(rig, series, 0)).isEqualTo(rig.millis() + 8_000);
    }
    long answered = rig.millis() + 8_000;
    rig.pass(2_000);
    assertThat(expiryAfterReport(rig, 1, 0)).isEqualTo(answered);

    long stranger = Renewals.MAX_CALLS + 1;
    assertThat(expiryAfterReport(rig, stranger, 0)).isEqualTo(answered);
    assertThat(rig.ask(extension(CallNumber.of(stranger, 1), 8_000)).status())
        .isEqualTo(Status.INVALID);
    assertThat(rig.ask(extension(CallNumber.of(1, 1), 7_000)))
        .isEqualTo(new Answer.Extended(rig.millis() + 7_000));
    assertThat(rememberedCalls(rig)).isEqualTo(Renewals.MAX_CALLS);
    rig.assertSound();
  }

  @Test
  void norHoweverOftenOneSenderHasAskedForLess() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    List<Request.Decide> calls = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      long ttlMs = 60_000 - 100 * count;
      calls.add(extension(CallNumber.of(1, count), ttlMs));
      var answer = new Answer.Extended(rig.millis() + ttlMs);
      assertThat(rig.ask(calls.getLast())).isEqualTo(answer);
      rig.skipTo(rig.millis() + 2_000);
      calls.forEach(copy -> assertThat(rig.ask(copy)).isEqualTo(answer));
    }
    assertThat(rememberedCalls(rig)).isEqualTo(Renewals.FEW_CALLS);
  }

  @Test
  void theNumbersOfManyNodesTakeFewPlacesAndNoCallers() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    expiryAfterReport(rig, 1, 0);
    Random random = new Random(1);
    for (int node = 0; node < 200; node++) {
      rig.ask(extension(CallNumber.firstOfANode(random), 8_000));
    }
    long answered = rig.millis() + 8_000;
    rig.pass(2_000);
    assertThat(expiryAfterReport(rig, 1, 0)).isEqualTo(answered);
    assertThat(rememberedCalls(rig)).isEqualTo(Renewals.FEW_CALLS + 1);
  }

  @Test
  void aFurtherSenderNeedsMemoryAndAKnownOneNone() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 9, 3_000);
    for (int series = 1; series <= Renewals.FEW_CALLS; series++) {
      expiryAfterReport(rig, series, 0);
    }
    rig.budgetBytes = 0;
    rig.pass(100);
    assertThat(rig.ask(extension(CallNumber.of(99, 0), 8_000)).status()).isEqualTo(Status.BUSY);
    assertThat(expiryAfterReport(rig, 1, 1)).isEqualTo(rig.millis() + 8_000);
  }

  private static Request.Decide extension(long number, long ttlMs) {
    return Request.Decide.extend(SHOP, "k", ttlMs).numbered(number);
  }

  private static int rememberedCalls(Rig rig) {
    var holds = ((RangeMachine) rig.ranges.getFirst().machine).ledger().state().holds();
    return requireNonNull(requireNonNull(holds.get(Position.of(SHOP, "k"))).renewals())
        .calls()
        .size();
  }

  @Test
  void copiesOfANumberedExtensionAgreeThoughEachNodeReadsTheTime() {
    Rig rig = Rig.withLimit(100, 1);
    rig.reserve("k", 1, 3_000);
    Answer first = rig.ask(call(rig, "k").numbered(CallNumber.of(1, 0)));
    rig.pass(2_000);
    assertThat(rig.ask(call(rig, "k").numbered(CallNumber.of(1, 0)))).isEqualTo(first);
  }

  private static long expiryAfterReport(Rig rig, long series, long count) {
    var report = Request.Decide.report(SHOP, "k", Amounts.of("tokens", 1), 8_000);
    return ((Answer.Reported) rig.ask(report.numbered(CallNumber.of(series, count))))
        .hold()
        .expiresAtMs();
  }

  private static Request.Decide call(Rig rig, String key) {
    Request.Decide extend = Request.Decide.extend(SHOP, key, 8_000);
    return extend.countingFrom(((Answer.Time) rig.ask(extend.askingTime())).timeMs());
  }
}
