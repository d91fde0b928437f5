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
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An hour's limit changes in its second half, and the thresholds are the same whether or not an
 * outage covers that. The 90 that are used are 45% of 200, and 90% of 100.
 */
@ParameterizedClass
@CsvSource({"1, 0", "1, 59", "1, 61", "1, 200", "4, 0", "4, 59", "4, 61", "4, 200"})
class LateThresholdsTest {
  private static final LimitSpec SPEC =
      LimitSpec.of("tokens", PeriodKind.HOUR).withAlertAt(80, 100, 150);
  private static final long MINUTE_MS = 60_000;
  private static final long END_MS = START_MS + HOUR_MS;
  private static final long HALF_MS = START_MS + 30 * MINUTE_MS;

  private final Rig rig = new Rig();
  private final List<Alert> alerts = new ArrayList<>();
  private final int ways;
  private final long backAtMs;

  LateThresholdsTest(int ways, int downUntilMinute) {
    this.ways = ways;
    backAtMs = START_MS + downUntilMinute * MINUTE_MS;
    rig.receiver = (alert, taken) -> taken.accept(alerts.add(alert));
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void anExpiryOfCreditReachesOne() {
    beginWith(100);
    grant(100, HALF_MS);
    assertThat(thresholdsOfTheHour()).containsExactly(80);
  }

  @Test
  void soItDoesIfARaiseFollows() {
    beginWith(100);
    grant(100, HALF_MS);
    resizeAt(HALF_MS + MINUTE_MS, 1_000);
    assertThat(thresholdsOfTheHour()).containsExactly(80);
  }

  @Test
  void butNotIfTheRaiseComesFirst() {
    beginWith(100);
    grant(100, HALF_MS + MINUTE_MS);
    resizeAt(HALF_MS, 1_000);
    assertThat(thresholdsOfTheHour()).isEmpty();
  }

  @Test
  void creditThatEndsWithThePeriodOrMovesOnReachesNone() {
    beginWith(100);
    grant(10, END_MS);
    grant(10, Answer.NEVER);
    grant(80, HALF_MS);
    assertThat(thresholdsOfTheHour()).isEmpty();
  }

  @Test
  void aCutReachesOne() {
    beginWith(200);
    resizeAt(HALF_MS, 100);
    assertThat(thresholdsOfTheHour()).containsExactly(80);
  }

  @Test
  void aCutBelowTheUsageStopsAtAHundredPercent() {
    beginWith(200);
    resizeAt(HALF_MS, 10);
    assertThat(thresholdsOfTheHour()).containsExactly(80, 100);
  }

  private void beginWith(long size) {
    rig.ask(PlanChange.put(Plan.of("first", new PlanLimit("tokens", SPEC, size)), false, 0));
    PlansTest.put(rig, EDIT.onPlan("first"));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
  }

  private void grant(long amount, long expiresAtMs) {
    decided(rig, new Request.Grant(SHOP, "tokens", "until " + expiresAtMs, amount, expiresAtMs));
  }

  private void resizeAt(long atMs, long size) {
    rig.ask(PlanChange.put(Plan.of("next", new PlanLimit("tokens", SPEC, size)), false, 0));
    var change = new WorkspaceChange.Put(EDIT.onPlan("next"), atMs);
    decided(rig, new WorkspaceChange(SHOP, change, ChangeTerms.of(0)));
  }

  private List<Integer> thresholdsOfTheHour() {
    rig.charge(rig.keyIn(ways - 1), 90);
    rig.pass(2_000);
    assertThat(alerts).isEmpty();
    for (long atMs : List.of(HALF_MS, HALF_MS + MINUTE_MS, END_MS)) {
      if (Math.max(atMs, backAtMs) > rig.millis()) {
        rig.skipTo(Math.max(atMs, backAtMs));
        rig.pass(10_000);
      }
    }
    assertThat(alerts).anyMatch(alert -> alert.type() == Alert.Type.FINAL);
    return alerts.stream()
        .filter(alert -> alert.type() == Alert.Type.THRESHOLD)
        .map(Alert::percent)
        .sorted()
        .toList();
  }
}
