package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of backups that lack keys or usage. */
class RestoreLossTest {
  private static final int KEYS = 200;

  private final RestoreRig rig = new RestoreRig(6);
  private final MemoryAccess source = rig.source;
  private final long startMs = rig.nowMs();
  private final List<WorkLine> work =
      IntStream.range(0, KEYS).mapToObj(i -> line("w", "k" + i, 1, startMs + 60_000)).toList();
  private final List<Decide> charges =
      work.stream().map(line -> Decide.charge("w", line.key(), line.amounts())).toList();

  RestoreLossTest() throws IOException {
    source.ask(put("w", METER, PeriodKind.MONTH, 1_000));
    source.pause(60_000);
  }

  @Test
  void aDamagedFileOfKeysCostsNoUsageAndNoKeyIsChargedAgain() throws IOException {
    source.ask(charges);
    rig.backUp(false);
    List<String> files = rig.folder.list().stream().filter(it -> it.endsWith(".records")).toList();
    files.forEach(rig.folder::rot);
    MemoryAccess copy = rig.newCluster(0);
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .hasMessageContaining("--skip-damaged-keys");
    assertThat(rig.restore(copy, skipping(List.of())).skippedFiles()).hasSameElementsAs(files);

    copy.admin(new AdminRequest.Split("w", 3, null, 0));
    copy.names.forEach(copy::cutPower);
    copy.names.forEach(copy::start);
    copy.await("readiness", copy.cluster::isReady);
    assertThat(copy.ask(charges)).extracting(Answer::status).containsOnly(Status.TOO_OLD);
    assertThat(copy.ask(Decide.release("w", "k0")).status()).isEqualTo(Status.TOO_OLD);
    long now = copy.cluster.clock().wallMillis();
    assertThat(copy.ask(Decide.charge("w", "new", tokens(1)).firstSentAt(now)).status())
        .isEqualTo(Status.ALLOWED);
    assertThat(figures(copy, "w", startMs)).containsExactly(KEYS + 1L, 0L, 0L);

    MemoryAccess later = rig.newCluster(Duration.ofHours(25).toMillis());
    rig.restore(later, skipping(List.of()));
    assertThat(later.ask(Decide.charge("w", "new", tokens(1))).status()).isEqualTo(Status.ALLOWED);
  }

  /** A client dates a release by the call, since it does not know when the key was first sent. */
  @Test
  void aReleaseDoesNotVoidAKeyThatWasLost() throws IOException {
    source.ask(Decide.reserve("w", "job", tokens(5), 60_000));
    source.ask(Decide.commit("w", "job", tokens(5)));
    rig.backUp(false);
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, skipping(List.of()));
    copy.pause(5_000);

    Decide release = Decide.release("w", "job").firstSentAt(copy.cluster.clock().wallMillis());

