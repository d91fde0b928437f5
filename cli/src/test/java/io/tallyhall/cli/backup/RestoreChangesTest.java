package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.ledger.backup.ChangeLine;
import io.tallyhall.ledger.backup.WorkLine;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After changes of limits since the backup, a restored cluster must read as the old one did. */
class RestoreChangesTest {
  private static final Request DELETE = new Request.DeleteLimit("acme", METER, null, 0);

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private final List<WorkLine> work = new ArrayList<>();
  private final List<ChangeLine> changes = new ArrayList<>();
  private final List<Long> instants = new ArrayList<>();
  private boolean logsAnswers = true;
  private int keys;

  RestoreChangesTest() throws IOException {}

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void changesInAnyOrderWithTheWorkGiveTheOldClustersBills(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    logsAnswers = seed % 2 == 0;
    change(put(PeriodKind.MINUTE, 100));
    if (seed % 3 == 0) {
      source.admin(new AdminRequest.Split("acme", 3, null, 0));
    }
    int backupAt = random.nextInt(15);
    PeriodKind period = PeriodKind.MINUTE;
    for (int step = 0; step < 50; step++) {
      if (step == backupAt) {
        rig.backUp(false);
      }
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> change(put(period, random.nextInt(400)));
        case 3 -> {
          period = List.of(PeriodKind.MINUTE, PeriodKind.DAY, PeriodKind.LIFETIME).get(step % 3);
          change(put(period, random.nextInt(400)).replacing());
        }
        case 4 -> change(random.nextBoolean() ? DELETE : other(random.nextInt(900)));
        case 5, 6 -> change(grant("grant" + step, random.nextInt(100)));
        case 7 -> source.pause(random.nextInt(40_000));
        case 8, 9, 10 -> spend(Op.RECORD, random.nextInt(90));
        default -> spend(Op.CHARGE, random.nextInt(60));
      }
    }

    MemoryAccess copy = restore(billing(work).withChanges(changes, 0).guessing());

