package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A subject's bills and overrides, when its limit gets another anchor or plan. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class SubjectsAcrossChangesTest {
  private static final long MINUTE_MS = 60_000;
  private static final LimitSpec EACH =
      LimitSpec.of("tokens", PeriodKind.HOUR).withPer(Per.SUBJECT);
  private static final Party ANN = Party.of("ann");

  private final Rig rig = new Rig();

  SubjectsAcrossChangesTest(int ways) {
    rig.ask(PlanChange.put(Plan.of("large", new PlanLimit("each", EACH, 600)), false, 0));
    rig.ask(PlanChange.put(Plan.of("small", new PlanLimit("each", EACH, 100)), false, 0));
    rig.ask(
        PlanChange.put(Plan.of("soft", new PlanLimit("each", EACH.withSoft(true), 600)), false, 0));
    PlansTest.put(rig, EDIT.onPlan("large"));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    endPeriodsAtMinute(30);
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void aRefundLeavesAFinalPeriodAloneAndCountsInItsOwn() {
    charge("job", 400);
    endPeriodsAtMinute(10);
    skipToMinute(11);
    refund("job");
    assertThat(rowAtMinute(ANN, 9))
        .extracting("used", "refunded", "closed")
        .containsExactly(400L, 0L, true);
    assertThat(rowAtMinute(ANN, 11)).extracting("limit", "refunded").containsExactly(600L, 400L);
  }

  @Test
  void aRefundGivesRoomWhileTheCounterOfItsWorkGoesOn() {
    charge("job", 400);
    endPeriodsAtMinute(50);
    skipToMinute(31);
    refund("job");
    assertThat(rowAtMinute(ANN, 31))
        .extracting("limit", "used", "refunded")
        .containsExactly(1_000L, 400L, 400L);
  }

  @Test
  void aRefundInALaterPeriodShowsOnTheLimitThatStandsThen() {
    charge("job", 400);
    PlansTest.put(rig, EDIT.onPlan("soft"));
    skipToMinute(200);
    refund("job");
    assertThat(rowAtMinute(ANN, 200)).extracting("limit", "refunded").containsExactly(600L, 400L);
  }

  @Test
  void aFinalPeriodDoesNotCountAgainWhenTheFormerAnchorReturns() {
    charge("job", 400);
    decided(rig, Decide.reserve(SHOP, "held", tokens(50), HOUR_MS).by(ANN));
    endPeriodsAtMinute(10);
    skipToMinute(11);
    charge("later", 7);
    endPeriodsAtMinute(30);
    decided(rig, Decide.commit(SHOP, "held", tokens(50)));
    assertThat(rowAtMinute(ANN, 11)).extracting("used", "held").containsExactly(7L, 0L);
  }

  @Test
  void anEndedPeriodStaysReadableThroughNewAnchorsAndPlans() {
    endPeriodsAtMinute(30);
    decided(rig, Decide.record(SHOP, "job", tokens(800)).by(ANN));
    skipToMinute(40);
    List<Runnable> changes =
        List.of(
            () -> endPeriodsAtMinute(50),
            () -> endPeriodsAtMinute(30),
            () -> PlansTest.put(rig, EDIT.onPlan("soft")));
    for (int i = 0; i < changes.size(); i++) {
      changes.get(i).run();
      rig.pass(100);
      assertThat(rowAtMinute(ANN, -30))
          .extracting("periodEndMs", "limit", "used", "overage", "closed", "deleted")
          .containsExactly(START_MS + 30 * MINUTE_MS, 600L, 600L, 200L, true, i != 1);
    }
  }

  @Test
  void aPeriodThatStillRunsGoesOnWhenTheFormerAnchorReturns() {
    charge("job", 400);
    endPeriodsAtMinute(10);
    charge("later", 7);
    endPeriodsAtMinute(30);
    refund("job");
    assertThat(rowAtMinute(ANN, 0)).extracting("limit", "used").containsExactly(1_000L, 407L);
  }

  @Test
  void anOverrideOutlastsANewAnchorThatComesWithOtherAlerts() {
    decided(rig, new SetOverride(SHOP, ANN, "each", 900L, 0));
    var warning = new PlanLimit("each", EACH.withAlertAt(80), 700);
    rig.ask(PlanChange.put(Plan.of("warning", warning), false, 0));
    PlansTest.put(rig, EDIT.onPlan("warning").anchoredAt(new WorkspaceEdit.Anchor(1_000L, "UTC")));
    assertThat(rowAtMinute(ANN, 0).limit()).isEqualTo(900);

    PlansTest.put(rig, EDIT.onPlan("soft"));
    assertThat(rowAtMinute(ANN, 0).limit()).isEqualTo(900);
  }

  @Test
  void aHoldGrowsAfterANewAnchorAsFarAsItsSubjectHasRoom() {
    decided(rig, Decide.reserve(SHOP, "stream", tokens(100), HOUR_MS).by(ANN));
    endPeriodsAtMinute(40);
    charge("job", 300);
    Decide report = Decide.report(SHOP, "stream", tokens(1), HOUR_MS);
    assertThat(List.of(301L, 300L))
        .map(size -> ((Answer.Reported) decided(rig, report.growingTo(tokens(size)))).grown())
        .containsExactly(false, true);
    assertThat(rowAtMinute(ANN, 0).remaining()).isZero();
  }

  @Test
  void anOverrideEndsWithItsLimit() {
    decided(rig, new SetOverride(SHOP, ANN, "each", 900L, 0));
    decided(rig, new Request.DeleteLimit(SHOP, "each", null, 0));
    rig.pass(100);
    LimitSpec soft = EACH.withCalendar("UTC", START_MS - 30 * MINUTE_MS).withSoft(true);
    decided(rig, new Request.PutLimit(SHOP, "each", soft, 700, null, 0));
    assertThat(rowAtMinute(ANN, 0).limit()).isEqualTo(700);
  }

  @Test
  void holdsThatExpireInAnOutageAreBilledByThePlanOfTheirInstant() {
    var downgrade = new WorkspaceChange.Put(EDIT.onPlan("small"), START_MS + 10 * MINUTE_MS);
    decided(rig, new WorkspaceChange(SHOP, downgrade, ChangeTerms.of(0)));
    for (int user = 0; user < 40; user++) {
      long ttlMs = (user % 2 == 0 ? 9 : 11) * MINUTE_MS;
      decided(rig, Decide.reserve(SHOP, "job" + user, tokens(100), ttlMs).by(Party.of("u" + user)));
      decided(rig, Decide.report(SHOP, "job" + user, tokens(500), 1));
    }
    rig.skipTo(START_MS + 12 * MINUTE_MS);
    List.copyOf(rig.ranges).forEach(range -> range.changeLeader(true));
    rig.passWithoutRest(8_000);
    for (int user = 0; user < 40; user++) {
      long used = user % 2 == 0 ? 500 : 100;
      assertThat(rowAtMinute(Party.of("u" + user), 12))
          .as("user %d", user)
          .extracting("used", "overage")
          .containsExactly(used, 500 - used);
    }
  }

  private void endPeriodsAtMinute(int minute) {
    long anchorMs = START_MS + minute * MINUTE_MS - HOUR_MS;
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(anchorMs, "UTC")));
    rig.pass(100);
  }

  private void skipToMinute(int minute) {
    rig.skipTo(START_MS + minute * MINUTE_MS);
  }

  private void charge(String key, long amount) {
    assertThat(decided(rig, Decide.charge(SHOP, key, tokens(amount)).by(ANN)).status())
        .isEqualTo(Status.ALLOWED);
    rig.pass(100);
  }

  private void refund(String key) {
    assertThat(decided(rig, Decide.refund(SHOP, key, Amounts.NONE)).status())
        .isEqualTo(Status.REFUNDED);
  }

  private LimitUsage rowAtMinute(Party party, int minute) {
    var read = new ReadSubject(SHOP, party, START_MS + minute * MINUTE_MS);
    return ((Answer.Usage) decided(rig, read)).limits().getFirst();
  }
}
