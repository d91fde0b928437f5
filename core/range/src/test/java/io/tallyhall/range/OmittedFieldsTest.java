package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.budget.PastChange;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A field that a PUT of a limit or a plan leaves out keeps its value. */
class OmittedFieldsTest {
  private static final long ANCHOR_MS = Rig.START_MS - PlansTest.HOUR_MS;
  private static final LimitSpec PLAIN = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec ANCHORED = PLAIN.withCalendar("UTC", ANCHOR_MS);
  private static final LimitSpec FULL =
      ANCHORED.withEvery(3).withSoft(true).withRollover(50).withAlertAt(80);

  private Rig rig = new Rig();

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void aResizeKeepsEveryOptionUnlessItIsTurnedOff() {
    specAfter(put(FULL, 100));

    assertThat(specAfter(put(PLAIN, 200))).isEqualTo(FULL);
    assertThat(specAfter(put(PLAIN, 200, Field.ROLLOVER))).isEqualTo(FULL.withRollover(0));
    assertThat(specAfter(put(PLAIN, 200, Field.ALERT_AT))).isEqualTo(FULL.identity());
    assertThat(((Answer.Conflict) rig.ask(put(PLAIN, 200, Field.SOFT, Field.ANCHOR))).message())
        .startsWith("the limit has soft true, not false; anchor 2027-01-14T23:00:00Z, not none.");
  }

