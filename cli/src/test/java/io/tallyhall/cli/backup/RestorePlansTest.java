package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.PlanLine;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import io.tallyhall.server.runtime.JdkZones;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans and a customer's life, through a backup and the logs since. */
class RestorePlansTest extends LoggedCluster {
  private static final WorkspaceEdit EDIT = WorkspaceEdit.NONE;

  private static final PlanChange APPLY =
      new PlanChange("pro", PlanChange.Verb.APPLY, ChangeTerms.of(0));

  private final List<LoggedChange> log = new ArrayList<>();

  RestorePlansTest() throws IOException {}

  @Test
  void aBackupKeepsPlansSettingsAndWhatAnAnchorTookOver() throws IOException {
    putPlan("free", 100, true);
    putPlan("pro", 1_000, false);
    spend(Op.CHARGE, 30);
    source.admin(new AdminRequest.Split("acme", 3, null, 0));
    putWorkspace(anchored().suspending(true).itemising(true), null);
    putWorkspace(EDIT.onPlan("pro"), rig.nowMs() + 3_600_000);
    rig.backUp(false);

    assertSame(restore(Restore.Options.ONLY_THE_BACKUP));
  }

  @Test
  void aGrantStaysBehindAPutThatOnlyRepeatedWhatAnAnchorHadLeft() throws IOException {
    putPlan("pro", 1_000, false);
    rig.backUp(false);
    putWorkspace(EDIT.onPlan("pro"), null);
    putWorkspace(anchored(), null);
    changeCalmly(put(PeriodKind.MONTH, 1_000).omitting(Omitted.where(_ -> true)));
    changeCalmly(grant("top-up", 300));

    assertSame(restore(logs()));
  }

  @Test
  void aBalanceThatDependsOnAHoldsSizeAndEndIsRightOrNamed() throws IOException {
    PlanLimit hard = put(PeriodKind.MINUTE, 1_000).terms();
    var soft = new PlanLimit(METER, hard.spec().withSoft(true), 500);
    changePlan(
        PlanChange.put(Plan.of("saver", hard.with(hard.spec().withRollover(5_000))), false, 0));
    changePlan(PlanChange.put(Plan.of("metered", soft), false, 0));
    putWorkspace(EDIT.onPlan("saver"), null);
    rig.backUp(false);
    var held =
        (Answer.Allowed) source.ask(Request.Decide.reserve("acme", "job", tokens(100), 600_000));
    source.pause(61_000 - rig.nowMs() % 60_000);
    putWorkspace(EDIT.onPlan("metered"), null);

    spend(Op.CHARGE, 700);
    changeCalmly(new Request.PutLimit("acme", METER, soft.spec(), 300, null, 0));
    source.ask(Request.Decide.commit("acme", "job", tokens(30)));
    work.add(new WorkLine("job", "acme", "job", tokens(30), held.decidedAtMs(), Op.COMMIT));

    MemoryAccess copy = rig.newCluster(0);

    if (rig.restore(copy, logs().guessing()).undetermined().isEmpty()) {
      assertSame(copy);
    }
  }

  @Test
  void anApplyThatAnEarlierRestoreUndidIsNotMadeAgain() throws IOException {
    putPlan("pro", 1_000, false);
    putWorkspace(EDIT.onPlan("pro"), null);
    rig.backUp(false);
    putPlan("pro", 10, false);
    changePlan(APPLY);

    assertThat(afterTwoRestores()).contains(List.of(1_000L, 0L, 0L));
  }

  @Test
  void norAreATakeBackAndADeletion() throws IOException {
    changeCalmly(put(PeriodKind.MONTH, 100));
    changeCalmly(new Request.Grant("acme", METER, "bought", 500, Answer.NEVER));
    rig.backUp(false);
    log.add(
        new TakeBackLine(
            "", new Request.TakeBack("acme", METER, "bought"), rig.nowMs(), rig.nowMs()));
    change(WorkspaceChange.delete("acme", false, 0), 0);

    assertThat(afterTwoRestores()).containsExactly(List.of(600L, 0L, 0L));
  }

  /** Only the second has the logs. */
  private List<List<Long>> afterTwoRestores() throws IOException {
    RestoreRig first = rig.restoredInto(3);
    first.backUp(false);
    MemoryAccess second = first.newCluster(0);
    first.restore(second, logs());
    second.pause(2_000);
    return bills(second, first.nowMs());
  }

