package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.PlanLine;
import io.tallyhall.restore.WorkspaceLine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that have no line of their own, and lines that must change nothing. */
class RestoreSignUpsTest extends LoggedCluster {
  private final List<LoggedChange> log = new ArrayList<>();

  RestoreSignUpsTest() throws IOException {}

  @Test
  void aDeniedCallThatIsInNoLogBroughtTheDefaultPlan() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 101);
    change(other(5_000));

    assertSameBills(restore(logs()), 2);
  }

  @Test
  void soItDidIfATopUpFollowed() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 101);
    changeCalmly(grant("top-up", 500));
    spend(Op.CHARGE, 101);

    assertSameBills(restore(logs()), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstPutThatIsInNoLogDoesNotLookLikeIt(boolean worksInBetween) throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    source.ask(other(4_000));
    if (worksInBetween) {
      spend(Op.CHARGE, 10);
    }
    changeCalmly(other(5_000));
    MemoryAccess copy = rig.newCluster(0);

    assertThat(rig.restore(copy, logs().guessing()).undetermined())
        .anyMatch(it -> it.missing().contains("version 2 does not follow from 0"));
    assertSameBills(copy, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkspacesOwnVersionTellsThemApartToo(boolean denied) throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    if (denied) {
      spend(Op.CHARGE, 101);
    } else {
      source.ask(itemising(false));
    }
    long version = ((WorkspaceView) source.ask(itemising(true))).version();
    log.add(new WorkspaceLine("itemise", itemising(true), rig.nowMs(), rig.nowMs(), version, 0));
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, logs().guessing());

    Request read = new ReadWorkspace("acme", false);
    assertThat(copy.ask(read)).isEqualTo(source.ask(read));
  }

  private static WorkspaceChange itemising(boolean on) {
    return new WorkspaceChange(
        "acme", new WorkspaceChange.Put(WorkspaceEdit.NONE.itemising(on), null), ChangeTerms.of(0));
  }

  @Test
  void aCallJustBeforeTheFirstPutBroughtTheDefaultPlan() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 10);
    change(other(5_000));

    assertSameBills(restore(logs()), 2);
  }

  @Test
  void aCallJustAfterTheFirstPutDidNot() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    change(other(5_000));
    spend(Op.CHARGE, 10);
    ChangeLine put = changes.removeLast();
    changes.add(
        new ChangeLine("by a fast clock", put.request(), put.timeMs() + 300, put.version(), null));

    assertSameBills(restore(logs()), 1);
  }

  @Test
  void aFirstPutWithoutItsVersionLeavesTheDefaultPlanOpen() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    logsAnswers = false;
    change(put(PeriodKind.MINUTE, 5_000));

    assertUndetermined(logs(), "whether a call brought the default plan");
  }

  @ParameterizedTest
  @EnumSource(names = {"MINUTE", "YEAR"})
  void aWorkspaceWhoseRowsAreNotThePlansGoesWithoutItAndIsNamed(PeriodKind period)
      throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    source.ask(put(period, 5_000));
    spend(Op.CHARGE, 1_000);

    assertUndetermined(rows(), "whether a call brought the default plan");
    MemoryAccess copy = restoreNamed(rows());
    assertSameBills(copy, 1);
    assertThat(planIn(copy)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseRowsAreThePlansGotIt(boolean wasAppliedSince) throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 10);
    source.pause(1_500);
    if (wasAppliedSince) {
      putPlan("free", 200, true);
      var apply = new PlanChange("free", PlanChange.Verb.APPLY, ChangeTerms.of(0));
      long sentAtMs = rig.nowMs();
      long version = ((PlanView) source.ask(apply)).plan().version();
      source.await("the apply", () -> bills(source, rig.nowMs()).getFirst().getFirst() == 200);
      log.add(new PlanLine("the apply", apply, sentAtMs, rig.nowMs(), version));
    }

    MemoryAccess copy = restore(rows());
    assertSameBills(copy, 1);
    assertThat(planIn(copy)).isEqualTo("free");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoTheRowsTellOfOneThatHasBilledNothing(boolean hasItsOwnLimit) throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    if (hasItsOwnLimit) {
      source.ask(put(PeriodKind.MINUTE, 5_000));
    }
    spend(Op.CHARGE, 9_000);
    assertThat(work).isEmpty();

    assertThat(planIn(restore(rows()))).isEqualTo(hasItsOwnLimit ? null : "free");
  }

  private static @Nullable String planIn(MemoryAccess cluster) {
    return ((WorkspaceView) cluster.ask(new ReadWorkspace("acme", false))).plan();
  }

  private Restore.Options rows() {
    return new Restore.Options(work, RestoreRig.limitRows(source, "acme"), false, Zones.UTC_ONLY)
        .withChanges(log);
  }

  @Test
  void aDowngradeAtThePeriodsEndRacesNothing() throws IOException {
    putPlan("small", 100, false);
    putPlan("large", 9_000, true);
    source.pause(60_000 - rig.nowMs() % 60_000);
    spend(Op.CHARGE, 300);
    var downgrade =
        new WorkspaceChange.Put(
            WorkspaceEdit.NONE.onPlan("small"), Math.ceilDiv(rig.nowMs(), 60_000) * 60_000);
    source.ask(new WorkspaceChange("acme", downgrade, ChangeTerms.of(0)));
    rig.backUp(false);
    source.pause(62_000);
    spend(Op.RECORD, 150);

    assertThat(bills(restore(logs()), rig.nowMs())).containsExactly(List.of(100L, 100L, 50L));
  }

  @Test
  void aResentPutOfAPlanUndoesNoLaterOne() throws IOException {
    rig.backUp(false);
    PlanChange first = putPlan("pro", 9_000, false);
    putPlan("pro", 50, false);
    MemoryAccess copy = restore(logs());

    assertThat(copy.ask(first)).isEqualTo(source.ask(first));
    assertThat(copy.ask(new ReadPlans("pro"))).isEqualTo(source.ask(new ReadPlans("pro")));
  }

  @Test
  void aLineFromBeforeAPurgeBringsNothingBack() throws IOException {
    rig.backUp(false);
    long longAgoMs = rig.nowMs() - Duration.ofHours(60).toMillis();
    changes.add(new ChangeLine("the old PUT", put(PeriodKind.HOUR, 5_000), longAgoMs, 1, null));

    assertThat(restore(logs()).ask(new Request.ListLimits("acme")).status())
        .isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void aRestoredClusterKnowsWhichInvoicesLackAPurgedWorkspace() throws IOException {
    source.ask(put(PeriodKind.MONTH, 100));
    spend(Op.CHARGE, 70);
    source.ask(WorkspaceChange.delete("acme", true, 0));
    rig.backUp(false);
    var later = rig.restoredInto(3, Duration.ofDays(90).toMillis());
    Request list = new Request.ListWorkspaces(Position.home("acme"), 1, true);
    later.source.await(
        "the purge",
        () -> later.source.ask(list) instanceof Answer.Workspaces it && !it.purged().isEmpty());
    later.backUp(false);

    assertThat(later.restoredInto(3).source.ask(list))
        .isInstanceOfSatisfying(
            Answer.Workspaces.class,
            it ->
                assertThat(it.purged())
                    .isEqualTo(((Answer.Workspaces) later.source.ask(list)).purged()));
  }

  private void assertSameBills(MemoryAccess copy, int limits) {
    assertThat(bills(copy, rig.nowMs())).isEqualTo(bills(source, rig.nowMs())).hasSize(limits);
  }

  private Restore.Options logs() {
    return RestoreRig.billing(work)
        .withChanges(Stream.concat(log.stream(), changes.stream()).toList());
  }

  private PlanChange putPlan(String name, long size, boolean isDefault) {
    PlanChange change =
        PlanChange.put(Plan.of(name, put(PeriodKind.MINUTE, size).terms()), isDefault, 0)
            .withKey("to " + size);
    long version = ((PlanView) source.ask(change)).plan().version();
    log.add(new PlanLine(name, change, rig.nowMs(), rig.nowMs(), version));
    source.pause(1_500);
    return change;
  }
}
