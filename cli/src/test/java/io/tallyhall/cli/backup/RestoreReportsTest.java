package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestoreReportsTest {
  private static final long DAY_MS = 86_400_000;

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private long heldMs;

  RestoreReportsTest() throws IOException {
    source.ask(put("acme", METER, PeriodKind.DAY, 1_000));
    source.admin(new AdminRequest.Split("acme", 3, null, 0));
  }

  private void reserve(long ttlMs) {
    heldMs =
        ((Answer.Allowed) source.ask(Decide.reserve("acme", "k", tokens(100), ttlMs)))
            .decidedAtMs();
  }

  private static Decide report(long total, long ttlMs) {
    return Decide.report("acme", "k", tokens(total), ttlMs);
  }

  private static WorkLine reported(long total, long timeMs) {
    return new WorkLine("", "acme", "k", tokens(total), timeMs, Op.REPORT);
  }

  private static WorkLine withNoOp(long total, long timeMs) {
    return new WorkLine(
        "",
        "acme",
        "k",
        tokens(total),
        timeMs,
        Op.RECORD,
        false,
        Amounts.NONE,
        false,
        Party.NONE,
        Labels.NONE);
  }

  private MemoryAccess restore(long laterMs, WorkLine... lines) throws IOException {
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(laterMs);
    rig.restore(copy, billing(List.of(lines)));
    return copy;
  }

  private void assertBilledOnce(MemoryAccess copy, long total) {
    var answer = (Answer.Committed) copy.ask(report(total, 1).asFinal());
    assertThat(answer.billed()).isEqualTo(tokens(total));
    assertThat(answer.replayed()).isTrue();
  }

  @Test
  void aRestoredHoldKeepsItsTotalsAndItsSize() throws IOException {
    reserve(1_000);
    source.ask(report(70, 600_000).growingTo(tokens(300)));
    MemoryAccess copy = restore(0);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(0L, 300L, 0L);
    copy.pause(602_000);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(70L, 0L, 0L);
  }

  @Test
  void lateWorkInTheBackupIsNotBilledAgainByALineOrAResend() throws IOException {
    reserve(1);
    source.pause(2_000);
    source.ask(report(5, 1));
    source.ask(report(9, 1));
    MemoryAccess copy = restore(0, withNoOp(9, heldMs));
    assertBilledOnce(copy, 9);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(9L, 0L, 0L);
  }

  @Test
  void aLineBelowAnOpenHoldsTotalsCommitsThose() throws IOException {
    reserve(Rules.MAX_TTL_MS);
    source.ask(report(70, 1));
    MemoryAccess copy = restore(0, reported(20, heldMs), reported(50, heldMs));
    assertBilledOnce(copy, 70);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(70L, 0L, 0L);
  }

  @Test
  void aResumedScopesUnansweredReportIsNoGuessAndItsKeyCountsOnce() throws IOException {
    source.ask(put("new", METER, PeriodKind.LIFETIME, 1_000));
    var held = (Answer.Allowed) source.ask(Decide.reserve("new", "k", tokens(100), 600_000));
    source.ask(Decide.report("new", "k", tokens(30), 600_000));
    heldMs = held.decidedAtMs();
    var answered = new WorkLine("", "new", "k", tokens(30), heldMs, Op.REPORT);
    var unanswered =
        new WorkLine(
            "",
            "new",
            "k",
            tokens(35),
            heldMs,
            Op.REPORT,
            true,
            Amounts.NONE,
            true,
            Party.NONE,
            Labels.NONE);
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);

    Restore.Result result = rig.restore(copy, billing(List.of(answered, unanswered)).guessing());

    assertThat(List.of(result.undetermined().size(), result.work().billed())).containsExactly(0, 1);
    assertThat(figures(copy, "new", heldMs)).containsExactly(35L, 0L, 0L);
  }

  @Test
  void eachLineBillsItsExcessInItsOwnPeriodWhenTheBackupHasTheHold() throws IOException {
    reserve(600_000);
    source.ask(report(30, 1));
    assertExcessByPeriod(reported(90, heldMs + DAY_MS));
  }

  @Test
  void andWhenItHasTheHoldsEnd() throws IOException {
    reserve(600_000);
    source.ask(report(30, 1).asFinal());
    assertExcessByPeriod(reported(90, heldMs + DAY_MS), reported(30, heldMs));
  }

  @Test
  void andWhenItLacksTheKey() throws IOException {
    heldMs = rig.nowMs() + 60_000;
    assertExcessByPeriod(
        reported(90, heldMs + DAY_MS + 1), reported(30, heldMs), reported(50, heldMs + DAY_MS));
  }

  private void assertExcessByPeriod(WorkLine... lines) throws IOException {
    MemoryAccess copy = restore(DAY_MS + 120_000, lines);
    assertBilledOnce(copy, 90);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(30L, 0L, 0L);
    assertThat(figures(copy, "acme", heldMs + DAY_MS)).containsExactly(60L, 0L, 0L);
  }

  @Test
  void workThatWasRecordedAfterARefusalIsNotAlsoCommitted() throws IOException {
    reserve(Rules.MAX_TTL_MS);
    source.ask(report(30, 1));
    var record = new WorkLine("", "acme", RecordKey.of("k"), tokens(40), heldMs, Op.RECORD);
    assertThat(figures(restore(0, reported(30, heldMs), record), "acme", heldMs))
        .containsExactly(40L, 0L, 0L);
  }

  @Test
  void aLoggedReleaseOverrulesTheReportsBeforeIt() throws IOException {
    reserve(Rules.MAX_TTL_MS);
    source.ask(report(30, 1).growingTo(tokens(200)));
    var release = new WorkLine("", "acme", "k", tokens(100), heldMs, Op.RELEASE);
    MemoryAccess copy = restore(0, reported(30, heldMs), release);
    assertThat(figures(copy, "acme", heldMs)).containsExactly(0L, 0L, 0L);
    assertThat(((Answer.Found) copy.ask(Decide.lookup("acme", "k"))).amounts())
        .isEqualTo(tokens(100));
  }

  @Test
  void aLineWithNoOpOnAnExpiredHoldStopsBothAReportAndARecord() throws IOException {
    reserve(1);
    source.pause(2_000);
    MemoryAccess copy = restore(0, withNoOp(9, rig.nowMs()));
    assertBilledOnce(copy, 9);
    copy.ask(Decide.record("acme", RecordKey.of("k"), tokens(9)));
    assertThat(figures(copy, "acme", heldMs)).containsExactly(9L, 0L, 0L);
  }

  @Test
  @ExpectedToFail(
      value = "the line has only the time of its report",
      withExceptions = AssertionError.class)
  void aHoldWhoseFirstReportCameLateKeepsItsTimeOrIsNamed() throws IOException {
    rig.backUp(false);
    reserve(1_000);
    source.pause(5_000);
    var late = (Answer.Committed) source.ask(report(40, 1).asFinal());
    MemoryAccess copy = rig.newCluster(0);
    var result = rig.restore(copy, billing(List.of(reported(40, late.decidedAtMs()))).guessing());

    long restoredMs = ((Answer.Found) copy.ask(Decide.lookup("acme", "k"))).decidedAtMs();
    assertThat(restoredMs == heldMs || !result.undetermined().isEmpty()).isTrue();
  }
}
