package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.WorkspaceChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row of an invoice gets one final alert, whatever outage came between. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class FinalAlertsTest {
  private static final LimitSpec QUIET = LimitSpec.of("tokens", PeriodKind.HOUR);
  private static final LimitSpec TOLD = QUIET.withAlertAt(100);

  private final Rig rig = new Rig();
  private final List<Alert> finals = new ArrayList<>();

  FinalAlertsTest(int ways) {
    rig.receiver =
        (alert, taken) -> {
          finals.add(alert);
          taken.accept(true);
        };
    rig.ask(PlanChange.put(Plan.of("told", new PlanLimit("tokens", TOLD, 100)), false, 0));
    PlansTest.put(rig, EDIT.onPlan("told"));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    rig.charge(rig.keyIn(ways - 1), 30);
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void periodsWithinAnOutageAreTold() {
    beDownUntilHour(5);
    beDownUntilHour(8);
    assertThat(hoursTold()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void aRestoreTellsNoneAgainThatFollowedAPeriodWithAnOpenHold() {
    rig.reserve("held", 1, 10 * HOUR_MS);
    beDownUntilHour(3);
    assertThat(hoursTold()).containsExactly(2L, 3L);

    Rig restored = new Rig();
    restored.receiver = rig.receiver;
    RiggedRestore.restore(rig, restored);
    restored.passWithoutRest(20_000);
    assertThat(hoursTold()).containsExactly(2L, 3L);

    restored.ask(Request.Decide.release(SHOP, "held"));
    restored.passWithoutRest(20_000);
    assertThat(hoursTold()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void afterALongOutageAllAreToldThatCanBeRead() {
    beDownUntilHour(3_000);
    rig.pass(60_000);
    assertThat(finals.getFirst().usage().used()).isEqualTo(30);
    assertThat(hoursTold())
        .doesNotHaveDuplicates()
        .containsAll(hoursInvoiced(2_961))
        .hasSizeLessThan(100);
  }

  @Test
  void thatHoldsTooIfRolloverStoresThemAllAtOnce() {
    decided(rig, new Request.PutLimit(SHOP, "tokens", TOLD.withRollover(500), 100, null, 0));
    afterALongOutageAllAreToldThatCanBeRead();
  }

  @Test
  void periodsFromBeforeALongOutageAreToldWithTheirWork() {
    for (int hour = 0; hour < 5; hour++) {
      rig.skipTo(START_MS + hour * HOUR_MS + 60_000);
      decided(rig, Request.Decide.charge(SHOP, rig.keyIn(rig.ranges.size() - 1), Rig.tokens(7)));
      decided(rig, Request.Decide.reserve(SHOP, rig.keyIn(0), Rig.tokens(1), 9 * HOUR_MS));
    }
    beDownUntilHour(3_000);
    assertThat(finals)
        .filteredOn(alert -> endHourOf(alert.usage()) <= 5)
        .extracting(alert -> alert.usage().used())
        .containsExactlyInAnyOrder(37L, 7L, 7L, 7L, 7L);
  }

  @Test
  void theyAreAlsoIfTheLimitRollsOver() {
    decided(rig, new Request.PutLimit(SHOP, "tokens", TOLD.withRollover(500), 100, null, 0));
    periodsFromBeforeALongOutageAreToldWithTheirWork();
  }

  @Test
  void aCensusThatNamesAForgottenPeriodStopsNoNode() {
    decided(rig, new Request.PutLimit(SHOP, "quiet", QUIET, 100, null, 0));
    for (int hour = 1; hour < 45; hour++) {
      rig.skipTo(START_MS + hour * HOUR_MS);
      rig.pass(100);
      decided(rig, new Request.ReadUsage(SHOP, null));
    }
    rig.delivers = _ -> false;
    rig.send(new Request.ReadUsage(SHOP, START_MS + 4 * HOUR_MS));
    for (int hour = 45; hour < 50; hour++) {
      rig.pass(30);
      rig.skipTo(START_MS + hour * HOUR_MS);
      rig.send(new Request.ReadUsage(SHOP, null));
    }
    rig.pass(30);
    rig.delivers = _ -> true;
    rig.pass(20_000);
    assertThat(hoursTold()).hasSize(49).doesNotHaveDuplicates();
  }

  @Test
  void soAreThoseOfALimitThatAWaitingChangePuts() {
    changeAtHour(2, TOLD.withSoft(true).withRollover(500));
    beDownUntilHour(6);
    assertThat(hoursTold())
        .doesNotHaveDuplicates()
        .containsAll(hoursInvoiced(0))
        .contains(1L, 3L, 6L);
  }

  @Test
  void aWaitingChangeEndsTheAlertsOnlyFromItsInstant() {
    changeAtHour(3, QUIET);
    beDownUntilHour(6);
    assertThat(hoursTold()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void soItDoesIfTheLimitRollsOver() {
    var rolling = new PlanLimit("tokens", TOLD.withRollover(500), 100);
    rig.ask(PlanChange.put(Plan.of("rolling", rolling), false, 0));
    PlansTest.put(rig, EDIT.onPlan("rolling"));
    aWaitingChangeEndsTheAlertsOnlyFromItsInstant();
  }

  private void changeAtHour(int hour, LimitSpec spec) {
    rig.ask(PlanChange.put(Plan.of("next", new PlanLimit("tokens", spec, 100)), false, 0));
    var change = new WorkspaceChange.Put(EDIT.onPlan("next"), START_MS + hour * HOUR_MS);
    decided(rig, new WorkspaceChange(SHOP, change, ChangeTerms.of(0)));
  }

  private void beDownUntilHour(int hour) {
    rig.skipTo(START_MS + hour * HOUR_MS + 1_000);
    List.copyOf(rig.ranges).forEach(range -> range.changeLeader(true));
    rig.passWithoutRest(20_000);
  }

  private List<Long> hoursTold() {
    return finals.stream().map(alert -> endHourOf(alert.usage())).sorted().toList();
  }

  private List<Long> hoursInvoiced(int fromHour) {
    var window = new UsageWindow(START_MS + fromHour * HOUR_MS, rig.millis(), "");
    var usage = (Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, null, true, window));
    return usage.limits().stream().map(FinalAlertsTest::endHourOf).toList();
  }

  private static long endHourOf(LimitUsage row) {
    return (row.periodEndMs() - START_MS) / HOUR_MS;
  }
}
