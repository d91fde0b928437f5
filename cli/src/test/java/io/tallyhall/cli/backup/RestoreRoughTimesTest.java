package io.tallyhall.cli.backup;

import static io.tallyhall.api.PeriodKind.MONTH;
import static io.tallyhall.api.PeriodKind.YEAR;
import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.cli.billing.ChangeFile;
import io.tallyhall.cli.billing.WorkFile;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Logs whose times are written only to the minute or second. The clusters' clocks are simulated.
 */
class RestoreRoughTimesTest extends LoggedCluster {
  private static final DateTimeFormatter TO_THE_MINUTE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").withZone(ZoneOffset.UTC);
  private static final String LACKING = "times to the millisecond";

  private final Map<String, Long> slacksMs = new HashMap<>();
  private final Path file;

  RestoreRoughTimesTest(@TempDir Path folder) throws IOException {
    file = folder.resolve("log.csv");
    source.ask(put(MONTH, 100));
    rig.backUp(false);
    enterNextMinute();
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-31 9:00, 59999",
    "31.1.2027 9:00 PM, 59999",
    "2027-01-31T09:00+01:00, 59999",
    "2027-01-31T09:00:00+01:00, 999",
    "2027-01-31 9:00:07 AM, 999",
    "1801386000, 999",
    "1801386000.5, 0",
    "1801386000000, 0",
    "2027-01-31T09:00:00.000+01:00, 0"
  })
  void theSpellingOfATimeSaysHowRoughItIs(String time, long slackMs) throws IOException {
    assertThat(slacksMs.getOrDefault(workAt(time).getFirst().place(), 0L)).isEqualTo(slackMs);
  }

  @Test
  void aRareWholeSecondAmongANodesTimesIsExact() throws IOException {
    String next = "\nrecord,acme,k2,1,2027-01-31T09:00:00";
    workAt("2027-01-31T08:59:59.250Z" + next + "Z");
    assertThat(slacksMs).isEmpty();
    workAt("2027-01-31T08:59:59.250Z" + next + "Z" + next + "Z");
    assertThat(slacksMs).hasSize(2);
  }

  @Test
  void workInTheMinuteOfAReplacementIsNamed() throws IOException {
    changeCalmly(put(YEAR, 5_000).replacing());
    spend(Op.RECORD, 700);
    assertUndetermined(options(roughWork(), changes), LACKING);
  }

  @Test
  void workInALaterMinuteIsRestored() throws IOException {
    changeCalmly(put(YEAR, 5_000).replacing());
    enterNextMinute();
    spend(Op.RECORD, 700);
    assertRestores(options(roughWork(), changes));
  }

  @Test
  void workInTheMinuteOfARaiseIsNamed() throws IOException {
    changeCalmly(put(MONTH, 1_000));
    enterNextMinute();
    changeCalmly(put(MONTH, 2_000));
    spend(Op.RECORD, 700);

    assertUndetermined(options(roughWork(), changes), LACKING);
  }

  @Test
  void aLimitThatCameAndWentWithinTheMinuteIsNamed() throws IOException {
    changeCalmly(put(YEAR, 5_000).replacing());
    spend(Op.RECORD, 700);
    changeCalmly(put(MONTH, 100).replacing());
    assertUndetermined(options(roughWork(), changes), LACKING);
  }

  @Test
  void workInTheMinuteInWhichCreditExpiredIsNamed() throws IOException {
    change(new Request.Grant("acme", METER, "promotion", 600, rig.nowMs() + 60_000));
    source.pause(70_000);
    spend(Op.RECORD, 700);

    assertUndetermined(options(roughWork(), changes), LACKING);
  }

  @Test
  void aRoughReplacementInTheMinuteOfExactWorkIsNamed() throws IOException {
    spend(Op.RECORD, 700);
    changeCalmly(put(YEAR, 5_000).replacing());
    assertUndetermined(options(work, roughReplacement()), LACKING);
  }

  private void enterNextMinute() {
    source.pause(65_000 - rig.nowMs() % 60_000);
  }

  private void assertRestores(Restore.Options options) throws IOException {
    assertThat(bills(restore(options), rig.nowMs())).isEqualTo(bills(source, rig.nowMs()));
  }

  private List<WorkLine> roughWork() throws IOException {
    return workAt(minuteOf(work.getFirst().timeMs()));
  }

  private List<WorkLine> workAt(String time) throws IOException {
    Files.writeString(file, "op,workspace,key," + METER + ",time\nrecord,acme,k1,700," + time);
    return new WorkFile("", ZoneOffset.UTC, slacksMs).read(file);
  }

  private List<LoggedChange> roughReplacement() throws IOException {
    Files.writeString(
        file,
        "op,workspace,name,limit,period,replace,version,time\nput,acme,%s,5000,year,true,%d,%s"
            .formatted(METER, changes.getLast().version(), minuteOf(changes.getLast().timeMs())));
    return new ChangeFile("", ZoneOffset.UTC, slacksMs).read(file);
  }

  private static String minuteOf(long timeMs) {
    return TO_THE_MINUTE.format(Instant.ofEpochMilli(timeMs));
  }

  private Restore.Options options(List<WorkLine> lines, List<? extends LoggedChange> log) {
    return new Restore.Options(
        lines, List.of(), false, Zones.UTC_ONLY, null, log, 500, false, 0, null, slacksMs);
  }
}
