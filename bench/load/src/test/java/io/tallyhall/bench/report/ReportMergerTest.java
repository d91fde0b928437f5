package io.tallyhall.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.audit.Audit;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.limits.AuditedWorkspace;
import io.tallyhall.bench.BenchCommand;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Two parts that each look fine alone, written to files and merged. */
class ReportMergerTest {
  private static final AuditSettings SETTINGS =
      new AuditSettings(true, 0, 1_000, 5_000, AuditSettings.NEVER);
  private static final PartResult.Setting SETTING =
      new PartResult.Setting("test", List.of(), 1, 2, 0, 0, 0, 2, false, SETTINGS);

  @org.junit.jupiter.api.io.TempDir Path folder;
  private String clockOf = "node1";
  private NodeUsage usage = NodeUsage.NONE;

  @Test
  void anOverchargeSpreadOverPartsShowsInTheMerge() throws IOException {
    ReportMerger merger = new ReportMerger(part(1, 60));
    merger.add(part(2, 41));
    Report report = merger.report();
    assertThat(report.audit().byPromise()).isEqualTo(Map.of(Promise.P5, 1L));
    assertThat(report.sound()).isFalse();
  }

  @Test
  void countsAddUpAndAnUndecidedRequestCountsAsInfinite() throws IOException {
    ReportMerger merger = new ReportMerger(part(1, 60));
    merger.add(part(2, 40));
    Report report = merger.report();
    assertThat(report.sound()).isTrue();
    GroupReport group = report.groups().get("g");
    assertThat(List.of(group.decided(), group.undecided())).containsExactly(2L, 2L);
    assertThat(group.p99MsBySecond().getFirst()).isBetween(2.0, 2.02);
    assertThat(group.worstSecondP99Ms()).isEqualTo(1e9);
  }

  @Test
  void undecidedRequestsFailAMergeUnlessAllowed() throws IOException {
    part(1, 60);
    part(2, 40);
    String one = folder + "/part1";
    String two = folder + "/part2";
    assertThat(new CommandLine(new BenchCommand()).execute("merge", one, two)).isOne();
    assertThat(new CommandLine(new BenchCommand()).execute("merge", one, two, "--allow-undecided"))
        .isZero();
  }

  @Test
  void aMissingPartMakesTheRunIncomplete() throws IOException {
    assertThat(new ReportMerger(part(1, 60)).report().skipped())
        .singleElement()
        .asString()
        .contains("[2]");
  }

  @Test
  void aPartWithAnotherStartIsCountedButItsSharedWorkspaceIsNotMixedIn() throws IOException {
    ReportMerger merger = new ReportMerger(part(2, 60, SETTING.startedAt(1_000)));
    merger.add(part(1, 101));
    Report report = merger.report();
    assertThat(report.skipped()).singleElement().asString().contains("[2] had another --start-at");
    assertThat(report.audit().keys()).isEqualTo(2);
    assertThat(report.audit().examples()).singleElement().asString().contains("101 of 100");
  }

  @Test
  void partsThatKeptDifferentTimesAreNotJudgedTogether() throws IOException {
    ReportMerger merger = new ReportMerger(part(1, 60));
    clockOf = "node2";
    merger.add(part(2, 40));
    assertThat(merger.report().skipped()).singleElement().asString().contains("[node1, node2]");
  }

  @Test
  void cpuThatLacksANodeIsNotGivenAndLeavesTheRunComplete() throws IOException {
    usage = new NodeUsage(List.of(1.0, 3.0), List.of(), List.of(), Map.of());
    assertThat(new ReportMerger(part(1, 60)).report().nodeCoresBusy()).isEqualTo(2);

    usage = new NodeUsage(List.of(1.0, 3.0), List.of("node3"), List.of(), Map.of());
    ReportMerger merger = new ReportMerger(part(1, 60));
    merger.add(part(2, 40));
    Report report = merger.report();
    assertThat(report.complete()).isTrue();
    assertThat(report.cpuLacks()).containsExactly("node3");
    assertThat(report.cpuUsPerDecision()).isNull();
    assertThat(report.nodeCoresBusy()).isNull();
  }

  @Test
  void aPartGivenTwiceIsRefused() throws IOException {
    PartResult part = part(1, 60);
    assertThatThrownBy(() -> new ReportMerger(part).add(part)).hasMessage("part 1 is given twice");
  }

  private PartResult part(int number, long charged) throws IOException {
    return part(number, charged, SETTING);
  }

  private PartResult part(int number, long charged, PartResult.Setting setting) throws IOException {
    Audit audit = new Audit(SETTINGS);
    AuditedWorkspace audited = audit.workspace("hot", "g", true);
    audited.put("tokens", LimitSpec.of("tokens", PeriodKind.LIFETIME), 100, 0).acknowledge(0);
    Request.Decide charge =
        Request.Decide.charge("hot", "k" + number, Amounts.of("tokens", charged));
    AuditedKey auditedKey = audit.newRecorder().newKey(audited);
    auditedKey.sent(charge, 1_000_000);
    auditedKey.answered(charge, new Answer.Allowed(1, null, false), 1_000_000, 2_000_000);
    GroupStats stats = new GroupStats();
    stats.of(CallKind.DECISIONS, 0, 0).waits.record(number * 1_000_000L);
    stats.of(CallKind.DECISIONS, 1_500_000_000, 0).waits.recordUndecided();
    Audit.AuditResult verdict = audit.finish(2);
    Path file = folder.resolve("part" + number);
    new PartResult(
            PartResult.FORMAT,
            setting,
            number,
            clockOf,
            3,
            1,
            usage,
            Map.of("g", stats),
            Map.of(),
            FeedFigures.NONE,
            List.of(),
            List.of(),
            verdict.findings(),
            verdict.shared())
        .write(file);
    return PartResult.read(file);
  }
}
