package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** On a monthly limit of 100, in one range and in four. Requests go to the last of them. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class AlertsTest {
  private static final LimitSpec PLAIN = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec SPEC = PLAIN.withAlertAt(80, 100);
  private static final long HOUR_MS = 3_600_000;

  private final Rig rig;
  private final int ways;
  private final List<Alert> received = new ArrayList<>();
  private final List<Position> ids = new ArrayList<>();
  private boolean takes = true;

  AlertsTest(int ways) {
    this.ways = ways;
    rig = Rig.withLimit(100, ways);
    rig.receiver =
        (alert, taken) -> {
          received.add(alert);
          ids.add(alert.id());
          taken.accept(takes);
        };
    put(SPEC, 100);
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void eachIsToldOnceUntilTheLimitRises() {
    charge(79);
    rig.reserve("held", 21, 1);
    assertTold();
    charge(1);
    assertTold("THRESHOLD 80: 80 of 100");
    charge(20);
    assertTold("THRESHOLD 100: 100 of 100");
    charge(1);
    charge(1);
    assertTold("FIRST_DENIAL 0: 100 of 100");

    rig.ranges.forEach(range -> range.changeLeader(true));
    charge(1);
    assertTold();
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 10));
    charge(10);
    charge(1);
    assertTold("THRESHOLD 100: 110 of 110", "FIRST_DENIAL 0: 110 of 110");
  }

  @Test
  void aRefundArmsItAgain() {
    rig.charge("k", 90);
    assertTold("THRESHOLD 80: 90 of 100");
    refund("k");
    charge(79);
    assertTold();
    charge(1);
    assertTold("THRESHOLD 80: 170 of 190");
  }

  @Test
  void refundedWorkReachesNoThreshold() {
    chargeAndRefund(50, 10);
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 100, Answer.NEVER));
    chargeAndRefund(10, 150);
    charge(159);
    assertTold();
    charge(1);
    assertTold("THRESHOLD 80: 2160 of 2200");
  }

  @Test
  void norDoesItAfterAPlanHasReplacedTheLimit() {
    chargeAndRefund(50, 10);
    rig.charge("late", 30);
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    put(SPEC.withSoft(true), 100);
    refund("late");
    charge(79);
    assertTold();
    charge(1);
    assertTold("THRESHOLD 80: 80 of 100");
  }

  @Test
  void aRefundOfAnEarlierPeriodPutsNoThresholdOff() {
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - 60_000);
    rig.charge("january", 70);
    rig.skipTo(endMs);
    refund("january");
    assertTold("FINAL 0: 70 of 100");
    charge(80);
    assertTold("THRESHOLD 80: 80 of 100");
  }

  @Test
  void aLargeRequestsDenialLeavesAnAlertForTheBudgetsEnd() {
    put(PLAIN.withAlertAt(200), 100);
    charge(960);
    assertTold("FIRST_DENIAL 0: 0 of 100");
    charge(49);
    charge(960);
    assertTold();
    charge(43);
    assertTold();
    rig.ranges.forEach(range -> range.changeLeader(true));
    charge(960);
    assertTold("FIRST_DENIAL 0: 92 of 100");
    charge(7);
    charge(2);
    assertTold("FIRST_DENIAL 0: 99 of 100");
    charge(1);
    charge(1);
    assertTold();
    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void aDenialThatAHolderMakesAloneIsTold() {
    charge(70);
    rig.usage();
    rig.usage();
    rig.delivers = _ -> false;
    assertThat(charge(50)).isEqualTo(Status.DENIED);
    rig.ranges.getLast().changeLeader(true);
    rig.delivers = _ -> true;
    assertTold("FIRST_DENIAL 0: 70 of 100");
  }

  @Test
  void aPutChangesTheThresholdsAndKeepsTheUsage() {
    charge(60);
    put(PLAIN.withAlertAt(50, 70), 100);
    assertTold("THRESHOLD 50: 60 of 100");
    put(PLAIN.withAlertAt(50, 70), 80);
    assertTold("THRESHOLD 70: 60 of 80");
    put(PLAIN, 80);
    charge(50);
    rig.skipTo(rig.usage().periodEndMs());
    assertTold();
  }

  @Test
  void aPeriodIsFinalOnceItsHoldsEndAndEvenWithoutWork() {
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - 60_000);
    String held = rig.keyIn(ways - 1);
    rig.reserve(held, 50, HOUR_MS);
    rig.skipTo(endMs);
    assertTold();
    rig.ask(Request.Decide.commit(SHOP, held, tokens(30)));
    assertTold("FINAL 0: 30 of 100");
    rig.skipTo(endMs + 29 * 24 * HOUR_MS);
    assertTold("FINAL 0: 0 of 100");

    charge(7);
    rig.ask(WorkspaceChange.delete(SHOP, false, 0));
    rig.skipTo(endMs + 70 * 24 * HOUR_MS);
    assertTold("FINAL 0: 7 of 100");
    rig.skipTo(endMs + 100 * 24 * HOUR_MS);
    int entries = rig.entriesLogged;
    assertTold();
    assertThat(rig.entriesLogged).isEqualTo(entries);
  }

  @Test
  void creditThatMovesOnReachesNoThreshold() {
    rig.ask(new Request.Grant(SHOP, "tokens", "g", 500, Answer.NEVER));
    charge(130);
    rig.skipTo(rig.usage().periodEndMs());
    charge(90);
    assertTold("FINAL 0: 130 of 130");
  }

  @Test
  void anAlertIsResentByEveryLeaderUntilItIsTaken() {
    takes = false;
    charge(80);
    rig.pass(10_000);
    rig.ranges.getFirst().changeLeader(false);
    int sent = received.size();
    takes = true;
    rig.pass(30_000);

    assertThat(sent).isGreaterThan(1);
    assertThat(received).hasSize(sent + 1).containsOnly(received.getFirst());
  }

  @Test
  void itIsGivenUpAfterADay() {
    takes = false;
    charge(80);
    rig.pass(5_000);
    rig.skipTo(rig.millis() + Alert.LIFE_MS - 60_000);
    received.clear();
    assertTold("THRESHOLD 80: 80 of 100");
    rig.skipTo(rig.millis() + 60_000);
    assertTold();
  }

  private void assertTold(String... expected) {
    rig.pass(9_500);
    assertThat(
            received.stream()
                .map(
                    it ->
                        "%s %d: %d of %d"
                            .formatted(
                                it.type(), it.percent(), it.usage().used(), it.usage().limit())))
        .containsExactly(expected);
    received.clear();
  }

  private Status charge(long amount) {
    return rig.charge(rig.keyIn(ways - 1), amount).status();
  }

  private void chargeAndRefund(int times, long amount) {
    for (int i = 0; i < times; i++) {
      String key = rig.keyIn(i % ways);
      rig.charge(key, amount);
      refund(key);
    }
  }

  private void refund(String key) {
    assertThat(rig.ask(Request.Decide.refund(SHOP, key, Amounts.NONE)).status())
        .isEqualTo(Status.REFUNDED);
  }

  private void put(LimitSpec spec, long size) {
    assertThat(rig.ask(new Request.PutLimit(SHOP, "tokens", spec, size, null, 0)).status())
        .isEqualTo(Status.OK);
  }
}
