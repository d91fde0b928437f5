package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A split workspace sends the alerts of an unsplit one, however soon its limit rises. */
class AlertsBeforeARaiseTest {
  private static final LimitSpec SPEC = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(80);
  private static final WorkspaceEdit ON_LARGE = WorkspaceEdit.NONE.onPlan("large");

  enum Raise {
    PUT,
    GRANT,
    REFUND,
    PLAN,
    APPLIED_PLAN,
    WAITING_PLAN,
    DELETE_AND_PUT
  }

  @ParameterizedTest
  @EnumSource(Raise.class)
  void aThresholdThatIsReachedJustBeforeIsTold(Raise raise) {
    List<Alert> unsplit = alertsOf(raise, 1);

    assertThat(unsplit).extracting(Alert::percent).containsExactly(80, 80);
    assertThat(alertsOf(raise, 4))
        .extracting(Alert::id)
        .containsExactlyElementsOf(unsplit.stream().map(Alert::id).toList());
  }

  @Test
  void soIsOneBeforeAWaitingChangeWhileARangeIsAway() {
    List<Alert> received = new ArrayList<>();
    Rig rig = rigBefore(Raise.WAITING_PLAN, 4, received);
    rig.charge(rig.keyIn(1), 900);
    rig.ranges.get(1).frozen = true;
    rig.passWithoutRest(20_000);
    rig.ranges.get(1).frozen = false;
    rig.pass(9_500);

    assertThat(received).extracting(Alert::percent).containsExactly(80);
    assertThat(received.getFirst().usage().limit()).isEqualTo(1_000);
    assertThat(received.getFirst().usage().used()).isEqualTo(900);
    rig.charge(rig.keyIn(2), 900);
    rig.pass(9_500);
    assertThat(received)
        .extracting(Alert::id)
        .containsExactlyElementsOf(
            alertsOf(Raise.WAITING_PLAN, 1).stream().map(Alert::id).toList());
    rig.assertSound();
  }

  @Test
  void workAfterThatChangeIsNotJudgedByTheOldLimit() {
    List<Alert> received = new ArrayList<>();
    Rig rig = rigBefore(Raise.WAITING_PLAN, 4, received);
    rig.charge(rig.keyIn(1), 700);
    rig.ranges.get(1).frozen = true;
    rig.passWithoutRest(20_000);
    assertThat(rig.charge(rig.keyIn(0), 200).status()).isEqualTo(Status.ALLOWED);
    rig.ranges.get(1).frozen = false;
    var late = Request.Decide.charge(SHOP, rig.keyIn(1), Amounts.of("tokens", 200));
    assertThat(PlansTest.decided(rig, late).status()).isEqualTo(Status.ALLOWED);
    rig.pass(9_500);

    assertThat(received).isEmpty();
    rig.assertSound();
  }

  @Test
  void soIsOneBeforeAChangeThatIsMadeAfterItsPeriodHasEnded() {
    List<List<Alert>> told = new ArrayList<>();
    for (int ways : new int[] {1, 4}) {
      List<Alert> received = new ArrayList<>();
      Rig rig = rigBefore(Raise.WAITING_PLAN, ways, received);
      rig.charge(rig.keyIn(ways - 1), 900);
      rig.skipTo(rig.millis() + TimeUnit.DAYS.toMillis(31));
      rig.pass(19_000);
      rig.assertSound();
      told.add(received);
    }

    assertThat(told.getFirst()).extracting(Alert::percent).containsExactly(80, 0);
    assertThat(told.getLast())
        .extracting(Alert::id)
        .containsExactlyElementsOf(told.getFirst().stream().map(Alert::id).toList());
  }

  private static Rig rigBefore(Raise raise, int ways, List<Alert> received) {
    Rig rig = new Rig();
    rig.receiver = (alert, taken) -> taken.accept(received.add(alert));
    rig.ask(PlanChange.put(plan("small", 1_000), false, 0));
    rig.ask(PlanChange.put(plan("large", 2_000), false, 0));
    PlansTest.put(rig, WorkspaceEdit.NONE.onPlan("small"));
    if (ways > 1) {
      rig.split(ways);
    }
    if (raise == Raise.WAITING_PLAN) {
      var put = new WorkspaceChange.Put(ON_LARGE, rig.millis() + 20_100);
      PlansTest.decided(rig, new WorkspaceChange(SHOP, put, ChangeTerms.of(0)));
    }
    rig.pass(20_000);
    return rig;
  }

  private static List<Alert> alertsOf(Raise raise, int ways) {
    List<Alert> received = new ArrayList<>();
    Rig rig = rigBefore(raise, ways, received);
    String key = rig.keyIn(ways - 1);
    assertThat(rig.charge(key, 900).status()).isEqualTo(Status.ALLOWED);
    switch (raise) {
      case PUT -> rig.ask(new Request.PutLimit(SHOP, "tokens", SPEC, 2_000, null, 0));
      case GRANT -> rig.ask(new Request.Grant(SHOP, "tokens", "g", 1_000));
      case REFUND -> rig.ask(Request.Decide.refund(SHOP, key, Amounts.NONE));
      case PLAN -> PlansTest.put(rig, ON_LARGE);
      case APPLIED_PLAN -> {
        rig.ask(PlanChange.put(plan("small", 2_000), false, 1));
        rig.ask(PlanChange.apply("small", 2));
      }
      case DELETE_AND_PUT -> {
        rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
        rig.ask(new Request.PutLimit(SHOP, "tokens", SPEC, 2_000, null, 0));
      }
      case WAITING_PLAN -> {}
    }
    rig.pass(9_500);
    assertThat(rig.charge(rig.keyIn(ways - 1), 900).status()).isEqualTo(Status.ALLOWED);
    rig.pass(9_500);
    rig.assertSound();
    return received;
  }

  private static Plan plan(String name, long size) {
    return Plan.of(name, new PlanLimit("tokens", SPEC, size));
  }
}