    for (long atMs : instants) {
      assertThat(bills(copy, atMs)).isEqualTo(bills(source, atMs));
    }
    Request list = new Request.ListLimits("acme");
    assertThat(copy.ask(list)).isEqualTo(source.ask(list));
    for (ChangeLine line : changes) {
      if (line.request() instanceof Request.Grant grant) {
        assertThat(((Answer.Granted) copy.ask(grant)).replayed()).isTrue();
      }
    }
    assertThatTheUsualClockErrorGivesNoWrongBillUnnamed();
  }

  private void assertThatTheUsualClockErrorGivesNoWrongBillUnnamed() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    var named = rig.restore(copy, billing(work).withChanges(changes).guessing()).undetermined();
    for (long atMs : instants) {
      Predicate<LimitUsage> unnamed = row -> named.stream().noneMatch(it -> names(it, row, atMs));
      assertThat(bills(copy, atMs, unnamed))
          .as("%s", named)
          .isEqualTo(bills(source, atMs, unnamed));
    }
  }

  /** A lifetime begins with a PUT, whose time is in doubt, so it is known only by having no end. */
  private static boolean names(Undetermined period, LimitUsage row, long atMs) {
    String end = period.periodEnd();
    return period.name().equals(row.name())
        && (end == null
            ? row.periodEndMs() == Answer.NEVER
            : Instant.parse(end).toEpochMilli() == row.periodEndMs()
                && Instant.parse(period.periodStart()).toEpochMilli() <= atMs);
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
  void aChargeInTheRoomThatAHoldKeptFromACutIsNoOverage() throws IOException {
    change(put(PeriodKind.DAY, 1_000));
    rig.backUp(false);
    source.ask(Decide.reserve("acme", "hold", tokens(800), 60_000));
    change(put(PeriodKind.DAY, 100));
    source.ask(Decide.release("acme", "hold"));
    spend(Op.CHARGE, 800);
    spend(Op.RECORD, 5);

    assertUndetermined(billing(work).withChanges(changes, 0), "a raise, grant or hold");
    logPeriodLimitOfLastChange(800);
    MemoryAccess copy = restore(billing(work).withChanges(changes, 0));

    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(800L, 800L, 5L));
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
  void aCutThatMayHaveStoppedAtAHoldNeedsItsPeriodLimit() throws IOException {
    change(put(PeriodKind.DAY, 10_000));
    rig.backUp(false);
    long reservedAt = reserve("job", 3_000);
    changeCalmly(put(PeriodKind.DAY, 1_000));
    commit("job", 3_500, reservedAt);

    assertUndetermined(billing(work).withChanges(changes), "the period_limit of");
    logPeriodLimitOfLastChange(3_000);
    assertRestoresExactly(List.of(3_000L, 3_000L, 500L));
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

    assertUndetermined(billing(work).withChanges(changes), "the period_limit of");
    MemoryAccess copy = restore(billing(work).withChanges(changes).guessing());

    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(100L, 0L, 0L));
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

  @ParameterizedTest
  @CsvSource({"-5, 1000", "5, 58000"})
  void aGrantKeepsItsPeriodUnderOtherZoneRules(int offsetSeconds, long grantedAtMs)
      throws IOException {
    change(put(PeriodKind.MINUTE, 100));
    rig.backUp(false);
    long startMs = (rig.nowMs() / 60_000 + 3) * 60_000;
    source.pause(startMs + grantedAtMs - rig.nowMs());
    change(grant("top-up", 50));
    source.pause(60_000);
    Zones other = _ -> ZoneOffset.ofTotalSeconds(offsetSeconds);

    MemoryAccess copy =
        restore(new Restore.Options(work, List.of(), false, other).withChanges(changes));

    assertThat(bills(copy, startMs + 30_000)).containsExactly(List.of(150L, 0L, 0L));
  }

  @Test
  void aGrantThatIsSpentDuringTheBackupIsInIt() throws IOException {
    spendAGrantDuringABackup();

    MemoryAccess copy = restore(billing(List.of()));

    assertThat(((Answer.Granted) copy.ask(grant("top-up", 500))).replayed()).isTrue();
    assertThat(bills(copy, rig.nowMs()).getFirst().getFirst()).isEqualTo(510);
  }

  @Test
  void aLoggedGrantThatAnOlderBackupHasSpentAndLacksCountsOnce() throws IOException {
    spendAGrantDuringABackup();
    MemoryAccess copy = rig.newCluster(0);

    var result =
        Restore.run(copy, rig.folderOfFormat2(), billing(work).withChanges(changes), _ -> {});

    assertThat(result.changes()).isOne();
    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(510L, 500L, 0L));
  }

  private void spendAGrantDuringABackup() throws IOException {
    change(put(PeriodKind.LIFETIME, 10));
    source.admin(new AdminRequest.Split("acme", 4, null, 0));
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.compareTo(Position.home("acme")) > 0
              && position.workspace() == Position.home("acme").workspace()
              && work.isEmpty()) {
            change(grant("top-up", 500));
            IntStream.range(0, 50).forEach(_ -> spend(Op.CHARGE, 10));
          }
        };
    rig.backUp(false);
    assertThat(work).hasSize(50);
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

  private void assertRestoresExactly(List<Long> bill) throws IOException {
    MemoryAccess copy = restore(billing(work).withChanges(changes));
    assertThat(bills(copy, rig.nowMs()))
        .isEqualTo(bills(source, rig.nowMs()))
        .containsExactly(bill);
    Request list = new Request.ListLimits("acme");
    assertThat(copy.ask(list)).isEqualTo(source.ask(list));
  }

  /** So that nothing races it. */
  private void changeCalmly(Request change) {
    source.pause(1_500);
    change(change);
    source.pause(1_500);
  }

  private long reserve(String key, long amount) {
    Answer answer = source.ask(Decide.reserve("acme", key, tokens(amount), 60_000));
    return ((Answer.Allowed) answer).decidedAtMs();
  }

  private void commit(String key, long amount, long reservedAtMs) {
    source.ask(Decide.commit("acme", key, tokens(amount)));
    work.add(new WorkLine(key, "acme", key, tokens(amount), reservedAtMs, Op.COMMIT));
  }

  private void assertUndetermined(Restore.Options options, String missing) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    assertThatThrownBy(() -> rig.restore(copy, options))
        .hasMessageContainingAll("nothing was changed", "acme, " + METER + ", from ", missing);
    assertThat(copy.ask(new Request.ListLimits("acme")).status()).isEqualTo(Status.NOT_FOUND);
  }

  private void logPeriodLimitOfLastChange(long limit) {
    ChangeLine it = changes.removeLast();
    changes.add(
        new ChangeLine(
            it.place(), it.request(), it.sentAtMs(), it.timeMs(), it.version(), null, limit));
  }

  private MemoryAccess restore(Restore.Options options) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, options);
    return copy;
  }

  private void change(Request change) {
    Answer answer = source.ask(change);
    if (answer.status() == Status.OK || answer.status() == Status.GRANTED) {
      instants.add(rig.nowMs());
      changes.add(
          new ChangeLine(
              change.toString(),
              (Request.OnWorkspace) change,
              rig.nowMs(),
              logsAnswers && answer instanceof Answer.Limit limit ? limit.version() : 0,
              logsAnswers && answer instanceof Answer.Granted it ? it.periodStartMs() : null));
    }
    source.pause(50);
  }

  private void spend(Op op, long amount) {
    String key = "k" + ++keys;
    Amounts amounts = tokens(amount);
    source.ask(
        op == Op.CHARGE
            ? Decide.charge("acme", key, amounts)
            : Decide.record("acme", key, amounts));
    if (source.ask(Decide.lookup("acme", key)) instanceof Answer.Found found
        && found.decision() == Status.ALLOWED) {
      instants.add(found.decidedAtMs());
      work.add(new WorkLine(key, "acme", key, amounts, found.decidedAtMs(), op));
    }
    source.pause(50);
  }

  /** The limit, used and overage of each row. */
  private static List<List<Long>> bills(MemoryAccess cluster, long atMs) {
    return bills(cluster, atMs, _ -> true);
  }

  private static List<List<Long>> bills(
      MemoryAccess cluster, long atMs, Predicate<LimitUsage> wanted) {
    return ((Answer.Usage) cluster.ask(new Request.ReadUsage("acme", atMs, true)))
        .limits().stream()
            .filter(wanted)
            .map(row -> List.of(row.limit(), row.used(), row.overage()))
            .toList();
  }

  private static Request.PutLimit put(PeriodKind period, long size) {
    return new Request.PutLimit("acme", METER, LimitSpec.of(METER, period), size, null, 0);
  }

  /** A second limit on the meter. */
  private static Request other(long size) {
    return new Request.PutLimit("acme", "b", LimitSpec.of(METER, PeriodKind.HOUR), size, null, 0);
  }

  private static Request.Grant grant(String key, long amount) {
    return new Request.Grant("acme", METER, key, amount);
  }
}
