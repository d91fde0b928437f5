package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.limits.LimitSet;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Deleted limits with rollover keep their wallets. Bytes allocated stand in for time here. */
class ManyWalletsTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void theirPeriodsEndCostsAboutTheSameForEachHoweverManyThereAre() {
    assertGrowsWithTheirNumber(
        rig -> {
          rig.skipTo(rig.millis() + HOUR_MS);
          rig.pass(100);
          assertThat(limitSet(rig).wallets()).hasSize(Plan.MAX_LIMITS);
        });
  }

  @Test
  void soDoesTheWorkspacesDeletion() {
    assertGrowsWithTheirNumber(
        rig -> {
          rig.ask(WorkspaceChange.delete(SHOP, false, 0));
          assertThat(limitSet(rig).live()).isEmpty();
        });
  }

  private static void assertGrowsWithTheirNumber(Consumer<Rig> event) {
    long few = bytesForEachWallet(2, event);
    assertThat(bytesForEachWallet(12, event)).isLessThan(2 * few);
  }

  private static long bytesForEachWallet(int plans, Consumer<Rig> event) {
    Rig rig = new Rig();
    for (int plan = 0; plan < plans; plan++) {
      changeToNewLimits(rig, "plan" + plan);
    }
    assertThat(limitSet(rig).wallets()).hasSize(plans * Plan.MAX_LIMITS);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    event.accept(rig);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    rig.assertSound();
    return bytes / (plans * Plan.MAX_LIMITS);
  }

  private static void changeToNewLimits(Rig rig, String plan) {
    PlanLimit[] limits = new PlanLimit[Plan.MAX_LIMITS];
    Arrays.setAll(limits, i -> saving(plan + "-" + i));
    rig.ask(PlanChange.put(Plan.of(plan, limits), false, 0));
    PlansTest.put(rig, PlansTest.EDIT.onPlan(plan));
  }

  private static PlanLimit saving(String name) {
    return new PlanLimit(name, LimitSpec.of(name, PeriodKind.HOUR).withRollover(500), 100);
  }

  private static LimitSet limitSet(Rig rig) {
    var ledger = ((RangeMachine) rig.ranges.getFirst().machine).ledger();
    return ledger.state().accounts().find(Position.home(SHOP), SHOP).limitSet();
  }
}