    assertThat(copy.ask(release).status()).isEqualTo(Status.TOO_OLD);
    assertThat(copy.ask(Decide.reserve("w", "job", tokens(5), 60_000)).status())
        .isEqualTo(Status.TOO_OLD);
    assertThat(figures(copy, "w", startMs)).containsExactly(5L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "released", "expired", "denied", "voided"})
  void aLostKeyThatIsUsedAgainDoesNotAnswerForItsFirstUse(String state) throws IOException {
    Decide reserve = Decide.reserve("w", "job", tokens(8), 60_000).firstSentAt(rig.nowMs());
    Decide commit = Decide.commit("w", "job", tokens(7)).firstSentAt(rig.nowMs());
    source.ask(reserve);
    source.ask(commit);
    MemoryAccess copy = restoredWithoutKeys();

    long now = copy.cluster.clock().wallMillis();
    Decide again =
        Decide.reserve("w", "job", tokens(state.equals("denied") ? 1_000 : 8), 60_000)
            .firstSentAt(now);
    copy.ask(state.equals("voided") ? again.asFinishOnly() : again);
    Decide release = Decide.release("w", "job");
    if (state.equals("released")) {
      assertThat(copy.ask(release.firstSentAt(now)).status()).isEqualTo(Status.RELEASED);
    } else if (state.equals("expired")) {
      copy.pause(61_000);
    }

    for (Decide call : List.of(commit, reserve, release, Decide.lookup("w", "job"))) {
      assertThat(copy.ask(call.firstSentAt(commit.firstSentAtMs())).status())
          .as("%s", call)
          .isEqualTo(Status.TOO_OLD);
    }
    assertThat(figures(copy, "w", startMs).getFirst()).isEqualTo(7);
    assertThat(copy.ask(commit.firstSentAt(now)).status() == Status.COMMITTED)
        .isEqualTo(state.equals("open"));
  }

  @Test
  void aSecondRestoreRemembersWhenTheFirstLostAKey() throws IOException {
    Decide reserve = Decide.reserve("w", "job", tokens(8), 600_000);
    Decide commit = Decide.commit("w", "job", tokens(7)).firstSentAt(rig.nowMs());
    source.ask(reserve);
    source.ask(commit);
    MemoryAccess first = restoredWithoutKeys();
    first.ask(reserve.firstSentAt(first.cluster.clock().wallMillis()));
    MemoryDisk folder = new MemoryDisk(first.random.split());
    Backup.take(first, folder, new Backup.Options(8_000_000, false, 0), first.random, _ -> {});
    MemoryAccess second = new MemoryAccess(3, 3, first.millis());

    Restore.run(second, folder, _ -> {});

    assertThat(second.ask(commit).status()).isEqualTo(Status.TOO_OLD);
    assertThat(figures(second, "w", startMs)).containsExactly(7L, 8L, 0L);
  }

  @Test
  void aLostRefundOfALoggedKeyIsNotMadeAgain() throws IOException {
    List<WorkLine> logged = new ArrayList<>();
    chargeAndLog("job", 5, logged);
    Decide refund = Decide.refund("w", "job", Amounts.NONE).firstSentAt(rig.nowMs());
    source.ask(refund);
    rig.backUp(false);
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    MemoryAccess copy = rig.newCluster(5_000);

    rig.restore(copy, skipping(logged));

    assertThat(copy.ask(refund).status()).isEqualTo(Status.TOO_OLD);
  }

  @Test
  void aSalvagedWindowHasTheWorkThatOnlyANewerHolderKnows() throws IOException {
    LimitSpec spec = LimitSpec.of(METER, PeriodKind.HOUR).withSliding(true);
    source.ask(new Request.PutLimit("w", "rate", spec, 1_000, null, 0));
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    rig.backUp(false);
    List<WorkLine> logged = new ArrayList<>();
    IntStream.range(0, 10).forEach(i -> chargeAndLog("c" + i, 5, logged));
    source.names.subList(0, 3).forEach(source::cutPower);
    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, billing(logged));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("w", null))).limits())
        .extracting(LimitUsage::inWindow)
        .containsExactly(50L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageMakesAgainWhatOnlyTheLostHomeKnew(boolean takesCreditBack) throws IOException {
    source.ask(new Request.Grant("w", METER, "paid", 5_000, Answer.NEVER));
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    rig.backUp(false);
    List<LoggedChange> changes = new ArrayList<>();
    if (takesCreditBack) {
      var takeBack = new Request.TakeBack("w", METER, "paid");
      source.ask(takeBack);
      changes.add(new TakeBackLine("the take-back", takeBack, rig.nowMs(), rig.nowMs()));
    } else {
      var edit = WorkspaceEdit.NONE.anchoredAt(new WorkspaceEdit.Anchor(startMs, "UTC"));
      var change = new WorkspaceChange("w", new WorkspaceChange.Put(edit, null), ChangeTerms.of(0));
      source.ask(change);
      changes.add(new WorkspaceLine("the anchor", change, rig.nowMs(), rig.nowMs(), 1, 0));
    }
    source.pause(2_000);
    String key =
        charges.stream().filter(it -> it.position().keyHigh() < 0).findFirst().orElseThrow().key();
    source.ask(Decide.record("w", key, tokens(3_000)));
    List<WorkLine> logged = List.of(line("w", key, 3_000, rig.nowMs()));
    Request read = new Request.ReadUsage("w", rig.nowMs(), true);
    Answer before = source.ask(read);
    source.names.subList(0, 3).forEach(source::cutPower);
    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);

    assertThat(rig.restore(copy, billing(logged).withChanges(changes).guessing()).undetermined())
        .isNotEmpty();
    assertThat(copy.ask(read)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageDatesAChangeOfPlanThatOnlyAHolderHas(boolean waits) throws IOException {
    var small = new PlanLimit(METER, LimitSpec.of(METER, PeriodKind.DAY), 10);
    source.ask(new Request.PutLimit("w", METER, small.spec(), 3_000, null, 0).replacing());
    var plan = (PlanView) source.ask(PlanChange.put(Plan.of("small", small), false, 0));
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    rig.backUp(false);
    List<WorkLine> logged = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      source.pause(100);
      source.ask(Decide.record("w", "r" + i, tokens(100)));
      logged.add(line("w", "r" + i, 100, rig.nowMs()));
    }
    source.pause(2_000);
    var edit = WorkspaceEdit.NONE.onPlan("small");
    var put = new WorkspaceChange.Put(edit, waits ? rig.nowMs() + 1_000 : null);
    var change = new WorkspaceChange("w", put, ChangeTerms.of(0));
    source.ask(change);
    long atMs = rig.nowMs();
    var line = new WorkspaceLine("plan", change, atMs, atMs, 1, plan.plan().version());
    source.pause(2_000);
    source.names.subList(0, 3).forEach(source::cutPower);
    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, billing(logged).withChanges(List.of(line)).guessing());

    assertThat(figures(copy, "w", atMs)).containsExactly(1_200L, 0L, 0L);
  }

  @Test
  void anOldGrantWhoseKeyWasLostStillReplaysByItsLine() throws IOException {
    var grant = new Request.Grant("w", METER, "top-up", 50);
    var line = new ChangeLine("", grant, startMs - 5 * 3_600_000, 0, startMs - 6 * 3_600_000);
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(copy, billing(List.of()).withChanges(List.of(line)));

    assertThat(((Answer.Granted) copy.ask(grant)).replayed()).isTrue();
  }

  @Test
  void aCommitThatWaitedIsBilledToTheBackupsHoldThoughKeysWereLost() throws IOException {
    source.ask(charges);
    source.ask(Decide.reserve("w", "job", tokens(8), 600_000));
    Decide commit = Decide.commit("w", "job", tokens(7)).firstSentAt(rig.nowMs());

    MemoryAccess copy = restoredWithoutKeys();

    assertThat(copy.ask(commit).status()).isEqualTo(Status.COMMITTED);
    assertThat(figures(copy, "w", startMs)).containsExactly(KEYS + 7L, 0L, 0L);
  }

  @Test
  void aCommitThatWaitedIsBilledToANewHoldIfNoKeysWereLost() throws IOException {
    rig.backUp(false);
    Decide commit = Decide.commit("w", "job", tokens(7)).firstSentAt(rig.nowMs());
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of()));
    copy.pause(5_000);
    long now = copy.cluster.clock().wallMillis();
    copy.ask(Decide.reserve("w", "job", tokens(8), 60_000).firstSentAt(now));

    assertThat(copy.ask(commit).status()).isEqualTo(Status.COMMITTED);
    assertThat(figures(copy, "w", startMs)).containsExactly(7L, 0L, 0L);
  }

  @Test
  void workWhoseKeysWereInADamagedFileIsNotBilledAgain() throws IOException {
    source.ask(charges.subList(0, 150));
    rig.backUp(false);
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    MemoryAccess whole = rig.newCluster(0);
    assertThat(rig.restore(whole, skipping(work)).unsureUsage()).hasSize(1);
    assertThat(figures(whole, "w", startMs)).containsExactly((long) KEYS, 0L, 0L);
    MemoryAccess part = rig.newCluster(0);
    assertThat(rig.restore(part, skipping(work.subList(0, 100))).work().inDoubt()).isEqualTo(100);
    assertThat(figures(part, "w", startMs)).containsExactly(150L, 0L, 0L);
  }

  @Test
  void workFromWhileALimitWasDeletedIsNotBilledToIt() throws IOException {
    var other = (Request.PutLimit) put("w", "other", PeriodKind.MONTH, 1_000);
    source.ask(other);
    List<WorkLine> logged = new ArrayList<>();
    chargeAndLog("before", 1, logged);
    source.ask(new Request.DeleteLimit("w", "other", null, 0));
    chargeAndLog("between", 20, logged);
    source.ask(new Request.PutLimit("w", "other", other.spec(), 1_000, null, 0));
    chargeAndLog("after", 300, logged);
    rig.backUp(false);
    logged.add(line("w", "since the backup", 4, rig.nowMs()));
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);

    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, skipping(logged));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("w", startMs))).limits())
        .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::overage)
        .containsExactlyInAnyOrder(tuple(METER, 325L, 0L), tuple("other", 305L, 0L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLostRangeOfASplitWorkspaceIsNamedAndItsWorkBilledOnce(int lost) throws IOException {
    source.ask(charges.subList(0, 100));
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    source.ask(charges.subList(100, KEYS));
    source.ranges("w").get(lost).replicas().forEach(source::cutPower);
    rig.backUp(true);

    MemoryAccess plain = rig.newCluster(0);
    assertThat(rig.restore(plain, billing(List.of())).unsureUsage())
        .extracting(UnsureUsage::workspace, UnsureUsage::name)
        .containsExactly(tuple("w", METER));
    plain.ask(work.stream().map(line -> Decide.record("w", line.key(), tokens(1))).toList());
    assertThat(figures(plain, "w", startMs).getFirst()).isLessThan(KEYS);

    MemoryAccess billed = rig.newCluster(0);
    rig.restore(billed, billing(work).withChanges(List.of(new LoggedChange.OfFormat(8, 1))));
    assertThat(figures(billed, "w", startMs)).containsExactly((long) KEYS, 0L, 0L);
    assertThat(billed.ask(work.stream().map(line -> Decide.lookup("w", line.key())).toList()))
        .allMatch(Answer.Found.class::isInstance);
  }

  @Test
  void aHoldInTheEarlierBackupThatWasCommittedBeforeASplitIsBilledOnce() throws IOException {
    List<Decide> commits =
        work.stream().map(line -> Decide.commit("w", line.key(), line.amounts())).toList();
    source.ask(work.stream().map(it -> Decide.reserve("w", it.key(), tokens(2), 600_000)).toList());
    rig.backUp(false);
    source.pause(1_000);
    source.ask(commits);
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    source.ranges("w").getLast().replicas().forEach(source::cutPower);
    rig.backUp(true);

    for (List<WorkLine> logged : List.of(work, List.<WorkLine>of())) {
      MemoryAccess copy = rig.newCluster(0);
      rig.restore(copy, billing(logged));
      List<Answer> resent = copy.ask(commits);
      assertThat(figures(copy, "w", startMs)).containsExactly((long) KEYS, 0L, 0L);
      assertThat(resent.stream().anyMatch(answer -> answer.status() == Status.TOO_OLD))
          .isEqualTo(logged.isEmpty());
    }
  }

  @Test
  void periodsThatOnlyALostRangeKnewAreNamedToo() throws IOException {
    source.ask(put("w", "rate", PeriodKind.MINUTE, 10));
    long usedAtMs = rig.nowMs();
    assertThat(source.ask(Decide.charge("w", "early", tokens(1))).status())
        .isEqualTo(Status.ALLOWED);
    source.pause(180_000);
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    long lostAtMs = rig.nowMs();
    source.ranges("w").getFirst().replicas().forEach(source::cutPower);
    rig.backUp(true);

    assertThat(rig.restore(rig.newCluster(0), billing(List.of())).unsureUsage())
        .filteredOn(unsure -> unsure.name().equals("rate"))
        .singleElement()
        .satisfies(
            span -> {
              assertThat(Instant.parse(span.periodStart()))
                  .isEqualTo(Instant.ofEpochMilli(usedAtMs).truncatedTo(ChronoUnit.MINUTES));
              assertThat(Instant.parse(span.periodEnd())).isAfter(Instant.ofEpochMilli(lostAtMs));
            });
  }

  @Test
  void aSalvageGoesOnWhileANewLeadersClaimsWaitForALostHome() throws IOException {
    Decide claim = claimOnAGatheredBudget();
    List<AdminReply.RangeInfo> ranges = source.ranges("w");
    ranges.getFirst().replicas().subList(0, 2).forEach(source::cutPower);
    source
        .cluster
        .node(ranges.getLast().leader())
        .attempt(claim, claim.position(), source.cluster.clock().nanos() + 2_000_000_000, _ -> {});
    source.pause(300);
    source.cutPower(ranges.getLast().leader());
    source.pause(3_000);

    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of()));
    assertThat(copy.ask(claim).status()).isEqualTo(Status.ALLOWED);
    assertThat(figures(copy, "w", startMs)).containsExactly(995L, 0L, 0L);
  }

  @Test
  void aRestoreWhoseClusterGoesDownAsItBeginsSaysSo() throws IOException {
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, request) -> {
          if (!(request instanceof BackupRequest.Inventory)) {
            copy.names.forEach(copy::cutPower);
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(work)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no node answers");
  }

  /** Returns a charge of 5 in the second range, which only home can decide. */
  private Decide claimOnAGatheredBudget() {
    rig.splitOnto("w", source.names.subList(0, 3), source.names.subList(3, 6));
    source.ask(Decide.charge("w", "most", tokens(990)));
    source.ask(Decide.charge("w", "too much", tokens(11)));
    return IntStream.range(0, 100)
        .mapToObj(i -> Decide.charge("w", "c" + i, tokens(5)))
        .filter(charge -> charge.position().keyHigh() < 0)
        .findFirst()
        .orElseThrow();
  }

  private MemoryAccess restoredWithoutKeys() throws IOException {
    rig.backUp(false);
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, skipping(List.of()));
    copy.pause(5_000);
    return copy;
  }

  private void chargeAndLog(String key, long amount, List<WorkLine> logged) {
    source.pause(1_000);
    var allowed = (Answer.Allowed) source.ask(Decide.charge("w", key, tokens(amount)));
    logged.add(line("w", key, amount, allowed.decidedAtMs()));
    source.pause(1_000);
  }

  private static Restore.Options skipping(List<WorkLine> work) {
    return new Restore.Options(work, List.of(), true, Zones.UTC_ONLY);
  }
}
