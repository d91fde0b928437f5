package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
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
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What limits that were cut, replaced or deleted leave behind. */
class FormerLimitsTest {
  private static final LimitSpec HARD =
      LimitSpec.of("tokens", PeriodKind.MONTH).withPer(Per.SUBJECT);
  private static final LimitSpec SOFT = HARD.withSoft(true);
  private static final Party ANN = Party.of("ann");

  private final Rig rig = new Rig();

  @Test
  @ExpectedToFail("A limit remembers only its own former sizes")
  void theSizeOfALimitThatStoodInHasRepaidOverage() {
    put(SOFT, 0);
    record(700);
    put(HARD, 1_300);
    put(SOFT, 0);
    assertThat(usedAndOverage()).containsExactly(700L, 0L);
  }

  @Test
  @ExpectedToFail("Its period never ends, so its cuts are never forgotten")
  void aSlidingLimitMayBeCutAnyNumberOfTimes() {
    LimitSpec spec = LimitSpec.of("t", PeriodKind.SECOND).withPer(Per.SUBJECT).withSliding(true);
    for (long size = 300; size > 0; size--) {
      assertThat(rig.ask(new Request.PutLimit(SHOP, "each", spec, size, null, 0)).status())
          .isEqualTo(Status.OK);
    }
  }

  @Test
  @ExpectedToFail("Growth needs a live limit on every meter of the hold")
  void aHoldGrowsAfterItsOtherMeterHasLostItsLimit() {
    rig.put("tokens", 1_000);
    rig.put("images", 10);
    Amounts both = Amounts.of(Map.of("images", 1L, "tokens", 10L));
    rig.ask(Request.Decide.reserve(SHOP, "k", both, 60_000));
    rig.ask(new Request.DeleteLimit(SHOP, "images", null, 0));
    var report = Request.Decide.report(SHOP, "k", both, 60_000).growingTo(Rig.tokens(500));
    assertThat(((Answer.Reported) rig.ask(report)).grown()).isTrue();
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