  @Test
  void aWorkspaceThatAnApplySkippedKeepsItsPlan() throws IOException {
    changePlan(PlanChange.put(Plan.of("pro", put(PeriodKind.MONTH, 1_000).terms()), false, 0));
    putWorkspace(EDIT.onPlan("pro"), null);
    for (int i = 0; i < 63; i++) {
      source.ask(
          new Request.PutLimit(
              "acme", "own" + i, LimitSpec.of("own", PeriodKind.MONTH), 5, null, 0));
    }
    putPlan("pro", 10, false);
    changePlan(APPLY);
    changeCalmly(new Request.DeleteLimit("acme", "own0", null, 0));
    rig.backUp(false);

    assertSame(restore(logs()));
  }

  @Test
  void anEditOfAPlanJustBeforeTheBackupKeepsWhatItLeftOut() throws IOException {
    PlanLimit plain = put(PeriodKind.MONTH, 2_000).terms();
    source.ask(PlanChange.put(Plan.of("pro", plain.with(plain.spec().withRollover(50))), true, 0));
    var edit =
        new PlanChange(
            "pro", PlanChange.Put.ofWhatIsUsed(Plan.of("pro", plain), false), ChangeTerms.of(0));
    long version = ((PlanView) source.ask(edit)).plan().version();
    var line = new PlanLine("the edit", edit, rig.nowMs(), rig.nowMs(), version);
    spend(Op.CHARGE, 1);
    source.pause(1_000);
    rig.backUp(false);

    assertSame(restore(billing(work).withChanges(List.of(line), 30_000)));
  }

