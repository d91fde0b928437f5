package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In each case, two histories with other bills leave the same logs, so the restore must name it.
 */
class RestoreUnloggedOrdersTest {
  private static final String ACME = "acme";
  private static final Party ANN = Party.of("ann");
  private static final LimitSpec YEARLY = LimitSpec.of(METER, PeriodKind.YEAR);
  private static final LimitSpec FOR_EACH = YEARLY.withPer(Per.SUBJECT);
  private static final long DUE_IN_MS = 20_000;

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private final List<WorkLine> work = new ArrayList<>();
  private final List<LoggedChange> changes = new ArrayList<>();

  RestoreUnloggedOrdersTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldInNoLogMayKeepCreditUntilItExpires(boolean hasExpired) throws IOException {
    put(YEARLY, 0);
    source.ask(new Request.Grant(ACME, METER, "bought", 50, rig.nowMs() + DUE_IN_MS));
    backUp();
    hold(50);
    record(30);
    source.pause(hasExpired ? DUE_IN_MS : 0);
    release();

    assertThat(RestoreRig.figures(source, ACME, rig.nowMs()).getLast())
        .isEqualTo(hasExpired ? 30 : 0);
    assertThat(restoreNamesIt()).isEqualTo(hasExpired);
  }

  @ParameterizedTest
  @CsvSource({"WORKSPACE, false", "WORKSPACE, true", "SUBJECT, false", "SUBJECT, true"})
  void orKeepWorkAsOverageUntilAPendingCut(Per per, boolean isInTheBackup) throws IOException {
    join(plan("large", YEARLY.withPer(per), 100, false), null);
    join(plan("small", YEARLY.withPer(per), 10, false), rig.nowMs() + DUE_IN_MS);
    if (!isInTheBackup) {
      backUp();
    }
    hold(100);
    record(30);
    if (isInTheBackup) {
      backUp();
    }
    source.pause(DUE_IN_MS);
    release();

    assertThat(restoreNamesIt()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"500, true", "50, false"})
  void anOverrideEndsWithItsLimitAsIfItWereCut(long amount, boolean isNamed) throws IOException {
    put(FOR_EACH, 100);
    override(1_000, 0);
    backUp();
    hold(1_000);
    record(amount);
    source.pause(2_000);
    change(new Request.DeleteLimit(ACME, METER, null, 0));
    put(FOR_EACH, 100);
    release();

    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2000, false"})
  void theFirstOfTwoGrantsPaysForOverage(long betweenMs, boolean isNamed) throws IOException {
    put(YEARLY, 0);
    record(50);
    backUp();
    grant("credit", Answer.NEVER);
    source.pause(betweenMs);
    grant("plain", null);

    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"150, true", "50, false"})
  void aRaiseRepaysOverageUnlessAnOverrideCameFirst(long amount, boolean isNamed)
      throws IOException {
    put(FOR_EACH, 100);
    record(amount);
    backUp();
    override(100, 0);
    put(FOR_EACH, 200);

    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"200, true", "5000, false"})
  void anOverrideMayLieOnEitherSideOfAPeriodsEnd(long beforeMs, boolean isNamed)
      throws IOException {
    put(LimitSpec.of(METER, PeriodKind.MINUTE).withPer(Per.SUBJECT), 100);
    backUp();
    source.pause(Math.floorMod(-rig.nowMs() - beforeMs, 60_000));
    override(200, 0);

    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"6000, true", "0, false"})
  void anOverrideWithALateAnswerMayHaveComeFirst(long lateMs, boolean isNamed) throws IOException {
    put(FOR_EACH, 100);
    backUp();
    override(5, lateMs);
    source.pause(3_000);
    override(700, 0);
    source.pause(lateMs);

    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "0, false"})
  void aDeniedCallMayBringRolloverAheadOfAPendingPlan(long rollover, boolean isNamed)
      throws IOException {
    LimitSpec minutely = LimitSpec.of(METER, PeriodKind.MINUTE);
    plan("free", minutely.withRollover(rollover), 100, true);
    join(plan("paid", minutely, 100, false), rig.nowMs() + 90_000);
    backUp();
    assertThat(source.ask(Decide.charge(ACME, "denied", tokens(500))).status())
        .isEqualTo(Status.DENIED);
    RandomRestores.pass(90_000, source);
    record(10);

    var usage = (Answer.Usage) source.ask(new Request.ReadUsage(ACME, null));
    assertThat(usage.limits().getFirst().limit() > 100).isEqualTo(isNamed);
    assertThat(restoreNamesIt()).isEqualTo(isNamed);
  }

  /** Here the logs do determine the outcome. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPendingChangeEndsAlertsThoughTheRestoreComesLater(boolean isInTheBackup)
      throws IOException {
    LimitSpec minutely = LimitSpec.of(METER, PeriodKind.MINUTE);
    source.pause(61_000 - rig.nowMs() % 60_000);
    var before = new CustomerView(source);
    join(plan("told", minutely.withAlertAt(50), 100, false), null);
    Plan quiet = plan("quiet", minutely, 100, false);
    backUp();
    join(quiet, rig.nowMs() + DUE_IN_MS);
    if (isInTheBackup) {
      backUp();
    }
    RandomRestores.pass(70_000, source);
    MemoryAccess copy = rig.newCluster(0);
    var after = new CustomerView(copy);

    rig.restore(copy, RestoreRig.billing(work).withChanges(changes).runAt(rig.nowMs()));

    RandomRestores.pass(5_000, copy);
    assertThat(after.alertsOf(ACME)).isEqualTo(before.alertsOf(ACME)).isEmpty();
  }

  private void backUp() throws IOException {
    source.pause(2_000);
    rig.backUp(false);
    source.pause(2_000);
  }

  private boolean restoreNamesIt() throws IOException {
    Restore.Options logs = RestoreRig.billing(work).withChanges(changes).runAt(rig.nowMs());
    Restore.Result result = rig.restore(rig.newCluster(0), logs.guessing());
    assertThat(result.leftOut()).isEmpty();
    return !result.undetermined().isEmpty();
  }

  private void hold(long amount) {
    assertThat(source.ask(Decide.reserve(ACME, "held", tokens(amount), 600_000).by(ANN)).status())
        .isEqualTo(Status.ALLOWED);
  }

  private void release() {
    source.ask(Decide.release(ACME, "held"));
  }

  private void record(long amount) {
    var answer = (Answer.Committed) source.ask(Decide.record(ACME, "work", tokens(amount)).by(ANN));
    Amounts shortfall = tokens(answer.shortfall().get(METER));
    work.add(
        new WorkLine(
            "the work",
            ACME,
            "work",
            tokens(amount),
            rig.nowMs(),
            Op.RECORD,
            true,
            shortfall,
            false,
            ANN,
            Labels.NONE));
  }

  private void put(LimitSpec spec, long size) {
    change(new Request.PutLimit(ACME, METER, spec, size, null, 0));
  }

  private void change(Request.OnWorkspace change) {
    long sentAtMs = rig.nowMs();
    var limit = (Answer.Limit) source.ask(change);
    changes.add(new ChangeLine("a change", change, sentAtMs, rig.nowMs(), limit.version(), null));
  }

  private void grant(String key, @Nullable Long expiresAtMs) {
    long sentAtMs = rig.nowMs();
    var grant = new Request.Grant(ACME, METER, key, 100, expiresAtMs);
    var granted = (Answer.Granted) source.ask(grant);
    changes.add(new ChangeLine(key, grant, sentAtMs, rig.nowMs(), 0, granted.periodStartMs()));
  }

  private void override(long size, long answeredAfterMs) {
    long sentAtMs = rig.nowMs();
    var override = new SetOverride(ACME, ANN, METER, size, 0);
    assertThat(source.ask(override).status()).isEqualTo(Status.OK);
    changes.add(
        new LoggedChange.OfOverride(
            "an override", override, sentAtMs, rig.nowMs() + answeredAfterMs));
  }

  private Plan plan(String name, LimitSpec spec, long size, boolean isDefault) {
    var plan = new Plan(name, List.of(new PlanLimit(METER, spec, size)), false, 0);
    return ((PlanView) source.ask(PlanChange.put(plan, isDefault, 0))).plan();
  }

  private void join(Plan plan, @Nullable Long fromMs) {
    long sentAtMs = rig.nowMs();
    var put = new WorkspaceChange.Put(WorkspaceEdit.NONE.onPlan(plan.name()), fromMs);
    var change = new WorkspaceChange(ACME, put, ChangeTerms.of(0));
    var view = (WorkspaceView) source.ask(change);
    changes.add(
        new WorkspaceLine("a plan", change, sentAtMs, rig.nowMs(), view.version(), plan.version()));
  }
}
