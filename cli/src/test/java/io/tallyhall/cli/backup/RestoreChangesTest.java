package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After changes of limits since the backup, a restored cluster must read as the old one did. */
class RestoreChangesTest extends LoggedCluster {
  RestoreChangesTest() throws IOException {}

  @Test
  void aRowOfLimitsKeepsWhatItLeavesOutAsAnImportDoes() throws IOException {
    LimitSpec plain = put(PeriodKind.YEAR, 0).spec();
    change(new Request.PutLimit("acme", METER, plain.withAlertAt(80), 100, null, 0));
    rig.backUp(false);
    var row = new LimitRow("", "acme", METER, 100, plain, false, Omitted.where(_ -> true), null);
    var options = new Restore.Options(work, List.of(row), false, Zones.UTC_ONLY);

    assertThat(restore(options.runAt(rig.nowMs())).ask(new Request.ListLimits("acme")))
        .isEqualTo(source.ask(new Request.ListLimits("acme")));
  }

  @Test
  void workJustAfterALoggedDeleteIsNotBilledToALaterLimit() throws IOException {
    change(put(PeriodKind.LIFETIME, 1_000));
    rig.backUp(false);
    source.pause(2_000);
    spend(Op.CHARGE, 1_000);
    // The log's clock is behind, so the DELETE seems to come before the charge.
    source.ask(DELETE);
    changes.add(
        new ChangeLine(
            "delete", (Request.OnWorkspace) DELETE, work.getLast().timeMs() - 20, 0, null));
    source.pause(5_000);
    change(put(PeriodKind.YEAR, 1_000));

    MemoryAccess copy = restore(billing(work).withChanges(changes));

    assertThat(bills(copy, rig.nowMs())).isEqualTo(bills(source, rig.nowMs()));
  }

  @Test
  void workAfterACutHasFallenIsOverage() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.ask(Decide.reserve("acme", "hold", tokens(800), 60_000));
    changeCalmly(put(PeriodKind.DAY, 100));

    source.ask(Decide.release("acme", "hold"));
    spend(Op.CHARGE, 100);
    spend(Op.RECORD, 5);

