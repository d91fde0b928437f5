package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.node.Node;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.StoredToken;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster must be before a restore, and what it says until the restore ends. */
class RestoreTargetTest {
  private final RestoreRig rig = new RestoreRig(1);

  RestoreTargetTest() throws IOException {
    rig.source.ask(put("acme", METER, PeriodKind.DAY, 10));
    rig.backUp(false);
  }

  @Test
  void noNodeIsReadyOrHealthyUntilTheRestoreEnds() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Mark(_, RestoreMark step)
              && step == RestoreMark.FINISHED) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    assertThat(copy.cluster.nodes()).noneMatch(Node::isReady);
    copy.names.forEach(copy::cutPower);
    copy.names.forEach(copy::start);
    copy.await("the state", () -> stateOf(copy).equals("restoring"));
    copy.pause(5_000);
    assertThat(copy.cluster.nodes()).noneMatch(Node::isReady);

    copy.onCall = (_, _) -> {};
    rig.restore(copy, billing(List.of()));
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
    assertThat(stateOf(copy)).isEqualTo("healthy");
  }

  @Test
  void anOutageDoesNotHideThatTheRestoreIsUnfinished() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Mark(_, RestoreMark step)
              && step == RestoreMark.FINISHED) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .isInstanceOf(MemoryAccess.Interrupted.class);

    copy.names.subList(1, 3).forEach(copy::cutPower);

    copy.await("the outage", () -> stateOf(copy).equals("unavailable"));
    assertThat(((AdminReply.Health) copy.admin(new AdminRequest.ReadStatus())).risks())
        .anyMatch(risk -> risk.contains(RestoreMark.UNFINISHED));
  }

  @Test
  void aClusterThatWasUsedBeforeAnyRangeWasClosedIsReadyAgainOnceItIsRefused() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, _) -> {
          if (copy.cluster.nodes().stream().noneMatch(Node::isReady)) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    copy.onCall = (_, _) -> {};
    copy.ask(put("other", METER, PeriodKind.DAY, 1));
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .hasMessageContaining("new cluster");
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
  }

  @Test
  void aClusterThatWouldForgetKeysSoonerIsRefusedUnchanged() throws IOException {
    assertThat(rig.restore(rig.newCluster(0), billing(List.of())).retentionHours()).isEqualTo(24);
    var longer = rig.folderWith("retention_ms", Duration.ofHours(168).toMillis());
    MemoryAccess copy = rig.newCluster(0);
    assertThatThrownBy(() -> Restore.run(copy, longer, _ -> {}))
        .hasMessageContaining("retention-hours 168");
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
    assertThat(copy.ask(new Request.ListLimits("acme")).status()).isEqualTo(Status.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void oneWrongClockNeitherRefusesPastWorkNorHidesFutureWork(int days) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    ClusterAccess wrong =
        new AlteredAccess(
            copy,
            (node, reply) ->
                reply instanceof BackupReply.Inventory it && node.equals(copy.names.getFirst())
                    ? new BackupReply.Inventory(
                        it.cluster(),
                        it.timeMs() + Duration.ofDays(days).toMillis(),
                        it.retentionMs(),
                        it.settingsVersion(),
                        it.settings(),
                        it.replicas(),
                        it.self())
                    : reply);
    WorkLine past = line("acme", "past", 3, rig.nowMs());
    WorkLine future = line("acme", "future", 1, rig.nowMs() + Duration.ofDays(1).toMillis());
    assertThatThrownBy(
            () -> Restore.run(wrong, rig.folder, billing(List.of(past, future)), _ -> {}))
        .hasMessageContainingAll("bad rows: 1", "the line of future");
    Restore.run(wrong, rig.folder, billing(List.of(past)), _ -> {});
    assertThat(figures(copy, "acme", past.timeMs())).containsExactly(3L, 0L, 0L);
  }

  @Test
  void aRestoreThatHadFinishedSaysThatItChangedNothing() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    assertThat(rig.restore(copy, billing(List.of())).finishedBefore()).isFalse();
    assertThat(rig.restore(copy, billing(List.of())).finishedBefore()).isTrue();
  }

  @Test
  void aTokenWhoseNameTheNewClusterHasGivenAwayIsNamed() throws IOException {
    makeToken(rig.source, "gateway", "old");
    makeToken(rig.source, "billing", "same");
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    makeToken(copy, "gateway", "new");
    makeToken(copy, "billing", "same");

    assertThat(rig.restore(copy, billing(List.of())).displacedTokens()).containsExactly("gateway");
  }

  @Test
  void aTokenThatWasRevokedSinceTheBackupIsLeftOut() throws IOException {
    makeToken(rig.source, "leaked", "one");
    makeToken(rig.source, "renewed", "two");
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    List<LoggedChange> log =
        List.of(
            new LoggedChange.Revocation("leaked", rig.nowMs()),
            new LoggedChange.Revocation("renewed", rig.nowMs() - Duration.ofDays(1).toMillis()));

    assertThat(rig.restore(copy, billing(List.of()).withChanges(log)).revokedTokens())
        .containsExactly("leaked");
    assertThat(copy.tokens).containsOnlyKeys("renewed");
  }

  @Test
  void releasesThatCannotReadEveryRecordAreKeptFromTheBackup() throws IOException {
    int newestOfRelease06 = 5;
    assertThat(new BackupFolder(rig.folder).manifest().orElseThrow().format())
        .isGreaterThan(newestOfRelease06);
  }

  @Test
  void aClusterThatHasCalledAHoldUnknownTakesNoRestore() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.pause(2_000);
    var report = Request.Decide.finalReport("acme", "stream", CheckedLoad.tokens(5));
    assertThat(copy.ask(report).status()).isEqualTo(Status.NOT_FOUND);

    assertThatThrownBy(() -> Restore.run(copy, rig.folder, _ -> {}))
        .hasMessageContaining("restore into a new cluster");
  }

  @Test
  void aClusterOfAnEarlierReleaseIsRefusedAndStaysEmpty() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    ClusterAccess earlier =
        new AlteredAccess(
            copy,
            (_, reply) ->
                reply instanceof BackupReply.Restored it
                    ? new BackupReply.Restored(it.finished(), it.timeMs(), 0)
                    : reply);

    assertThatThrownBy(() -> Restore.run(earlier, rig.folder, _ -> {}))
        .hasMessageContaining("must run release 0.9.0");
    assertThat(copy.ask(new Request.ListLimits("acme")).status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void aKeyOfTheWorkIsRememberedFromTheRestoreOn() throws IOException {
    WorkLine work = line("acme", "job", 3, rig.nowMs());
    long laterMs = Duration.ofHours(23).toMillis();
    MemoryAccess copy = rig.newCluster(laterMs);
    List<Long> storedAt = new ArrayList<>();
    copy.onCall =
        (_, request) ->
            itemsOf(request).stream()
                .filter(RestoreItem.OfRecord.class::isInstance)
                .forEach(item -> storedAt.add(((RestoreItem.OfRecord) item).endedAtMs()));

    rig.restore(copy, billing(List.of(work)));

    assertThat(storedAt).isNotEmpty().allMatch(timeMs -> timeMs >= work.timeMs() + laterMs);
    assertThat(((Answer.Found) copy.ask(Decide.lookup("acme", "job"))).decidedAtMs())
        .isEqualTo(work.timeMs());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void aSplitOfTheNewClusterFreesNothingThatTheWorkHasSpent(boolean splitFirst, boolean holds)
      throws IOException {
    rig.source.ask(put("acme", METER, PeriodKind.DAY, 1_000));
    for (int i = 0; holds && i < 50; i++) {
      rig.source.ask(Decide.reserve("acme", "hold" + i, tokens(20), 5_000));
    }
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(10_000);
    Runnable split = () -> copy.admin(new AdminRequest.Split("acme", 8, null, 0));
    if (splitFirst) {
      split.run();
    }
    List<Status> told = new ArrayList<>();
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Restore(byte[] bytes)
              && Command.Restore.read(new ByteReader(bytes)).step()
                  == Command.Restore.Step.FINISH) {
            copy.onCall = (_, _) -> {};
            split.run();
            for (int i = 0; i < 100; i++) {
              copy.send(Decide.charge("acme", "new" + i, tokens(1)), it -> told.add(it.status()));
            }
          }
        };

    rig.restore(copy, billing(List.of(line("acme", "work", 1_000, rig.nowMs()))));

    copy.await("the answers", () -> told.size() == 100);
    assertThat(told).containsOnly(Status.DENIED);
    copy.await(
        "the holds' end", () -> figures(copy, "acme", rig.nowMs()).equals(List.of(1_000L, 0L, 0L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountThatIsLargerThanALogEntryArrivesThoughItsRangeSplits(boolean splits)
      throws IOException {
    LimitSpec monthly = LimitSpec.of(METER, PeriodKind.MONTH);
    List<PlanLimit> limits =
        IntStream.range(0, 63)
            .mapToObj(i -> new PlanLimit("model-%058d".formatted(i), monthly, 9))
            .toList();
    rig.source.ask(PlanChange.put(new Plan("pro", limits, false, 0), false, 0));
    for (int i = 1; i <= 45; i++) {
      var edit =
          WorkspaceEdit.NONE
              .onPlan("pro")
              .anchoredAt(new WorkspaceEdit.Anchor(rig.nowMs() - 60_000L * i, "UTC"));
      var change =
          new WorkspaceChange("acme", new WorkspaceChange.Put(edit, null), ChangeTerms.of(0));
      assertThat(rig.source.ask(change)).isInstanceOf(WorkspaceView.class);
    }
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    List<Integer> sizes = new ArrayList<>();
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Restore(byte[] command)
              && !itemsOf(request).isEmpty()) {
            sizes.add(command.length);
            if (splits && sizes.size() == 2) {
              copy.admin(new AdminRequest.Split("acme", 4, null, 0));
            }
          }
        };

    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    assertThat(sizes).hasSizeGreaterThan(1).allMatch(size -> size < 260 << 10);
    Request list = new Request.ListLimits("acme");
    assertThat(copy.ask(list)).isEqualTo(rig.source.ask(list));
    assertThat(
            copy.ask(
                IntStream.range(0, 12)
                    .mapToObj(
                        i ->
                            Decide.charge("acme", "k" + i, tokens(0))
                                .by(Party.of("user" + i, null)))
                    .toList()))
        .allMatch(Answer.Allowed.class::isInstance);
  }

  private static List<RestoreItem> itemsOf(BackupRequest request) {
    return request instanceof BackupRequest.Restore(byte[] bytes)
        ? Command.Restore.read(new ByteReader(bytes)).items()
        : List.of();
  }

  static void makeToken(MemoryAccess cluster, String name, String secret) {
    var access = new Access.Granted(List.of(Scope.READ), null);
    String value = new StoredToken(name, StoredToken.hash(secret), access).settingValue();
    cluster.admin(new AdminRequest.PutSetting(StoredToken.settingKey(name), value));
  }

  private static String stateOf(MemoryAccess cluster) {
    return cluster.admin(new AdminRequest.ReadStatus()) instanceof AdminReply.Health health
        ? health.state()
        : "";
  }
}
