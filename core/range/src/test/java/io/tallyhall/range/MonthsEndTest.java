package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.state.LedgerState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The month of many workspaces ends in one instant. Each has a limit of 100 that rolls over. */
class MonthsEndTest {
  private static final long END_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);

  /** In the order in which they are worked off. */
  private static final List<String> NAMES =
      IntStream.range(0, 300)
          .mapToObj(i -> "w" + i)
          .sorted(Comparator.comparing(Position::home))
          .toList();

  private static final String LAST = NAMES.getLast();

  private final Rig rig = new Rig();
  private int keys;

  @AfterEach
  void noBudgetWasMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void callsOpenTheNextPeriodsThroughoutTheLastMinute() {
    putAll(MONTHLY);
    long opened = 0;
    for (long leftMs = 70_000; leftMs > 0; leftMs -= 10_000) {
      rig.skipTo(END_MS - leftMs);
      NAMES.forEach(name -> charge(name, 1));
      long now = NAMES.stream().filter(name -> account(name).hasPeriod(0, END_MS)).count();
      assertThat(now - opened).isBetween(leftMs < 60_000 ? 25L : 0L, leftMs < 60_000 ? 75L : 15L);
      opened = now;
    }
  }

  @Test
  void whatNoCallNeedsIsWorkedOffAtAPaceAndEachPeriodIsToldAsFinalOnce() {
    List<Object> alerts = new ArrayList<>();
    rig.receiver = (alert, taken) -> taken.accept(alerts.add(alert));
    putAll(MONTHLY.withRollover(500).withAlertAt(80));
    rig.skipTo(END_MS);
    charge(LAST, 1);
    rig.passWithoutRest(100);
    assertThat(due()).isBetween(190L, 290L);

    rig.passWithoutRest(1_000);
    assertThat(due()).isZero();
    assertThat(alerts).hasSameSizeAs(NAMES);
  }

  @Test
  void aChargeGoesAheadOfItsWalletOnlyIfTheSizePaysForIt() {
    putAll(MONTHLY.withRollover(500));
    rig.skipTo(END_MS - 500);
    charge(LAST, 30);
    rig.skipTo(END_MS);

    assertThat(charge(LAST, 100)).isEqualTo(Status.ALLOWED);
    assertThat(account(LAST).dueAtMs()).isEqualTo(END_MS);
    assertThat(charge(LAST, 70)).isEqualTo(Status.ALLOWED);
    assertThat(charge(LAST, 1)).isEqualTo(Status.DENIED);
    assertThat(due()).isGreaterThan(200);
  }

  @Test
  void aReadAndAnExpiredHoldDoNotWaitForTheirTurn() {
    putAll(MONTHLY.withRollover(500));
    String other = NAMES.get(NAMES.size() - 2);
    rig.skipTo(END_MS - 10);
    decided(rig, Request.Decide.reserve(other, "held", tokens(5), 20));
    rig.skipTo(END_MS);

    var usage = (Answer.Usage) decided(rig, new Request.ReadUsage(LAST, null));
    rig.pass(100);

    assertThat(usage.limits().getFirst().limit()).isEqualTo(200);
    assertThat(ledger().holds().size()).isZero();
    assertThat(due()).isGreaterThan(200);
  }

  @Test
  void aPeriodIsNotToldAsFinalBeforeAChangeThatWasDueInIt() {
    LimitSpec soft = MONTHLY.withSoft(true).withAlertAt(80);
    List<Alert> alerts = raiseAllFrom(END_MS - 1, soft, 150);

    assertThat(alerts)
        .filteredOn(alert -> alert.type() == Alert.Type.FINAL)
        .hasSameSizeAs(NAMES)
        .allMatch(alert -> alert.usage().used() == 150 && alert.usage().overage() == 0);
  }

  @Test
  void aNewPeriodsBalanceIsNotJudgedByThePlanThatEndedWithTheLast() {
    List<Alert> alerts = raiseAllFrom(END_MS, MONTHLY.withRollover(10).withAlertBelow(200), 1);

    assertThat(alerts)
        .filteredOn(alert -> alert.type() == Alert.Type.LOW_BALANCE)
        .hasSameSizeAs(NAMES)
        .allMatch(alert -> alert.raisedAtMs() < END_MS);
  }

  /** Each is charged, and goes from 100 to 1,000 at that instant. Returns the alerts. */
  private List<Alert> raiseAllFrom(long fromMs, LimitSpec spec, long work) {
    List<Alert> alerts = new ArrayList<>();
    rig.receiver = (alert, taken) -> taken.accept(alerts.add(alert));
    putAll(spec);
    decided(rig, PlanChange.put(Plan.of("big", new PlanLimit("tokens", spec, 1_000)), false, 0));
    var raise = new WorkspaceChange.Put(PlansTest.EDIT.onPlan("big"), fromMs);
    for (String name : NAMES) {
      charge(name, work);
      decided(rig, new WorkspaceChange(name, raise, ChangeTerms.of(0)));
    }
    rig.pass(1_000);
    rig.skipTo(END_MS - 1_000);
    rig.passWithoutRest(3_000);
    return alerts;
  }

  private void putAll(LimitSpec spec) {
    NAMES.forEach(name -> decided(rig, new Request.PutLimit(name, "tokens", spec, 100, null, 0)));
  }

  private Status charge(String name, long amount) {
    return decided(rig, Request.Decide.charge(name, "k" + keys++, tokens(amount))).status();
  }

  private long due() {
    return NAMES.stream().filter(name -> account(name).dueAtMs() <= rig.millis()).count();
  }

  private Account account(String name) {
    return ledger().accounts().find(Position.home(name), name);
  }

  private LedgerState ledger() {
    return ((RangeMachine) rig.ranges.getFirst().machine).ledger().state();
  }
}