  @Test
  void aPutThatChangesNothingStillShowsTheDefaultPlan() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 101);
    changeCalmly(put(PeriodKind.MONTH, 100));

    assertSame(restore(logs()));
  }

  @Test
  void aLaterVersionShowsThatTheDefaultPlanCameBeforeAPendingOne() throws IOException {
    putPlan("free", 100, true);
    putPlan("pro", 1_000, false);
    rig.backUp(false);
    putWorkspace(EDIT.onPlan("pro"), rig.nowMs() + 4_000);
    spend(Op.CHARGE, 101);
    source.pause(2_000);
    changeCalmly(put(PeriodKind.MONTH, 2_000));

    assertSame(restore(logs()));
  }

  @Test
  void aResendOfAChangeThatChangedNothingUndoesNoLaterOne() throws IOException {
    putPlan("pro", 1_000, false);
    putWorkspace(EDIT.onPlan("pro").suspending(true), null);
    rig.backUp(false);
    var suspend = new WorkspaceChange.Put(EDIT.suspending(true), null);
    var again = new WorkspaceChange("acme", suspend, ChangeTerms.of(0)).withKey("unpaid");
    change(again, 0);
    putWorkspace(EDIT.suspending(false), null);
    MemoryAccess copy = restore(logs());

    assertThat(copy.ask(again)).isEqualTo(source.ask(again));
    assertSame(copy);
  }

  @Test
  void aWorkspaceThatGotTheDefaultPlanSinceIsBilledUnderIt() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 80);
    spend(Op.RECORD, 30);

    assertSame(restore(logs()));
    assertThat(bills(source, rig.nowMs())).contains(List.of(100L, 100L, 10L));
  }

  @Test
  void loggedChangesOfPlansAndOfTheWorkspaceAreMadeAgain() throws IOException {
    putPlan("free", 100, true);
    spend(Op.CHARGE, 10);
    rig.backUp(false);
    putPlan("pro", 1_000, false);
    spend(Op.CHARGE, 80);
    putWorkspace(anchored().onPlan("pro"), null);
    spend(Op.CHARGE, 500);
    changeCalmly(new Request.Grant("acme", METER, "top-up", 5));
    putPlan("pro", 2_000, false);
    changePlan(PlanChange.apply("pro", 0));
    spend(Op.CHARGE, 900);
    putWorkspace(EDIT.onPlan("free"), rig.nowMs() + 5_000);
    source.pause(6_000);
    spend(Op.RECORD, 7);
    change(WorkspaceChange.delete("acme", false, 0).withKey("left"), 0);

    assertSame(restoreNamed(logs()));
  }

  @Test
  void aChangeThatTheLogLacksIsNamed() throws IOException {
    putPlan("free", 100, true);
    putPlan("pro", 1_000, false);
    spend(Op.CHARGE, 10);
    rig.backUp(false);
    putWorkspace(EDIT.onPlan("pro"), null);
    log.removeLast();
    putWorkspace(EDIT.itemising(true), null);

    assertUndetermined(logs(), "does not follow from 1");
  }

  @Test
  void aFirstCallThatMayHaveMetAnotherDefaultIsNamed() throws IOException {
    putPlan("free", 100, true);
    rig.backUp(false);
    spend(Op.CHARGE, 101);
    putPlan("pro", 1_000, true);
    spend(Op.RECORD, 150);

    assertUndetermined(logs(), "the default changed");
  }

  @Test
  void anAnchorTakesOverTheBackupsOpenHold() throws IOException {
    putPlan("free", 100, true);
    source.ask(Request.Decide.reserve("acme", "hold", tokens(40), 3_600_000));
    rig.backUp(false);
    putWorkspace(anchored(), null);
    assertSame(restoreNamed(logs()));
  }

  @Test
  void aChangeOfSoftnessMovesTheUnspentPartOfAGrantAgain() throws IOException {
    putPlan("free", 100, true);
    LimitSpec soft = LimitSpec.of(METER, PeriodKind.MONTH).withSoft(true);
    changePlan(PlanChange.put(Plan.of("metered", new PlanLimit(METER, soft, 200)), false, 0));
    spend(Op.CHARGE, 10);
    changeCalmly(new Request.Grant("acme", METER, "early", 50));
    rig.backUp(false);
    changeCalmly(new Request.Grant("acme", METER, "late", 5));
    spend(Op.CHARGE, 110);
    putWorkspace(EDIT.onPlan("metered"), null);
    spend(Op.CHARGE, 140);

    assertSame(restoreNamed(logs()));
    assertThat(bills(source, rig.nowMs())).contains(List.of(135L, 135L, 5L));
  }

  @Test
  void loggedPutsKeepWhatTheyLeftOut() throws IOException {
    LimitSpec plain = LimitSpec.of(METER, PeriodKind.MONTH);
    var saving = new PlanLimit(METER, plain.withRollover(7), 100);
    changePlan(PlanChange.put(new Plan("free", List.of(saving), true, 0), true, 0));
    spend(Op.CHARGE, 10);
    putOwn(plain.withAlertAt(80), 500);
    putOwn(plain, 600);
    rig.backUp(false);
    Plan resized = Plan.of("free", new PlanLimit(METER, plain, 200));
    changePlan(
        new PlanChange("free", PlanChange.Put.ofWhatIsUsed(resized, false), ChangeTerms.of(0)));
    changePlan(PlanChange.apply("free", 0));
    putOwn(plain, 700);
    spend(Op.CHARGE, 20);
    putWorkspace(anchored(), null);
    putOwn(plain, 800);
    assertSame(restoreNamed(logs()));

    changeCalmly(new Request.DeleteLimit("acme", "own", null, 0));
    putWorkspace(anchored(), null);
    putOwn(plain, 800);
    assertSame(restoreNamed(logs()));
    assertThat(bills(source, rig.nowMs())).contains(List.of(780L, 0L, 0L));
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "2000, 2", "1000, 0", "1000, 1"})
  void aPutAfterANewAnchorKeepsThatAnchorWhateverFollows(long size, int grants) throws IOException {
    LimitSpec plain = LimitSpec.of(METER, PeriodKind.MONTH);
    putOwn(plain, 1_000);
    rig.backUp(false);
    putWorkspace(anchored(), null);
    putOwn(plain, size);
    spend(Op.CHARGE, 700);
    for (int i = 0; i < grants; i++) {
      changeCalmly(new Request.Grant("acme", "own", "top-up-" + i, 500));
    }
    assertSame(restoreNamed(logs()));

    putWorkspace(anchored(), null);
    assertSame(restoreNamed(logs()));
  }

  private void putOwn(LimitSpec spec, long size) {
    var put = new Request.PutLimit("acme", "own", spec, size, null, 0);
    changeCalmly(put.omitting(Omitted.unusedBy(put.terms())));
  }

  private Restore.Options logs() {
    return billing(work).withChanges(Stream.concat(log.stream(), changes.stream()).toList());
  }

  private WorkspaceEdit anchored() {
    return EDIT.anchoredAt(new WorkspaceEdit.Anchor(rig.nowMs() - 600_000, "UTC"));
  }

  private void assertSame(MemoryAccess copy) {
    copy.pause(2_000);
    assertThat(bills(copy, rig.nowMs())).isEqualTo(bills(source, rig.nowMs()));
    for (Request read :
        List.of(
            new ReadPlans(null), new ReadWorkspace("acme", true), new Request.ListLimits("acme"))) {
      assertThat(copy.ask(read)).isEqualTo(source.ask(read));
    }
  }

  private void putPlan(String name, long size, boolean isDefault) {
    var monthly = new PlanLimit(METER, LimitSpec.of(METER, PeriodKind.MONTH), size);
    var yearly = new PlanLimit(name + "-year", LimitSpec.of(METER, PeriodKind.YEAR), 12 * size);
    changePlan(PlanChange.put(Plan.of(name, monthly, yearly), isDefault, 0));
  }

  private void changePlan(PlanChange change) {
    source.pause(1_500);
    long sentAtMs = rig.nowMs();
    long version = ((PlanView) source.ask(change)).plan().version();
    while (((PlanView) source.ask(new ReadPlans(change.plan()))).applying()) {
      source.pause(20);
    }
    log.add(new PlanLine(change.plan(), change, sentAtMs, rig.nowMs(), version));
    source.pause(1_500);
  }

  private void putWorkspace(WorkspaceEdit edit, @Nullable Long fromMs) {
    long planVersion =
        edit.plan() == null
            ? 0
            : ((PlanView) source.ask(new ReadPlans(edit.plan()))).plan().version();
    change(
        new WorkspaceChange("acme", new WorkspaceChange.Put(edit, fromMs), ChangeTerms.of(0)),
        planVersion);
  }

  private void change(WorkspaceChange change, long planVersion) {
    source.pause(1_500);
    long sentAtMs = rig.nowMs();
    long version = ((WorkspaceView) source.ask(change)).version();
    log.add(
        new WorkspaceLine(
            change.action().toString(), change, sentAtMs, rig.nowMs(), version, planVersion));
    source.pause(1_500);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aPutWithoutAVersionThatAPlanHasUndoneIsNotMadeAgain(boolean logsThePlan) throws IOException {
    putPlan("small", 300, false);
    logsAnswers = false;
    changeCalmly(put(PeriodKind.MONTH, 1_000));
    putWorkspace(EDIT.onPlan("small"), null);
    rig.backUp(false);
    spend(Op.RECORD, 500);
    log.removeIf(line -> !logsThePlan && line instanceof WorkspaceLine);

    assertSame(logsThePlan ? restore(logs()) : restoreNamed(logs()));
  }

  @Test
  void aNewLimitWithoutATimeHasCountedNoneOfTheBackupsWork() throws IOException {
    changeCalmly(put(PeriodKind.MONTH, 10_000));
    spend(Op.CHARGE, 1);
    spend(Op.CHARGE, 900);
    rig.backUp(false);
    List<LimitRow> rows =
        List.of(
            new LimitRow("", "acme", METER, 10_000, LimitSpec.of(METER, PeriodKind.MONTH), false),
            new LimitRow("", "acme", "cap", 100, LimitSpec.of(METER, PeriodKind.DAY), false));
    MemoryAccess copy = restore(new Restore.Options(work, rows, false, Zones.UTC_ONLY));
    copy.ask(Request.Decide.refund("acme", "k2", Amounts.NONE));

    assertThat(bills(copy, rig.nowMs(), row -> row.name().equals("cap")))
        .containsExactly(List.of(100L, 0L, 0L));
  }

  @Test
  void aRowsAnchorIsReadInItsWorkspacesZone() throws IOException {
    RestoreRig zoned = new RestoreRig(3, new JdkZones());
    var edit = EDIT.inZone("Asia/Tokyo");
    zoned.source.ask(
        new WorkspaceChange("acme", new WorkspaceChange.Put(edit, null), ChangeTerms.of(0)));
    zoned.backUp(false);
    LimitRow row =
        LimitRow.parse(
            "",
            Map.of(
                "workspace",
                "acme",
                "name",
                METER,
                "limit",
                "5",
                "period",
                "month",
                "anchor",
                "2020-01-15"),
            "");
    MemoryAccess copy = new MemoryAccess(3, 2, zoned.source.millis(), new JdkZones());
    zoned.restore(copy, new Restore.Options(List.of(), List.of(row), false, new JdkZones()));

    var limits = (Answer.Limits) copy.ask(new Request.ListLimits("acme"));
    assertThat(limits.limits().getFirst().spec().anchorMs())
        .isEqualTo(Instant.parse("2020-01-14T15:00:00Z").toEpochMilli());
  }
}
