package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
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
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A size repays a subject's overage only if both existed at the same time. */
class FormerSizesTest {
  private static final LimitSpec HARD =
      LimitSpec.of("tokens", PeriodKind.MONTH).withPer(Per.SUBJECT);
  private static final LimitSpec SOFT = HARD.withSoft(true);
  private static final Party ANN = Party.of("ann");

  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReturningLimitsFormerSizeRepaysNoLaterOverage(boolean deletesFirst) {
    put(HARD, 1_300);
    put(SOFT, 0);
    record(700);
    if (deletesFirst) {
      rig.ask(new Request.DeleteLimit(SHOP, "each", null, 0));
    }
    put(HARD, 600);
    assertThat(usedAndOverage()).containsExactly(600L, 100L);
  }

  @Test
  void itHasRepaidEarlierOverage() {
    put(SOFT, 0);
    record(700);
    put(HARD, 1_300);
    put(SOFT, 0);
    put(HARD, 600);
    assertThat(usedAndOverage()).containsExactly(700L, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_300, 0})
  void soHaveTheSizesOfTheLimitThatStoodInForIt(long lastSize) {
    put(SOFT, 0);
    record(700);
    put(HARD, 1_300);
    put(HARD, lastSize);
    put(SOFT, 0);
    assertThat(usedAndOverage()).containsExactly(700L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"SECOND, true", "CONCURRENT, false"})
  void aLimitThatHasNoOverageMayBeCutAnyNumberOfTimes(PeriodKind period, boolean sliding) {
    LimitSpec spec = LimitSpec.of("tokens", period).withPer(Per.SUBJECT).withSliding(sliding);
    for (long size = 300; size > 0; size--) {
      assertThat(rig.ask(new Request.PutLimit(SHOP, "each", spec, size, null, 0)).status())
          .isEqualTo(Status.OK);
    }
    rig.assertSound();
  }

  @Test
  void anOverrideEndsWithADeletionInTheMillisecondOfTheNextPut() {
    put(HARD, 0);
    rig.ask(new SetOverride(SHOP, ANN, "each", 900L, 0));
    rig.ask(new Request.DeleteLimit(SHOP, "each", null, 0));
    rig.ask(new Request.PutLimit(SHOP, "each", SOFT, 600, null, 0));
    record(700);
    assertThat(usedAndOverage()).containsExactly(600L, 100L);
  }

  private void record(long amount) {
    rig.ask(Request.Decide.record(SHOP, "work", Rig.tokens(amount)).by(ANN));
  }

  private void put(LimitSpec spec, long size) {
    rig.pass(10);
    var plan =
        new Plan("p" + rig.entriesLogged, List.of(new PlanLimit("each", spec, size)), false, 0);
    rig.ask(PlanChange.put(plan, false, 0));
    assertThat(
            rig.ask(WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.onPlan(plan.name()), 0)).status())
        .isEqualTo(Status.OK);
  }

  private List<Long> usedAndOverage() {
    rig.assertSound();
    LimitUsage usage =
        ((Answer.Usage) rig.ask(new ReadSubject(SHOP, ANN, null))).limits().getFirst();
    return List.of(usage.used(), usage.overage());
  }
}