    assertRestoresExactly(List.of(100L, 100L, 5L));
  }

  @Test
  void aHoldThatIsInNoLogCannotChangeAnUnnamedBill() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.ask(Decide.reserve("acme", "not logged", tokens(800), 60_000));
    spend(Op.RECORD, 1_500);
    changeCalmly(put(PeriodKind.DAY, 100));
    source.ask(Decide.release("acme", "not logged"));

    assertUndetermined(billing(work).withChanges(changes), "how much had been used and held at");
  }

  @Test
  void aCutUnderWhichAllTheWorkFitsIsExactWhateverWasHeld() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.ask(Decide.reserve("acme", "not logged", tokens(950), 60_000));
    spend(Op.RECORD, 100);
    change(put(PeriodKind.DAY, 100));
    source.ask(Decide.release("acme", "not logged"));

    assertRestoresExactly(List.of(100L, 100L, 0L));
  }

  @Test
  void aRaiseIsExactWhateverWorkRacedIt() throws IOException {
    change(put(PeriodKind.DAY, 100));
    rig.backUp(false);
    long reservedAt = reserve("job", 80);
    spend(Op.RECORD, 300);
    change(put(PeriodKind.DAY, 500));
    commit("job", 400, reservedAt);

    assertRestoresExactly(List.of(500L, 500L, 200L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCutGoesOnFallingInTheRestoredCluster(boolean cutIsInTheBackup) throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    source.admin(new AdminRequest.Split("acme", 3, null, 0));
    List<String> held = IntStream.range(0, 8).mapToObj(i -> "hold" + i).toList();
    held.forEach(key -> source.ask(Decide.reserve("acme", key, tokens(100), 3_600_000)));
    if (cutIsInTheBackup) {
      changeCalmly(put(PeriodKind.DAY, 50));
    }
    rig.backUp(false);
    changeCalmly(put(PeriodKind.DAY, 50));

    MemoryAccess copy = restore(billing(work).withChanges(changes).guessing());
    copy.admin(new AdminRequest.Split("acme", 3, null, 0));
    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(800L, 0L, 0L));
    copy.ask(Decide.commit("acme", held.getFirst(), tokens(70)));
    held.subList(1, 8).forEach(key -> copy.ask(Decide.release("acme", key)));
    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(70L, 70L, 0L));
  }

  @Test
  void overageOfOverlappingHoldsAfterACutIsKept() throws IOException {
    change(put(PeriodKind.DAY, 10_000));
    rig.backUp(false);
    changeCalmly(put(PeriodKind.DAY, 1_000));
    List<Long> reservedAt = List.of(reserve("long", 100), reserve("short", 100));
    commit("long", 5_000, reservedAt.getFirst());
    commit("short", 100, reservedAt.getLast());

    assertRestoresExactly(List.of(1_000L, 1_000L, 4_100L));
  }

  @Test
  void aCutThatMayHaveStoppedAtAHoldIsNamed() throws IOException {
    change(put(PeriodKind.DAY, 10_000));
    rig.backUp(false);
    long reservedAt = reserve("job", 3_000);
    changeCalmly(put(PeriodKind.DAY, 1_000));
    commit("job", 3_500, reservedAt);

    assertUndetermined(billing(work).withChanges(changes), "how much had been used and held at");
  }

  @Test
  void versionsOrderChangesWhoseAnswersCameOutOfOrder() throws IOException {
    change(put(PeriodKind.LIFETIME, 1_000));
    rig.backUp(false);
    Request late = put(PeriodKind.LIFETIME, 500).withKey("downgrade");
    source.ask(late);
    changeCalmly(put(PeriodKind.LIFETIME, 50_000));
    changeCalmly(late);
    spend(Op.CHARGE, 20_000);

    assertRestoresExactly(List.of(50_000L, 20_000L, 0L));
  }

  @Test
  void aGapInTheVersionsIsNamed() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.ask(put(PeriodKind.DAY, 9_000));
    changeCalmly(put(PeriodKind.DAY, 2_000));

    assertUndetermined(billing(work).withChanges(changes), "version 3 does not follow from 1");
  }

  @Test
  void aSlowClockHidesNoChangeBehindTheBackup() throws IOException {
    logsAnswers = false;
    change(put(PeriodKind.LIFETIME, 1_000));
    rig.backUp(false);
    changeCalmly(put(PeriodKind.LIFETIME, 5_000));
    spend(Op.CHARGE, 3_000);
    changeCalmly(put(PeriodKind.LIFETIME, 1_000));
    changes.replaceAll(it -> new ChangeLine("", it.request(), it.timeMs() - 60_000, 0, null));

    assertRestoresExactly(List.of(3_000L, 3_000L, 0L));
  }

  @Test
  void aPeriodWhoseKeysMayBeLostHasTheSizeOfItsTime() throws IOException {
    change(put(PeriodKind.MINUTE, 1_000));
    IntStream.range(0, 20).forEach(_ -> spend(Op.CHARGE, 10));
    rig.backUp(false);
    changeCalmly(put(PeriodKind.MINUTE, 10_000));
    source.pause(60_000);
    spend(Op.CHARGE, 5_000);
    source.pause(60_000);
    changeCalmly(put(PeriodKind.MINUTE, 20_000));
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);

    MemoryAccess copy = rig.newCluster(0);
    var options = new Restore.Options(work, List.of(), true, Zones.UTC_ONLY).withChanges(changes);

    assertThat(rig.restore(copy, options).work().inDoubt()).isEqualTo(work.size());
    assertThat(bills(copy, work.getLast().timeMs())).containsExactly(List.of(10_000L, 5_000L, 0L));
  }

  @Test
  void aChangeThatOneRestoreUndidIsNotMadeByTheNext() throws IOException {
    change(put(PeriodKind.DAY, 50_000));
    rig.backUp(false);
    changeCalmly(put(PeriodKind.DAY, 5));
    MemoryAccess second = restore(billing(List.of()));
    var folder = new MemoryDisk(new SplittableRandom(2));
    Backup.take(second, folder, new Backup.Options(8_000_000, false, 0), second.random, _ -> {});

    MemoryAccess third = new MemoryAccess(1, 3, second.millis());
    Restore.run(third, folder, billing(work).withChanges(changes), _ -> {});

    assertThat(bills(third, rig.nowMs())).containsExactly(List.of(50_000L, 0L, 0L));
  }

  @Test
  void aResentChangeGetsItsFirstAnswerAndUndoesNothing() throws IOException {
    change(put(PeriodKind.DAY, 100));
    rig.backUp(false);
    List<Request> keyed =
        List.of(
            put(PeriodKind.DAY, 100).withKey("changes nothing"),
            put(PeriodKind.DAY, 1_000).withKey("raise"),
            new Request.DeleteLimit("acme", METER, null, 0).withKey("delete"));
    keyed.forEach(this::changeCalmly);
    changeCalmly(put(PeriodKind.DAY, 5_000));

    MemoryAccess copy = restore(billing(work).withChanges(changes));

    assertThat(copy.ask(keyed)).isEqualTo(source.ask(keyed));
    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(5_000L, 0L, 0L));
  }

  @Test
  void aLimitThatTheFinalLimitsLackIsNamedAndTakenAsDeleted() throws IOException {
    change(put(PeriodKind.LIFETIME, 1_000));
    rig.backUp(false);
    var pro = (Request.PutLimit) other(50_000);
    change(pro);
    change(DELETE);
    spend(Op.CHARGE, 20_000);
    var row = new LimitRow("", "acme", pro.name(), pro.size(), pro.spec(), false);
    var options = new Restore.Options(work, List.of(row), false, Zones.UTC_ONLY);

    assertUndetermined(options, "it is taken as deleted");
    assertThat(bills(restore(options.guessing()), rig.nowMs()))
        .isEqualTo(bills(source, rig.nowMs()));
  }

  @Test
  void aRaiseWithoutATimeMayBeOfAnyPeriodUntilTheRestore() throws IOException {
    change(put(PeriodKind.DAY, 100));
    rig.backUp(false);
    var row = new LimitRow("", "acme", METER, 1_000, put(PeriodKind.DAY, 0).spec(), false);
    var options = new Restore.Options(work, List.of(row), false, Zones.UTC_ONLY);

    assertUndetermined(options.runAt(rig.nowMs() + 86_400_000), "raced the end of a period");
    assertThat(bills(restore(options.runAt(rig.nowMs())), rig.nowMs()))
        .containsExactly(List.of(1_000L, 0L, 0L));
  }

  @Test
  void workThatRacedAReplacementIsNamed() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.pause(2_000);
    spend(Op.CHARGE, 10);
    change(put(PeriodKind.YEAR, 1_000).replacing());

    assertUndetermined(billing(work).withChanges(changes), "which work raced");
  }

  @Test
  void aHoldThatExpiredBeforeACutDoesNotStopIt() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    source.ask(Decide.reserve("acme", "hold", tokens(800), 20_000));
    rig.backUp(false);
    source.pause(30_000);
    change(put(PeriodKind.DAY, 100));

    assertRestoresExactly(List.of(100L, 0L, 0L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"raise", "cut", "replacement", "later replacement", "other meter"})
  void aLimitWithoutATimeIsPutWhereTheWorkFits(String kind) throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    if (!kind.equals("replacement")) {
      spend(Op.CHARGE, 600);
    }
    Request.PutLimit put =
        switch (kind) {
          case "raise" -> put(PeriodKind.DAY, 5_600);
          case "cut" -> put(PeriodKind.DAY, 10);
          case "other meter" ->
              new Request.PutLimit("acme", METER, LimitSpec.of("m", PeriodKind.DAY), 9, null, 0);
          default -> put(PeriodKind.YEAR, 5_000);
        };
    change(put.replacing());
    IntStream.range(0, 6).forEach(_ -> spend(Op.CHARGE, 1_000));
    var row = new LimitRow("", "acme", METER, put.size(), put.spec(), true);

    MemoryAccess copy =
        restore(new Restore.Options(work, List.of(row), false, Zones.UTC_ONLY).guessing());

    assertThat(bills(copy, rig.nowMs())).isEqualTo(bills(source, rig.nowMs()));
  }

  @Test
  void workThatAMissingChangeAllowedIsNamed() throws IOException {
    change(put(PeriodKind.DAY, 100));
    rig.backUp(false);
    change(grant("top-up", 50));
    spend(Op.CHARGE, 130);

    Restore.Options options = billing(work);
    assertThat(Restore.check(source, rig.folder, options, _ -> {}).overage())
        .extracting(BilledOverage::overage)
        .containsExactly(30L);
    assertThat(Restore.check(source, rig.folder, options.withChanges(changes), _ -> {}).overage())
        .isEmpty();
  }

  @Test
  void aChangeThatTheOldClusterCannotHaveMadeIsNamedAndChangesNothing() throws IOException {
    change(put(PeriodKind.DAY, 100));
    change(grant("top-up", 50));
    rig.backUp(false);
    long now = rig.nowMs();
    MemoryAccess copy = rig.newCluster(0);

    assertRefused(copy, put(PeriodKind.YEAR, 5), now, "set replace to true");
    assertRefused(copy, grant("top-up", 51), now, "already granted 50");
    assertRefused(copy, new Request.Grant("acme", "typo", "k", 1), now, "no limit named typo");
    assertRefused(copy, put(PeriodKind.DAY, 5), now + 3_600_000, "is after the cluster's");
    assertThat(rig.restore(copy, billing(work).withChanges(changes)).changes()).isZero();
  }

  private void assertRefused(MemoryAccess copy, Request change, long timeMs, String cause) {
    var line = new ChangeLine("line 1", (Request.OnWorkspace) change, timeMs, 0, null);
    assertThatThrownBy(() -> rig.restore(copy, billing(work).withChanges(List.of(line))))
        .hasMessageContainingAll("nothing was changed", "line 1", cause);
  }

  private long reserve(String key, long amount) {
    Answer answer = source.ask(Decide.reserve("acme", key, tokens(amount), 60_000));
    return ((Answer.Allowed) answer).decidedAtMs();
  }

  private void commit(String key, long amount, long reservedAtMs) {
    var answer = (Answer.Committed) source.ask(Decide.commit("acme", key, tokens(amount)));
    Amounts shortfall = tokens(answer.shortfall().get(METER));
    work.add(
        new WorkLine(
            key,
            "acme",
            key,
            tokens(amount),
            reservedAtMs,
            Op.COMMIT,
            true,
            shortfall,
            false,
            Party.NONE,
            Labels.NONE));
  }
}
