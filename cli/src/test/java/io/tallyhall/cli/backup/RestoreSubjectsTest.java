package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreSubjectsTest {
  private static final Party ANN = Party.of("ann", "laptop");
  private static final Party BOB = Party.of("bob", "phone");

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;

  RestoreSubjectsTest() throws IOException {
    for (Per level : Per.values()) {
      LimitSpec spec = LimitSpec.of("tokens", PeriodKind.YEAR).withPer(level);
      source.ask(
          new Request.PutLimit(
              "acme", level.toString(), spec, level == Per.WORKSPACE ? 10_000 : 100, null, 0));
    }
    source.admin(new AdminRequest.Split("acme", 4, null, 0));
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }

  private static Request.Decide charge(String key, long amount, Party party) {
    return Request.Decide.charge("acme", key, tokens(amount)).by(party);
  }

  private static Request.Decide reserve(String key, long amount, long ttlMs) {
    return Request.Decide.reserve("acme", key, tokens(amount), ttlMs).by(ANN);
  }

  private WorkLine line(String key, long amount, Op op) {
    return new WorkLine("the line of " + key, "acme", key, tokens(amount), rig.nowMs(), op);
  }

  private MemoryAccess restore(Restore.Options options) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, options);
    return copy;
  }

  /** The limit, used, held and overage. */
  private static List<Long> figures(MemoryAccess cluster, Party party) {
    LimitUsage row =
        ((Answer.Usage) cluster.ask(new ReadSubject("acme", party, null))).limits().getFirst();
    return List.of(row.limit(), row.used(), row.held(), row.overage());
  }

  @Test
  void countersOverridesHoldsAndKeysComeBack() throws IOException {
    source.ask(new SetOverride("acme", ANN, "member", 50L, 1));
    source.ask(charge("plain", 7, ANN));
    source.ask(charge(SubjectKey.of(ANN, "own"), 2, ANN));
    source.ask(reserve("held", 30, Rules.MAX_TTL_MS));
    rig.backUp(false);
    MemoryAccess copy = restore(Restore.Options.ONLY_THE_BACKUP);

    assertThat(figures(copy, ANN)).containsExactly(50L, 9L, 30L, 0L);
    assertThat(copy.ask(charge("plain", 7, BOB)).status()).isEqualTo(Status.MISMATCH);
    assertThat(copy.ask(charge("plain", 7, ANN))).asString().contains("replayed=true");
    assertThat(copy.ask(Request.Decide.commit("acme", "held", tokens(20))).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(figures(copy, Party.of("ann"))).containsExactly(100L, 29L, 0L, 0L);
  }

  @Test
  void loggedWorkAndOverridesReachTheirSubjectsOnce() throws IOException {
    source.ask(charge("before", 7, ANN));
    source.ask(reserve("held", 30, 600_000));
    source.ask(reserve("expired", 1, 1));
    source.ask(reserve("late", 1, 1));
    source.pause(2_000);
    source.ask(Request.Decide.report("acme", "late", tokens(4), 1));
    rig.backUp(false);
    source.pause(1_000);
    List<WorkLine> work =
        List.of(
            line("before", 7, Op.CHARGE).by(ANN),
            line("held", 20, Op.COMMIT),
            line("expired", 3, Op.RECORD),
            line("late", 6, Op.REPORT),
            line("after", 5, Op.CHARGE).by(BOB),
            line("much", 200, Op.RECORD).by(BOB));
    var raise =
        new LoggedChange.OfOverride(
            "", new SetOverride("acme", BOB, "member", 150L, 0), rig.nowMs());
    MemoryAccess copy = restore(RestoreRig.billing(work).withChanges(List.of(raise)).guessing());

    assertThat(copy.ask(charge("after", 5, BOB))).asString().contains("replayed=true");
    assertThat(copy.ask(charge("after", 5, ANN)).status()).isEqualTo(Status.MISMATCH);
    assertThat(copy.ask(Request.Decide.commit("acme", "held", tokens(20))))
        .asString()
        .contains("replayed=true");
    assertThat(copy.ask(Request.Decide.finalReport("acme", "late", tokens(6))))
        .asString()
        .contains("replayed=true");
    assertThat(copy.ask(Request.Decide.record("acme", RecordKey.of("expired"), tokens(3)).by(ANN)))
        .asString()
        .contains("replayed=true");
    assertThat(figures(copy, ANN)).containsExactly(100L, 36L, 0L, 0L);
    assertThat(figures(copy, BOB)).containsExactly(150L, 150L, 0L, 55L);
    assertThat(RestoreRig.figures(copy, "acme", rig.nowMs())).containsExactly(241L, 0L, 0L);
  }

  @Test
  void anOverrunLeavesRoomForTheChargesThatCameWhileItWasHeld() throws IOException {
    rig.backUp(false);
    source.pause(1_000);
    WorkLine overrun = line("held", 500, Op.COMMIT).by(ANN);
    source.ask(reserve("held", 10, 600_000));
    source.pause(1_000);
    WorkLine meanwhile = line("meanwhile", 30, Op.CHARGE).by(ANN);
    source.ask(charge("meanwhile", 30, ANN));
    source.ask(Request.Decide.commit("acme", "held", tokens(500)));

    MemoryAccess copy = restore(RestoreRig.billing(List.of(overrun, meanwhile)));

    assertThat(figures(copy, ANN))
        .isEqualTo(figures(source, ANN))
        .containsExactly(100L, 100L, 0L, 430L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 5_000})
  void aRecordLeavesRoomForAChargeWhoseAnswerCameLater(long laterMs) throws IOException {
    source.ask(
        new Request.PutLimit(
            "acme", "pooled", LimitSpec.of("tokens", PeriodKind.YEAR), 100, null, 0));
    rig.backUp(false);
    source.pause(2_000);
    WorkLine first = line("first", 30, Op.RECORD).by(ANN);
    source.pause(1);
    WorkLine second = line("second", 30, Op.RECORD).by(ANN);
    source.pause(laterMs);
    WorkLine charge = line("the rest", 60, Op.CHARGE).by(ANN);
    MemoryAccess copy = restore(RestoreRig.billing(List.of(second, first, charge)));

    assertThat(figures(copy, ANN)).containsExactly(100L, 100L, 0L, 20L);
    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("acme", null, false))).limits())
        .filteredOn(row -> row.name().equals("pooled"))
        .map(row -> List.of(row.limit(), row.used(), row.overage()))
        .containsExactly(List.of(100L, 100L, 20L));
    assertThat(Stream.of("first", "second"))
        .map(key -> copy.ask(Request.Decide.record("acme", key, tokens(30)).by(ANN)))
        .map(answer -> ((Answer.Committed) answer).shortfall().get("tokens"))
        .containsExactly(0L, 20L);
  }

  @Test
  void aChargeThatIsOnlyGuessedToHaveMetALimitDoesNotRaiseIt() throws IOException {
    source.ask(new Request.DeleteLimit("acme", "member", null, 0));
    rig.backUp(false);
    source.pause(10_000);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.YEAR).withPer(Per.MEMBER);
    var put = new Request.PutLimit("acme", "member", spec, 4, null, 0);
    var change = new ChangeLine("the PUT", put, rig.nowMs(), 0, null);
    source.pause(10);
    List<WorkLine> work = List.of(line("raced", 50, Op.CHARGE).by(ANN));

    MemoryAccess copy = restore(RestoreRig.billing(work).withChanges(List.of(change)).guessing());

    assertThat(figures(copy, ANN)).containsExactly(4L, 4L, 0L, 46L);
  }

  @Test
  void aChargeBetweenTwoCloseChangesHasTheSizeBetweenThem() throws IOException {
    source.ask(new Request.DeleteLimit("acme", "member", null, 0));
    rig.backUp(false);
    source.pause(10_000);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.YEAR).withPer(Per.MEMBER);
    var large = new Request.PutLimit("acme", "member", spec, 14, null, 0);
    var put = new ChangeLine("the PUT", large, rig.nowMs(), 0, null);
    source.pause(200);
    List<WorkLine> work = List.of(line("between", 10, Op.CHARGE).by(ANN));
    source.pause(200);
    var small = new Request.PutLimit("acme", "member", spec, 8, null, 0);
    var cut = new ChangeLine("the cut", small, rig.nowMs(), 0, null);

    MemoryAccess copy = restore(RestoreRig.billing(work).withChanges(List.of(put, cut)).guessing());

    assertThat(figures(copy, ANN)).containsExactly(10L, 10L, 0L, 0L);
  }

  @Test
  void aSecondRestoreLeavesOutTheOverrideThatTheFirstUndid() throws IOException {
    rig.backUp(false);
    source.pause(2_000);
    LoggedChange mistake = override(new SetOverride("acme", ANN, "member", 9_000L, 0));
    RestoreRig restored = rig.restoredInto(3);
    restored.source.ask(Request.Decide.record("acme", "k", tokens(600)).by(ANN));
    restored.backUp(false);
    MemoryAccess second = restored.newCluster(0);

    restored.restore(second, RestoreRig.billing(List.of()).withChanges(List.of(mistake)));

    assertThat(figures(second, ANN)).containsExactly(100L, 100L, 0L, 500L);
  }

  @Test
  void besideLostKeysAChargeStaysUsedAfterACut() throws IOException {
    MemoryAccess copy = chargeCutAndRestoreWithoutKeys();

    var read = new ReadSubject("unsplit", ANN, null);
    assertThat(List.of(source, copy))
        .extracting(cluster -> ((Answer.Usage) cluster.ask(read)).limits().getFirst())
        .extracting(row -> List.of(row.used(), row.overage()))
        .containsOnly(List.of(800L, 0L));
  }

  @Test
  void besideLostKeysAChargeAfterTheBackupEntersTheHistory() throws IOException {
    MemoryAccess copy = chargeCutAndRestoreWithoutKeys();

    var read = new ReadHistory("unsplit", ReadHistory.Step.DAY, List.of());
    assertThat(((HistoryPage) copy.ask(read)).rows())
        .extracting(row -> row.amounts().get("tokens"))
        .containsExactly(800L);
  }

  /** Ann is allowed 100 before the backup and 700 after it, and is then cut to 50. */
  private MemoryAccess chargeCutAndRestoreWithoutKeys() throws IOException {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.YEAR).withPer(Per.MEMBER);
    source.ask(new Request.PutLimit("unsplit", "member", spec, 1_000, null, 0));
    var itemise = new WorkspaceChange.Put(WorkspaceEdit.NONE.itemising(true), null);
    source.ask(new WorkspaceChange("unsplit", itemise, ChangeTerms.of(0)));
    WorkLine before = chargeAnn("unsplit", "before", 100);
    rig.backUp(false);
    WorkLine after = chargeAnn("unsplit", "after", 700);
    LoggedChange cut = override(new SetOverride("unsplit", ANN, "member", 50L, 0));
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    return restore(
        new Restore.Options(List.of(before, after), List.of(), true, Zones.UTC_ONLY)
            .withChanges(List.of(cut))
            .guessing());
  }

  private WorkLine chargeAnn(String workspace, String key, long amount) {
    source.pause(2_000);
    var charge = Request.Decide.charge(workspace, key, tokens(amount)).by(ANN);
    long timeMs = ((Answer.Allowed) source.ask(charge)).decidedAtMs();
    source.pause(2_000);
    return new WorkLine(key, workspace, key, tokens(amount), timeMs, Op.CHARGE).by(ANN);
  }

  private LoggedChange override(SetOverride request) {
    assertThat(source.ask(request).status()).isEqualTo(Status.OK);
    var line = new LoggedChange.OfOverride("the override", request, rig.nowMs());
    source.pause(2_000);
    return line;
  }

  @Test
  void aCommitIsBilledToItsHoldsPeriodThoughThatEndedBeforeTheBackup() throws IOException {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE).withPer(Per.MEMBER);
    source.ask(new Request.PutLimit("acme", "minute", spec, 100, null, 0));
    WorkLine commit = line("held", 20, Op.COMMIT).by(ANN);
    source.ask(reserve("held", 30, 600_000));
    source.pause(62_000);
    source.ask(charge("in the next minute", 1, BOB));
    rig.backUp(false);

    MemoryAccess copy = restore(RestoreRig.billing(List.of(commit)));

    assertThat(((Answer.Usage) copy.ask(new ReadSubject("acme", ANN, commit.timeMs()))).limits())
        .filteredOn(row -> row.name().equals("minute"))
        .extracting(row -> List.of(row.used(), row.held(), row.overage()))
        .containsExactly(List.of(20L, 0L, 0L));
  }

  @Test
  void overageDoesNotTakeTheRoomOfAHoldThatALineCommits() throws IOException {
    WorkLine commit = line("held", 80, Op.COMMIT).by(ANN);
    source.ask(reserve("held", 80, 600_000));
    source.ask(Request.Decide.record("acme", "more", tokens(70)).by(ANN));
    rig.backUp(false);

    assertThat(figures(restore(RestoreRig.billing(List.of(commit))), ANN))
        .containsExactly(100L, 100L, 0L, 50L);
  }

  @Test
  void twoOverridesThatRacedAreNamed() throws IOException {
    rig.backUp(false);
    source.pause(2_000);
    List<LoggedChange> log =
        Stream.of(5L, 7L)
            .<LoggedChange>map(
                size ->
                    new LoggedChange.OfOverride(
                        "to " + size,
                        new SetOverride("acme", ANN, "member", size, 0),
                        rig.nowMs() - size))
            .toList();

    assertThatThrownBy(() -> restore(RestoreRig.billing(List.of()).withChanges(log)))
        .hasMessageContaining("two overrides that raced");
  }

  @Test
  void aLineWithoutItsSubjectIsNamed() throws IOException {
    rig.backUp(false);

    assertThatThrownBy(() -> restore(RestoreRig.billing(List.of(line("k", 5, Op.CHARGE)))))
        .hasMessageContaining("the subject of the line of k");
  }

  @Test
  void aCommitsExcessTakesNoRoomOfLaterWorkAcrossAnotherLimitsRaise() throws IOException {
    rig.backUp(false);
    long startMs = rig.nowMs();
    var raise =
        new Request.PutLimit(
            "acme", "workspace", LimitSpec.of("tokens", PeriodKind.YEAR), 20_000, null, 0);
    List<WorkLine> work =
        List.of(
            new WorkLine("", "acme", "stream", tokens(100), startMs, Op.COMMIT).by(ANN),
            new WorkLine("", "acme", "other", tokens(90), startMs + 4_000, Op.CHARGE).by(ANN));
    MemoryAccess copy =
        restore(
            RestoreRig.billing(work)
                .withChanges(List.of(new ChangeLine("", raise, startMs + 2_000, 2, null))));
    assertThat(figures(copy, ANN)).containsExactly(100L, 100L, 0L, 90L);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 50})
  void aRefundBesideAHoldIsNamedIfAThresholdMayHaveBeenReached(long held) throws IOException {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.YEAR).withPer(Per.SUBJECT).withAlertAt(80);
    source.ask(new Request.PutLimit("acme", "subject", spec, 100, null, 0));
    rig.backUp(false);
    long startMs = rig.nowMs();
    List<WorkLine> work =
        List.of(
            new WorkLine("", "acme", "stream", tokens(held), startMs, Op.COMMIT).by(ANN),
            new WorkLine("", "acme", "failed", tokens(40), startMs + 1, Op.CHARGE).by(ANN),
            new WorkLine("", "acme", "failed", tokens(40), startMs + 2, Op.REFUND));
    assertThat(Restore.check(source, rig.folder, RestoreRig.billing(work), _ -> {}).undetermined())
        .hasSize(held + 40 >= 80 ? 1 : 0);
  }

  @Test
  void aHoldThatRacedALowerOverrideKeepsItsRoom() throws IOException {
    rig.backUp(false);
    long timeMs = rig.nowMs() + 1_000;
    var cut =
        new LoggedChange.OfOverride("", new SetOverride("acme", ANN, "member", 5L, 1), timeMs);
    var held = new WorkLine("", "acme", "stream", tokens(9), timeMs + 10, Op.COMMIT).by(ANN);
    MemoryAccess copy =
        restore(RestoreRig.billing(List.of(held)).withChanges(List.of(cut)).guessing());
    assertThat(figures(copy, ANN)).containsExactly(9L, 9L, 0L, 0L);
  }
}
