package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore that bills the callers' own log. */
class RestoreWorkTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;

  RestoreWorkTest() throws IOException {
    source.ask(put("acme", METER, PeriodKind.DAY, 1_000));
    source.admin(new AdminRequest.Split("acme", 3, null, 0));
  }

  @Test
  void eachKeyIsBilledOnceWhateverTheBackupHasOfIt() throws IOException {
    source.ask(Decide.charge("acme", "charged", tokens(1)));
    for (String key : List.of("committed", "open", "released", "unlogged")) {
      source.ask(Decide.reserve("acme", key, tokens(100), Rules.MAX_TTL_MS));
    }
    source.ask(Decide.commit("acme", "committed", tokens(2)));
    source.ask(Decide.release("acme", "released"));
    source.ask(Decide.reserve("acme", "expired", tokens(9), 1));
    source.ask(Decide.reserve("acme", "recorded", tokens(9), 1));
    source.ask(Decide.record("acme", RecordKey.of("recorded"), tokens(4)));
    source.pause(2_000);
    rig.backUp(false);
    long now = rig.nowMs();
    List<WorkLine> work =
        List.of(
            line("acme", "charged", 500, now),
            line("acme", "committed", 2, now),
            line("acme", "recorded", 4, now),
            line("acme", "open", 8, now),
            line("acme", "released", 16, now),
            line("acme", "expired", 32, now),
            line("acme", RecordKey.of("expired"), 32, now),
            line("acme", "new", 64, now),
            line("acme", "new", 64, now + 5),
            new WorkLine("", "acme", "new charge", tokens(128), now, Op.CHARGE));

    MemoryAccess copy = rig.newCluster(0);
    Restore.Result result = rig.restore(copy, billing(work));
    assertThat(result.work()).isEqualTo(new WorkSummary(5, 3, 1, 0, 0));
    assertThat(result.unsureUsage()).isEmpty();
    List<Decide> resends =
        List.of(
            Decide.commit("acme", "open", tokens(8)),
            Decide.record("acme", "new", tokens(64)),
            Decide.record("acme", RecordKey.of("expired"), tokens(32)),
            Decide.charge("acme", "new charge", tokens(128)));
    assertThat(copy.ask(resends))
        .extracting(Answer::status)
        .containsExactly(Status.COMMITTED, Status.COMMITTED, Status.COMMITTED, Status.ALLOWED);
    assertThat(figures(copy, "acme", now)).containsExactly(255L, 100L, 0L);
  }

  @Test
  void workLandsInThePeriodOfItsTimeAndWhatDoesNotFitIsOverage() throws IOException {
    source.ask(Decide.charge("acme", "early", tokens(100)));
    source.ask(Decide.reserve("acme", "open", tokens(900), 600_000));
    rig.backUp(false);
    long first = rig.nowMs();
    MemoryAccess copy = rig.newCluster(3 * DAY_MS);
    rig.restore(
        copy,
        billing(
            List.of(
                line("acme", "open", 600, first),
                line("acme", "late", 500, first + 1),
                line("acme", "next day", 7, first + DAY_MS))));
    assertThat(figures(copy, "acme", first)).containsExactly(1_000L, 0L, 200L);
    assertThat(figures(copy, "acme", first + DAY_MS)).containsExactly(7L, 0L, 0L);
    assertThat(((Answer.Found) copy.ask(Decide.lookup("acme", "next day"))).decidedAtMs())
        .isEqualTo(first + DAY_MS);
    assertThat(((Answer.Found) copy.ask(Decide.lookup("acme", "late"))).shortfall())
        .isEqualTo(tokens(200));
    assertThat(copy.ask(Decide.charge("acme", "today", tokens(1_000))).status())
        .isEqualTo(Status.ALLOWED);
  }

  @Test
  void workThatAnOpenHoldKeptOutIsUsedOnceThatEnds() throws IOException {
    source.ask(Decide.reserve("acme", "open", tokens(900), 600_000));
    rig.backUp(false);
    long now = rig.nowMs();
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of(line("acme", "late", 400, now))));
    assertThat(figures(copy, "acme", now)).containsExactly(100L, 900L, 300L);
    copy.ask(Decide.release("acme", "open"));
    assertThat(figures(copy, "acme", now)).containsExactly(400L, 0L, 0L);
  }

  @Test
  void overageThatWasRepaidIsNotGivenToAHoldThatEndedDuringTheBackup() throws IOException {
    source.ask(Decide.reserve("acme", "first", tokens(900), 600_000));
    source.ask(Decide.record("acme", "work", tokens(400)));
    source.ask(Decide.release("acme", "first"));
    String atHome = RestoreRig.keyIn(source.ranges("acme").getFirst(), "acme", "k");
    String elsewhere = RestoreRig.keyIn(source.ranges("acme").getLast(), "acme", "k");
    source.ask(Decide.reserve("acme", atHome, tokens(600), 600_000));
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.compareTo(Position.home("acme")) > 0) {
            source.ask(Decide.release("acme", atHome));
            source.ask(Decide.charge("acme", elsewhere, tokens(300)));
          }
        };
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    assertThat(rig.restore(copy, billing(List.of())).endedHolds()).isOne();
    assertThat(figures(copy, "acme", rig.nowMs())).containsExactly(700L, 0L, 0L);
  }

  @Test
  void aJobThatOutlastedItsHoldIsBilledThoughItBeganBeforeTheOldestKey() throws IOException {
    long first = rig.nowMs();
    source.ask(Decide.reserve("acme", "job", tokens(700), 4 * 3_600_000));
    for (int hour = 0; hour < 5; hour++) {
      source.cluster.clock().advanceMillis(3_600_000);
      source.pause(10_000);
    }
    rig.backUp(false);
    var folder = rig.folderWith("forgotten_through_ms", first + 3_600_000);
    MemoryAccess copy = rig.newCluster(0);

    var work = billing(List.of(line("acme", "job", 700, first))).guessing();

    assertThat(Restore.run(copy, folder, work, _ -> {}).undetermined()).hasSize(1);
    assertThat(figures(copy, "acme", first)).containsExactly(700L, 0L, 0L);
  }

  @Test
  void anImageThatIsOlderThanTheExpiredKeysHasNotBilledLaterWork() throws IOException {
    long first = rig.nowMs();
    rig.backUp(false);
    var stale = rig.folderWith("forgotten_through_ms", first + 2 * DAY_MS);
    MemoryAccess copy = rig.newCluster(4 * DAY_MS);
    var work =
        billing(List.of(line("acme", "soon", 1, first), line("acme", "later", 2, first + DAY_MS)));
    assertThat(Restore.run(copy, stale, work, _ -> {}).work())
        .isEqualTo(new WorkSummary(1, 0, 0, 0, 1));
    assertThat(figures(copy, "acme", first + DAY_MS)).containsExactly(2L, 0L, 0L);
  }

  @Test
  void anInterruptedRestoreIsFinishedOnlyWithTheSameWork() throws IOException {
    rig.backUp(false);
    long now = rig.nowMs();
    List<WorkLine> work =
        IntStream.range(0, 300).mapToObj(i -> line("acme", "k" + i, 3, now)).toList();
    MemoryAccess copy = rig.newCluster(0);
    int interruptions = 0;
    for (boolean finished = false; !finished; interruptions++) {
      copy.interruptAfter(2 * interruptions);
      try {
        rig.restore(copy, billing(interruptions % 2 == 0 ? work : work.reversed()));
        finished = true;
      } catch (MemoryAccess.Interrupted _) {
        // Run again.
      }
    }
    assertThat(interruptions).isGreaterThan(10);
    copy.onCall = (_, _) -> {};
    rig.restore(copy, billing(work));
    assertThatThrownBy(() -> rig.restore(copy, billing(work.subList(0, 299))))
        .hasMessageContaining("new cluster");
    assertThat(figures(copy, "acme", now)).containsExactly(900L, 0L, 0L);
  }

  @Test
  void workThatCannotBeBilledIsNamedAndChangesNothing() throws IOException {
    rig.backUp(false);
    long now = rig.nowMs();
    WorkLine good = line("acme", "good", 5, now);
    WorkLine newcomer = line("newcomer", "k", 7, now);
    Map<WorkLine, String> bad =
        Map.of(
            newcomer,
            "the line of k: the backup has no limit on the meter tokens of the workspace newcomer",
            new WorkLine("typo", "acme", "k", Amounts.of("tokns", 1), now, Op.RECORD),
            "typo: the backup has no limit on the meter tokns",
            line("acme", "good", 6, now),
            "has 6 tokens here, and 5 at",
            line("acme", "future", 1, now + DAY_MS),
            "is after the cluster's");
    MemoryAccess copy = rig.newCluster(0);
    bad.forEach(
        (line, cause) ->
            assertThatThrownBy(() -> rig.restore(copy, billing(List.of(good, line))))
                .hasMessageContainingAll("nothing was changed", cause));

    LimitSpec daily = LimitSpec.of(METER, PeriodKind.DAY);
    List<LimitRow> limits =
        List.of(
            new LimitRow("", "newcomer", METER, 6, daily, false),
            new LimitRow("", "acme", METER, 1, daily, false));
    rig.restore(
        copy,
        new Restore.Options(List.of(good, newcomer), limits, false, Zones.UTC_ONLY).guessing());
    assertThat(figures(copy, "acme", now)).containsExactly(5L, 0L, 0L);
    assertThat(figures(copy, "newcomer", now)).containsExactly(6L, 0L, 1L);
  }

  @Test
  void workOlderThanTheKeysThatARestoredClusterWasGivenIsNotBilledAgain() throws IOException {
    long first = rig.nowMs();
    source.ask(Decide.charge("acme", "some key", tokens(10)));
    rig.backUp(false);
    MemoryAccess second = rig.newCluster(3 * DAY_MS);
    rig.restore(second, billing(List.of()));
    var folder = rig.folder.copy();
    for (String name : folder.list()) {
      folder.delete(name);
    }
    Backup.take(second, folder, new Backup.Options(8_000_000, false, 0), second.random, _ -> {});

    MemoryAccess third = new MemoryAccess(1, 3, second.millis());
    var work = billing(List.of(line("acme", "a forgotten key", 10, first)));
    assertThat(Restore.run(third, folder, work, _ -> {}).work().olderThanKeys()).isOne();
    assertThat(figures(third, "acme", first)).containsExactly(10L, 0L, 0L);
  }

  @Test
  void anUncheckedStreamsLineBillsWhatASpoolHadNot() throws IOException {
    source.pause(2_000);
    String key = RecordKey.of("stream");
    List<String> chain = Stream.iterate(key, RecordKey::of).limit(5).toList();
    chain.subList(0, 4).forEach(each -> source.ask(Decide.record("acme", each, tokens(1))));
    long nowMs = rig.nowMs();
    rig.backUp(false);
    var whole =
        new WorkLine(
            "",
            "acme",
            key,
            tokens(64),
            nowMs,
            Op.RECORD,
            true,
            Amounts.NONE,
            true,
            Party.NONE,
            Labels.NONE);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of(whole)));
    assertThat(figures(copy, "acme", nowMs)).containsExactly(64L, 0L, 0L);
    assertThat(copy.ask(Decide.record("acme", chain.getLast(), tokens(60))).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(figures(copy, "acme", nowMs)).containsExactly(64L, 0L, 0L);
  }

  @Test
  void aLineFromAFastClockMakesNoNewKeyTooOld() throws IOException {
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of(line("acme", "fast", 1, rig.nowMs() + 20_000))));
    copy.pause(1_000);
    Decide next =
        Decide.charge("acme", "new", tokens(1)).firstSentAt(copy.cluster.clock().wallMillis());
    assertThat(copy.ask(next).status()).isEqualTo(Status.ALLOWED);
  }
}
