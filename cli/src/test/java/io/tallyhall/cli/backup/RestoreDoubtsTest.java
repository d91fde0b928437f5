package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup alone cannot tell: it is taken from the logs, or else named. */
class RestoreDoubtsTest {
  private static final long HOUR_MS = 3_600_000;

  /** A table in which every zone is that far from UTC. */
  private record Shifted(int seconds) implements Zones {
    @Override
    public ZoneId find(String name) {
      return ZoneOffset.ofTotalSeconds(seconds);
    }

    @Override
    public String edition() {
      return "shifted by " + seconds;
    }
  }

  private RestoreRig rig = new RestoreRig(1);

  RestoreDoubtsTest() throws IOException {}

  @Test
  void aLoggedPeriodDoesNotMoveThatOfAReplacementInUtc() throws IOException {
    rig = new RestoreRig(1, new Shifted(0));
    var zoned = new LimitSpec(METER, PeriodKind.MINUTE, "Europe/Paris", null);
    rig.source.ask(new Request.PutLimit("w", METER, zoned, 100, null, 0));
    var anchored = new LimitSpec(METER, PeriodKind.MINUTE, "UTC", 1_000L);
    rig.source.ask(new Request.PutLimit("w", METER, anchored, 100, null, 0).replacing());
    rig.backUp(false);
    long boundaryMs = (rig.nowMs() / 60_000 + 3) * 60_000;
    WorkLine work = line("w", "a", 7, boundaryMs + 30_000);
    var otherRules = new Restore.Options(List.of(work), List.of(), false, new Shifted(-5));
    MemoryAccess copy = rig.newCluster(300_000);

    rig.restore(copy, otherRules.withChanges(List.of(minute(boundaryMs))));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("w", work.timeMs()))).limits())
        .extracting(LimitUsage::periodStartMs, LimitUsage::used)
        .containsExactly(tuple(boundaryMs + 1_000, 7L));
  }

  @Test
  void aLoggedPeriodThatMayBeEitherNamesakesSettlesNeither() throws IOException {
    rig = new RestoreRig(1, new Shifted(0));
    var replaced = new LimitSpec(METER, PeriodKind.MINUTE, "Europe/Paris", null);
    rig.source.ask(new Request.PutLimit("w", METER, replaced, 100, null, 0));
    var anchored = new LimitSpec(METER, PeriodKind.MINUTE, "Europe/London", 1_000L);
    rig.source.ask(new Request.PutLimit("w", METER, anchored, 100, null, 0).replacing());
    rig.backUp(false);
    long boundaryMs = (rig.nowMs() / 60_000 + 3) * 60_000;
    List<WorkLine> work = List.of(line("w", "a", 7, boundaryMs + 30_000));
    var otherRules = new Restore.Options(work, List.of(), false, new Shifted(-5));

    assertThat(doubts(otherRules.withChanges(List.of(minute(boundaryMs))))).isNotEmpty();
  }

  @Test
  void aLoggedPeriodIsNotThatOfANamesakeWithShorterOnes() throws IOException {
    rig = new RestoreRig(1, new Shifted(0));
    for (PeriodKind kind : List.of(PeriodKind.MINUTE, PeriodKind.HOUR)) {
      var spec = new LimitSpec(METER, kind, "Europe/Paris", null);
      rig.source.ask(new Request.PutLimit("w", METER, spec, 100, null, 0).replacing());
    }
    rig.backUp(false);
    long startMs = (rig.nowMs() / 3_600_000 + 3) * 3_600_000;
    var hour = new LoggedChange.KnownPeriod("w", METER, new Period(startMs, startMs + 3_600_000));
    List<WorkLine> work = List.of(line("w", "a", 7, startMs + 30_000));
    var otherRules = new Restore.Options(work, List.of(), false, new Shifted(-5));

    assertThat(doubts(otherRules)).isNotEmpty();
    assertThat(doubts(otherRules.withChanges(List.of(hour)))).isEmpty();
  }

  @Test
  void otherZoneRulesAreNamedUnlessThePeriodsAreLogged() throws IOException {
    rig = new RestoreRig(1, new Shifted(0));
    var spec = new LimitSpec(METER, PeriodKind.MINUTE, "Europe/Paris", null);
    rig.source.ask(new Request.PutLimit("w", METER, spec, 100, null, 0));
    rig.backUp(false);
    long boundaryMs = (rig.nowMs() / 60_000 + 3) * 60_000;
    List<WorkLine> work =
        List.of(line("w", "a", 100, boundaryMs - 1_000), line("w", "b", 100, boundaryMs + 1_000));
    var otherRules = new Restore.Options(work, List.of(), false, new Shifted(-5));

    assertThat(doubts(new Restore.Options(work, List.of(), false, new Shifted(0)))).isEmpty();
    assertThat(doubts(otherRules)).isNotEmpty().allMatch(it -> it.contains("shifted by 0"));
    MemoryAccess copy = rig.newCluster(300_000);
    rig.restore(
        copy, otherRules.withChanges(List.of(minute(boundaryMs - 60_000), minute(boundaryMs))));
    for (WorkLine line : work) {
      assertThat(figures(copy, "w", line.timeMs())).containsExactly(100L, 0L, 0L);
    }
  }

  @Test
  void aKeyAndItsRecordKeyAreNamedUnlessALineSaysWhichBilled() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    rig.backUp(false);
    long now = rig.nowMs();
    WorkLine job =
        new WorkLine(
            "",
            "w",
            "job",
            tokens(700),
            now,
            Op.RECORD,
            false,
            Amounts.NONE,
            false,
            Party.NONE,
            Labels.NONE);
    WorkLine recorded = line("w", RecordKey.of("job"), 700, now);
    WorkLine expired = new WorkLine("", "w", "job", tokens(900), now, Op.RELEASE);

    assertThat(doubts(billing(List.of(job, recorded))))
        .singleElement()
        .asString()
        .contains("the op");
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of(job, recorded, expired)));
    assertThat(figures(copy, "w", now)).containsExactly(700L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatHasTheTimeOfItsHoldIsNamed(boolean committedFirst) throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.HOUR, 10_000));
    Answer held = rig.source.ask(Decide.reserve("w", "job", tokens(900), 1_000));
    long heldAtMs = ((Answer.Allowed) held).decidedAtMs();
    if (committedFirst) {
      rig.source.ask(Decide.commit("w", "job", tokens(200)));
    }
    rig.source.pause(3_000);
    rig.backUp(false);

    assertThat(doubts(billing(List.of(line("w", "job", 700, heldAtMs)))))
        .singleElement()
        .asString()
        .contains("was recorded, after its hold");
    MemoryAccess copy = rig.newCluster(2 * HOUR_MS);
    rig.restore(copy, billing(List.of(line("w", "job", 700, heldAtMs + HOUR_MS))));
    assertThat(figures(copy, "w", heldAtMs + HOUR_MS))
        .containsExactly(committedFirst ? 500L : 700L, 0L, 0L);
  }

  @Test
  void workThatMayHaveOutlastedItsHoldAndItsLimitIsNamed() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 1_000));
    rig.source.ask(Decide.reserve("w", "job", tokens(900), 60_000));
    rig.backUp(false);
    skipTenMinutes();
    List<ChangeLine> changes = new ArrayList<>();
    var yearly = LimitSpec.of(METER, PeriodKind.YEAR);
    change(new Request.PutLimit("w", METER, yearly, 5_000, null, 0).replacing(), changes);
    skipTenMinutes();

    assertThat(doubts(billing(List.of(line("w", "job", 700, rig.nowMs()))).withChanges(changes)))
        .isNotEmpty()
        .allMatch(it -> it.contains("changed while it was held"));
  }

  @Test
  void aLoggedReleaseEndsTheBackupsHold() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 1_000));
    rig.source.ask(Decide.reserve("w", "job", tokens(900), HOUR_MS));
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(
        copy, billing(List.of(new WorkLine("", "w", "job", tokens(900), rig.nowMs(), Op.RELEASE))));

    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(0L, 0L, 0L);
  }

  @Test
  void theLogGivesTheDeletionsThatALimitHasForgotten() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    var spec = LimitSpec.of(METER, PeriodKind.LIFETIME);
    List<WorkLine> work = new ArrayList<>();
    List<ChangeLine> changes = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      change(new Request.DeleteLimit("w", "other", null, 0), changes);
      change(new Request.PutLimit("w", "other", spec, 10_000, null, 0), changes);
      skipTenMinutes();
      var allowed = (Answer.Allowed) rig.source.ask(Decide.charge("w", "k" + i, tokens(100)));
      work.add(line("w", "k" + i, 100, allowed.decidedAtMs()));
      skipTenMinutes();
    }
    rig.backUp(false);
    work.add(line("w", "since the backup", 7, rig.nowMs()));
    rig.folder.list().stream().filter(it -> it.endsWith(".records")).forEach(rig.folder::rot);
    MemoryAccess copy = rig.newCluster(0);

    rig.restore(
        copy, new Restore.Options(work, List.of(), true, Zones.UTC_ONLY).withChanges(changes));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("w", null))).limits())
        .extracting(LimitUsage::name, LimitUsage::used)
        .containsExactlyInAnyOrder(tuple(METER, 1_007L), tuple("other", 1_007L));
  }

  @Test
  void aGrantsKeyCountsOnEachLimitAndIsNamedIfItComesAgainUnforgotten() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.MINUTE, 10));
    rig.source.ask(put("w", "other", PeriodKind.MINUTE, 10));
    rig.backUp(false);
    long firstMs = (rig.nowMs() / 60_000 + 1) * 60_000;
    long laterMs = firstMs + 30 * HOUR_MS;
    MemoryAccess copy = rig.newCluster(31 * HOUR_MS);
    var options =
        billing(List.of())
            .withChanges(
                List.of(grant(METER, firstMs), grant("other", firstMs), grant(METER, laterMs)));

    Restore.Result result = rig.restore(copy, options.guessing());
    assertThat(result.changes()).isEqualTo(3);
    assertThat(result.undetermined()).singleElement().asString().contains("an earlier grant");
  }

  @Test
  void aGrantsKeyCountsAgainOnceAThousandLaterOnesHaveEnded() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.MINUTE, 10));
    rig.backUp(false);
    long firstMs = (rig.nowMs() / 60_000 + 1) * 60_000;
    List<ChangeLine> log =
        new ArrayList<>(List.of(grant(METER, firstMs), grant(METER, firstMs + 30 * HOUR_MS)));
    for (int i = 1; i <= 1_100; i++) {
      long startMs = firstMs + i * 60_000L;
      log.add(
          new ChangeLine(
              "", new Request.Grant("w", METER, "other " + i, 1), startMs + 30_000, 0, startMs));
    }

    assertThat(
            rig.restore(rig.newCluster(31 * HOUR_MS), billing(List.of()).withChanges(log))
                .changes())
        .isEqualTo(log.size());
  }

  private static ChangeLine grant(String name, long periodStartMs) {
    return new ChangeLine(
        "", new Request.Grant("w", name, "top-up", 5), periodStartMs + 30_000, 0, periodStartMs);
  }

  private void change(Request.OnWorkspace change, List<ChangeLine> log) {
    if (rig.source.ask(change) instanceof Answer.Limit limit) {
      log.add(new ChangeLine("", change, rig.nowMs(), limit.version(), null));
    }
  }

  private void skipTenMinutes() {
    rig.source.cluster.clock().advanceMillis(600_000);
    rig.source.pause(200);
  }

  private static LoggedChange minute(long startMs) {
    return new LoggedChange.KnownPeriod("w", METER, new Period(startMs, startMs + 60_000));
  }

  private List<String> doubts(Restore.Options options) throws IOException {
    return Restore.check(rig.source, rig.folder, options, _ -> {}).undetermined().stream()
        .map(Undetermined::missing)
        .toList();
  }
}