  @Test
  void aReplacementKeepsTheRolloverAndAlertsThatItCanHave() {
    specAfter(put(FULL, 100));
    LimitSpec lifetime = LimitSpec.of("tokens", PeriodKind.LIFETIME);

    assertThat(((Answer.Conflict) rig.ask(put(lifetime, 100))).message())
        .contains("period month, not lifetime");
    assertThat(specAfter(put(PLAIN, 100).replacing())).isEqualTo(PLAIN.with(FULL.extras()));
    assertThat(specAfter(put(lifetime, 100).replacing())).isEqualTo(lifetime.withAlertAt(80));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void theSamePutGoesOnFromItsUsageWhateverAnchorTheWorkspaceGets(int ways) {
    rig = Rig.withLimit(1_000, ways);
    rig.charge(rig.keyIn(ways - 1), 900);
    anchorAt(ANCHOR_MS - 1);
    specAfter(put(PLAIN, 2_000));
    assertThat(rig.usage().remaining()).isEqualTo(1_100);

    rig.charge(rig.keyIn(ways - 1), 100);
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    anchorAt(ANCHOR_MS);
    assertThat(specAfter(put(PLAIN, 2_000))).isEqualTo(ANCHORED);
    assertThat(specAfter(put(PLAIN, 2_000).replacing())).isEqualTo(ANCHORED);
    assertThat(rig.usage().remaining()).isEqualTo(1_000);
  }

  @Test
  void aPlanKeepsItsOwnFieldsAndThoseOfItsLimits() {
    var full = new Plan("pro", List.of(new PlanLimit("tokens", FULL, 100)), true, 0);
    rig.ask(PlanChange.put(full, true, 0));
    var resized = (PlanView) rig.ask(putPlan().withKey("k"));

    assertThat(resized.isDefault()).isTrue();
    assertThat(storedPlan())
        .isEqualTo(full.with(List.of(new PlanLimit("tokens", FULL, 200))).withVersion(2));
    assertThat(rig.ask(putPlan().withKey("k"))).isEqualTo(resized);

    var bare = (PlanView) rig.ask(putPlan(Field.values()));
    assertThat(bare.isDefault()).isFalse();
    assertThat(storedPlan())
        .isEqualTo(Plan.of("pro", PlansTest.monthly("tokens", 200)).withVersion(3));
  }

  @Test
  void aPlansOptionIsRefusedIfItWouldChangeWhatTheLimitCounts() {
    LimitSpec daily = LimitSpec.of("tokens", PeriodKind.DAY);
    for (LimitSpec kept : List.of(daily.withPer(Per.SUBJECT), daily.withSliding(true))) {
      Plan plan = Plan.of("pro", new PlanLimit("tokens", kept, 100));
      rig.ask(PlanChange.put(plan, false, 0));
      Answer before = rig.ask(new ReadPlans("pro"));
      Plan alerting = Plan.of("pro", new PlanLimit("tokens", daily.withAlertAt(80), 100));
      var put = PlanChange.Put.ofWhatIsUsed(alerting, false);

      assertThat(rig.ask(new PlanChange("pro", put, ChangeTerms.of(0))).status())
          .isEqualTo(Status.INVALID);
      assertThat(rig.ask(new ReadPlans("pro"))).isEqualTo(before);
    }
  }

  @Test
  void aKeyThatComesAgainWithAnOptionTurnedOffIsAMismatch() {
    specAfter(put(FULL, 100));
    specAfter(put(PLAIN, 200).withKey("k"));

    assertThat(rig.ask(put(PLAIN, 200, Field.ROLLOVER).withKey("k")).status())
        .isEqualTo(Status.MISMATCH);
  }

  @Test
  void aKeyedPutIsACopyOnlyIfItLeavesOutTheSameFields() {
    Request.PutLimit resize = put(PLAIN, 200).withKey("k");
    Answer first = rig.ask(resize);
    rig.ask(putPlan().withKey("k"));

    assertThat(rig.ask(resize)).isEqualTo(first);
    assertThat(
            List.of(
                resize.withDefaults(),
                resize.omitting(Omitted.where(_ -> true)),
                putPlan(Field.ROLLOVER).withKey("k"),
                putPlan(Field.DEFAULT).withKey("k"),
                putPlan().withDefaults().withKey("k")))
        .allSatisfy(other -> assertThat(rig.ask(other).status()).isEqualTo(Status.MISMATCH));
  }

  @Test
  void aForgottenKeyThatComesAgainWithAnOptionTurnedOffMakesItsChange() {
    specAfter(put(FULL, 100));
    Request.PutLimit resize = put(PLAIN, 200).withKey("k");
    specAfter(resize);
    rig.forget(requireNonNull(PastChange.positionOf(resize)));

    assertThat(specAfter(put(PLAIN, 200, Field.ROLLOVER).withKey("k")))
        .isEqualTo(FULL.withRollover(0));
  }

  @Test
  void aPutThatTurnsAnOptionOffReplaysAcrossTheUpgradeToFormat8() {
    rig = new Rig(7);
    specAfter(put(FULL, 100));
    Request.PutLimit off = put(PLAIN, 200, Field.ROLLOVER).withKey("k");
    Answer first = rig.ask(off);
    rig.clusterFormat = 8;
    specAfter(put(FULL, 300));

    assertThat(rig.ask(off)).isEqualTo(first);
  }

  @Test
  void aPlansPutReplaysItsAnswerAfterThePlanHasChanged() {
    rig.ask(PlanChange.put(Plan.of("pro", new PlanLimit("tokens", FULL, 100)), false, 0));
    Answer first = rig.ask(putPlan().withKey("k"));
    rig.ask(putPlan(Field.values()));

    assertThat(rig.ask(putPlan().withKey("k"))).isEqualTo(first);
  }

  @Test
  void nothingOfItIsLoggedBeforeFormat7() {
    rig = new Rig(6);
    specAfter(put(PLAIN.withRollover(50), 100));

    assertThat(specAfter(put(PLAIN, 200))).isEqualTo(PLAIN);
  }

  private static Request.PutLimit put(LimitSpec spec, long size, Field... turnedOff) {
    var put = new Request.PutLimit(SHOP, "tokens", spec, size, null, 0);
    return put.omitting(Omitted.unusedBy(put.terms(), turnedOff));
  }

  private static PlanChange putPlan(Field... turnedOff) {
    Plan plan = Plan.of("pro", PlansTest.monthly("tokens", 200));
    return new PlanChange(
        "pro", PlanChange.Put.ofWhatIsUsed(plan, false, turnedOff), ChangeTerms.of(0));
  }

  private Plan storedPlan() {
    return ((PlanView) rig.ask(new ReadPlans("pro"))).plan();
  }

  private LimitSpec specAfter(Request.PutLimit put) {
    return ((Answer.Limit) decided(rig, put)).spec();
  }

  private void anchorAt(long epochMs) {
    PlansTest.put(rig, EDIT.anchoredAt(new WorkspaceEdit.Anchor(epochMs, "UTC")));
  }
}
