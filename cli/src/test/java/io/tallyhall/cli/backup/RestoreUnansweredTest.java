package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cli.billing.WorkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that were logged before their calls had an answer. */
class RestoreUnansweredTest {
  private static final String RECORD_KEY = RecordKey.of("job");
  private static final String UNANSWERED = ",\"answered\":false";
  private static final String ANSWERED = ",\"shortfall\":{}";
  private static final long HOUR_MS = 3_600_000;

  @TempDir Path dir;
  private final RestoreRig rig = new RestoreRig(1);
  private final long startMs = rig.nowMs();

  RestoreUnansweredTest() throws IOException {}

  /** As if the key's range was copied before its hold ended, and the record's range after. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aCommitThatWasRecordedIsBilledOnce(boolean isHeld, boolean isMarked) throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    if (isHeld) {
      rig.source.ask(Decide.reserve("w", "job", tokens(900), HOUR_MS));
    }
    rig.source.ask(Decide.record("w", RECORD_KEY, tokens(30)));
    rig.backUp(false);

    MemoryAccess copy = restore(line("job", "commit", 30, isMarked ? UNANSWERED : ""));

    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(30L, 0L, 0L);
    assertThat(copy.ask(Decide.commit("w", "job", tokens(30))).status()).isEqualTo(Status.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherOfItsCallsBillsItAgain(boolean isHeld) throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    if (isHeld) {
      rig.source.ask(Decide.reserve("w", "job", tokens(900), HOUR_MS));
    }
    rig.backUp(false);
    MemoryAccess copy = restore(line("job", "commit", 30, UNANSWERED));

    copy.ask(Decide.commit("w", "job", tokens(30)));
    Status recorded = copy.ask(Decide.record("w", RECORD_KEY, tokens(30))).status();

    assertThat(recorded).isEqualTo(Status.COMMITTED);
    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(30L, 0L, 0L);
  }

  /** The lines of a scope whose usage was below its reports, and whose release had no answer. */
  @ParameterizedTest
  @CsvSource({
    "'', 30",
    "reserve, 30",
    "reserve report, 30",
    "reserve expire, 30",
    "reserve report release, 30",
    "reserve report release record, 30",
    "reserve report expire, 70"
  })
  void aTakeBackStandsUnlessTheBackupHasBilledTheHold(String steps, long bill) throws IOException {
    Decide release = Decide.release("w", "job");
    Decide record = Decide.record("w", RECORD_KEY, tokens(30));
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    String[] lines = {line("job", "release", 900, ""), line("job", "commit", 30, UNANSWERED)};
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "reserve" -> rig.source.ask(Decide.reserve("w", "job", tokens(900), 60_000));
        case "report" -> rig.source.ask(Decide.report("w", "job", tokens(70), 60_000));
        case "expire" -> rig.source.pause(62_000);
        case "release" -> rig.source.ask(release);
        case "record" -> rig.source.ask(record);
        default -> {}
      }
    }
    rig.backUp(false);

    MemoryAccess copy = restore(lines);

    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(bill, 0L, 0L);
    // Its scope or its spool goes on, before or after that release.
    for (int i = 0; i < 2; i++) {
      if (copy.ask(Decide.finalReport("w", "job", tokens(30))).status() == Status.CONFLICT) {
        copy.ask(record);
      }
      copy.ask(release);
    }
    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(bill, 0L, 0L);
  }

  @Test
  void theRecordAfterAnAnsweredCommitIsOtherWork() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    rig.source.ask(Decide.record("w", RECORD_KEY, tokens(30)));
    rig.backUp(false);

    MemoryAccess copy = restore(line("job", "commit", 30, ANSWERED));

    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(60L, 0L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"release, 30", "commit, 60"})
  void theLinesOfALaterReadOverrule(String op, long bill) throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 10_000));
    rig.backUp(false);

    MemoryAccess copy =
        restore(
            line("job", "commit", 30, UNANSWERED),
            line("job", op, 30, ""),
            line(RECORD_KEY, "record", 30, ANSWERED));

    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(bill, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "record"})
  void itIsNamedOnlyIfAPeriodHasEndedSince(String op) throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.YEAR, 10_000));
    rig.source.pause(2_000);
    rig.backUp(false);
    Restore.Options log = read(line("job", op, 30, UNANSWERED));

    assertThatThrownBy(() -> rig.restore(rig.newCluster(0), log.runAt(startMs + 9_000 * HOUR_MS)))
        .hasMessageContainingAll("nothing was changed", "the answer to");
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, log.runAt(rig.nowMs() + 60_000));
    assertThat(figures(copy, "w", rig.nowMs())).containsExactly(30L, 0L, 0L);
  }

  private String line(String key, String op, long amount, String more) {
    return "{\"workspace\":\"w\",\"key\":\"%s\",\"op\":\"%s\",\"amounts\":{\"%s\":%d},\"time\":%d%s}"
        .formatted(key, op, METER, amount, rig.nowMs(), more);
  }

  private Restore.Options read(String... lines) throws IOException {
    Path file = Files.write(dir.resolve("work.jsonl"), List.of(lines));
    return billing(new WorkFile("", null).read(file));
  }

  private MemoryAccess restore(String... lines) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, read(lines));
    return copy;
  }
}
