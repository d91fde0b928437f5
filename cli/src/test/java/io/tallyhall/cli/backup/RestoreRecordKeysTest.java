package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scope that settles 700, and then records the rest under the next record key. */
class RestoreRecordKeysTest {
  private static final String FIRST = RecordKey.of("job");
  private static final String SECOND = RecordKey.of(FIRST);

  private final RestoreRig rig = new RestoreRig(1);

  RestoreRecordKeysTest() throws IOException {
    rig.source.ask(put("w", METER, PeriodKind.LIFETIME, 100_000));
  }

  @ParameterizedTest
  @CsvSource({"700, false", "3000, false", "700, true", "3000, true"})
  void bothCallsAreBilledOnceHoweverTheyAreLogged(long rest, boolean expired) throws IOException {
    String settled = expired ? FIRST : "job";
    String restKey = expired ? SECOND : FIRST;
    long now = rig.nowMs();
    WorkLine whole = line("w", "job", 700 + rest, now);
    List<WorkLine> calls = List.of(line("w", settled, 700, now), line("w", restKey, rest, now));
    List<Decide> steps =
        List.of(
            Decide.lookup("w", "job"),
            Decide.reserve("w", "job", tokens(4_000), expired ? 1 : 600_000),
            expired
                ? Decide.record("w", FIRST, tokens(700))
                : Decide.commit("w", "job", tokens(700)),
            Decide.record("w", restKey, tokens(rest)));
    for (Decide step : steps) {
      rig.source.ask(step);
      rig.source.pause(2_000);
      rig.backUp(false);
      List<List<WorkLine>> logs = new ArrayList<>(List.of(calls, List.of(whole)));
      if (expired && !step.equals(steps.getFirst())) {
        logs.add(List.of(whole, calls.getFirst(), calls.getLast()));
      }
      for (List<WorkLine> log : logs) {
        MemoryAccess copy = rig.newCluster(0);
        rig.restore(copy, billing(log));
        assertThat(figures(copy, "w", now))
            .as("%s, backed up after %s", log, step)
            .containsExactly(700 + rest, 0L, 0L);
        if (log.size() > 1) {
          assertThat(copy.ask(Decide.lookup("w", restKey))).isInstanceOf(Answer.Found.class);
        }
      }
    }
  }
}
