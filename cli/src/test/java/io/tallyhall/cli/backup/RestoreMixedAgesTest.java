package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.PlanLine;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Backups in parts and salvages, whose ranges were copied at different times or not at all. */
class RestoreMixedAgesTest {
  private static final Share WITHOUT_PLANS = new Share(1, 2);
  private static final Share WITH_PLANS = new Share(2, 2);
  private static final LimitSpec MONTHLY = LimitSpec.of(METER, PeriodKind.MONTH);
  private static final String CUSTOMER =
      IntStream.range(0, 100)
          .mapToObj(i -> "customer" + i)
          .filter(name -> WITHOUT_PLANS.bounds().contains(Position.home(name)))
          .findFirst()
          .orElseThrow();
  private static final Request READ_USAGE = new Request.ReadUsage(CUSTOMER, null);

  private final RestoreRig rig = new RestoreRig(6);
  private final MemoryAccess source = rig.source;
  private final List<MemoryDisk> parts =
      List.of(new MemoryDisk(source.random.split()), new MemoryDisk(source.random.split()));
  private final List<LoggedChange> log = new ArrayList<>();

  RestoreMixedAgesTest() throws IOException {}

  @Test
  void aSignUpBetweenTwoPartsKeepsTheDefaultPlanOfItsTime() throws IOException {
    putPlan("launch", MONTHLY, 1_000, true);
    backUp(WITHOUT_PLANS);
    source.ask(Request.Decide.record(CUSTOMER, "k", tokens(800)));
    WorkLine work = RestoreRig.line(CUSTOMER, "k", 800, rig.nowMs());
    source.pause(2_000);
    putPlan("small", MONTHLY, 100, true);
    backUp(WITH_PLANS);

    MemoryAccess copy = restoreParts(billing(List.of(work)).withChanges(log));

    assertThat(usage(copy, READ_USAGE))
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::overage)
        .containsExactly(1_000L, 800L, 0L);
  }

  @Test
  void anApplyReachesAWorkspaceThatWasCopiedAfterThePlans() throws IOException {
    putWorkspace(WorkspaceEdit.NONE.onPlan("pro"), putPlan("pro", MONTHLY, 1_000, false));
    backUp(WITH_PLANS);
    resizeAndApply(source, 5_000);
    resizeAndApply(source, 9_000);
    backUp(WITHOUT_PLANS);
    MemoryAccess copy = restoreParts(Restore.Options.ONLY_THE_BACKUP);
    assertThat(usage(copy, READ_USAGE).limit()).isEqualTo(9_000);

    resizeAndApply(copy, 10);

    assertThat(usage(copy, READ_USAGE).limit()).isEqualTo(10);
  }

  @Test
  void aSalvageKeepsOverridesFromBeforeAnAnchorThatASurvivorSaw() throws IOException {
    long version = putPlan("pro", MONTHLY.withPer(Per.SUBJECT), 1_000, false);
    putWorkspace(WorkspaceEdit.NONE.onPlan("pro"), version);
    rig.splitOnto(CUSTOMER, source.names.subList(0, 3), source.names.subList(3, 6));
    rig.backUp(false);
    source.pause(2_000);
    List<Party> barred = IntStream.range(0, 20).mapToObj(i -> Party.of("user" + i)).toList();
    for (Party user : barred) {
      var bar = new SetOverride(CUSTOMER, user, METER, 0L, 0);
      source.ask(bar);
      log.add(new LoggedChange.OfOverride("the bar of " + user, bar, rig.nowMs()));
    }
    source.pause(2_000);
    putWorkspace(
        WorkspaceEdit.NONE.anchoredAt(new WorkspaceEdit.Anchor(rig.nowMs() - 600_000, "UTC")), 0);
    source.names.subList(3, 6).forEach(source::cutPower);
    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, billing(List.of()).withChanges(log));

    assertThat(barred)
        .extracting(user -> usage(copy, new ReadSubject(CUSTOMER, user, null)).limit())
        .containsOnly(0L);
  }

  @Test
  void aSalvageNamesAWindowWhoseHomeIsOlderThanAHoldersKeys() throws IOException {
    LimitSpec hourly = LimitSpec.of(METER, PeriodKind.HOUR).withSliding(true);
    source.ask(new Request.PutLimit(CUSTOMER, "rate", hourly, 1_000, null, 0));
    source.ask(new Request.PutLimit(CUSTOMER, "bill", MONTHLY, 1_000, null, 0));
    rig.splitOnto(CUSTOMER, source.names.subList(0, 3), source.names.subList(3, 6));
    rig.backUp(false);
    assertThat(rig.restore(rig.newCluster(0), Restore.Options.ONLY_THE_BACKUP).unsureUsage())
        .isEmpty();
    source.pause(2_000);
    for (int i = 0; i < 20; i++) {
      source.ask(Request.Decide.charge(CUSTOMER, "k" + i, tokens(1)));
    }
    source.names.subList(0, 3).forEach(source::cutPower);
    rig.backUp(true);

    Restore.Result result = rig.restore(rig.newCluster(0), Restore.Options.ONLY_THE_BACKUP);

    assertThat(result.unsureUsage()).extracting(UnsureUsage::name).containsExactly("rate");
  }

  @Test
  void aLostRangeGetsItsLoggedLimitsFromBeforeAnEarlierRestore() throws IOException {
    var put = (Request.PutLimit) put(CUSTOMER, METER, PeriodKind.MONTH, 5);
    source.ask(put);
    log.add(new ChangeLine("the PUT", put, rig.nowMs(), 1, null));
    source.pause(2_000);
    var grant = new Request.Grant(CUSTOMER, METER, "payment", 1_000, Answer.NEVER);
    var granted = (Answer.Granted) source.ask(grant);
    log.add(new ChangeLine("the grant", grant, rig.nowMs(), 0, granted.periodStartMs()));
    source.pause(2_000);
    rig.backUp(false);
    RestoreRig restored = rig.restoredInto(6);
    MemoryAccess first = restored.source;
    List<String> lost = first.names.subList(3, 6);
    first.await("the placement", () -> first.stepTowards(CUSTOMER, 0, lost));
    lost.forEach(first::cutPower);
    restored.backUp(true);
    MemoryAccess second = restored.newCluster(0);

    restored.restore(
        second,
        billing(List.of())
            .withChanges(
                Stream.concat(log.stream(), Stream.of(new LoggedChange.OfFormat(8, 1))).toList()));

    assertThat(second.ask(READ_USAGE))
        .isInstanceOfSatisfying(
            Answer.Usage.class,
            it -> assertThat(it.limits()).extracting(LimitUsage::limit).containsExactly(1_005L));
  }

  private void backUp(Share share) throws IOException {
    var options = new Backup.Options(0, false, 0, share);
    Backup.take(source, parts.get(share.number() - 1), options, source.random, _ -> {});
    source.pause(2_000);
  }

  private MemoryAccess restoreParts(Restore.Options options) throws IOException {
    assertThat(WITH_PLANS.bounds().contains(new ReadPlans(null).position())).isTrue();
    MemoryAccess copy = rig.newCluster(0);
    Restore.run(copy, parts, Share.WHOLE, options, _ -> {});
    return copy;
  }

  /** Returns its version. */
  private long putPlan(String name, LimitSpec spec, long size, boolean isDefault) {
    var change = PlanChange.put(Plan.of(name, new PlanLimit(METER, spec, size)), isDefault, 0);
    long version = ((PlanView) source.ask(change)).plan().version();
    log.add(new PlanLine(name, change, rig.nowMs(), rig.nowMs(), version));
    source.pause(2_000);
    return version;
  }

  private void putWorkspace(WorkspaceEdit edit, long planVersion) {
    var put = new WorkspaceChange(CUSTOMER, new WorkspaceChange.Put(edit, null), ChangeTerms.of(0));
    long version = ((WorkspaceView) source.ask(put)).version();
    log.add(
        new WorkspaceLine(edit.toString(), put, rig.nowMs(), rig.nowMs(), version, planVersion));
    source.pause(2_000);
  }

  private static void resizeAndApply(MemoryAccess cluster, long size) {
    cluster.ask(PlanChange.put(Plan.of("pro", new PlanLimit(METER, MONTHLY, size)), false, 0));
    cluster.ask(PlanChange.apply("pro", 0));
    cluster.await("the apply", () -> !((PlanView) cluster.ask(new ReadPlans("pro"))).applying());
  }

  private static LimitUsage usage(MemoryAccess cluster, Request read) {
    return ((Answer.Usage) cluster.ask(read)).limits().getFirst();
  }
}
