package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recording work, changing plans and invoicing, from the command line. */
class BillingCommandsTest {
  @TempDir static Path dir;
  private static ProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = ProcessCluster.start(dir.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void workBeyondTheLimitIsExportedAsOverage() {
    run("limits set over work 100 --period lifetime").ok();
    assertThat(run("record over job work=130").ok())
        .containsPattern("committed +work=130 +work=30");
    assertThat(run("lookup over job").ok())
        .containsPattern("BILLED.*\\R+allowed +work=130 +work=130 +work +work=30 ");
    assertThat(run("record over job work=130").ok()).contains("REPLAYED");
    assertThat(run("record over job work=1 work=2").err()).contains("each meter once");

    assertThat(run("usage over").ok()).containsPattern("100 +100 +0 +0 +30 ");
    assertThat(run("export --name work").ok())
        .contains("\"overage\"")
        .endsWith(",30,0" + ",\"\"".repeat(5) + "\r\n");
  }

  @Test
  void aSubjectHasItsOwnCounterAndSize() {
    run("limits set teams calls 10 --period lifetime --per subject").ok();
    assertThat(run("record teams a calls=1").err()).contains("subject is required");
    run("record teams a calls=8 --subject ..ann/..").ok();
    assertThat(run("reserve teams b calls=8 --subject ..ann/..").err()).contains("denied");
    run("subjects set teams ..ann/.. calls 20").ok();
    run("reserve teams c calls=8 --ttl-ms 3600000 --subject ..ann/..").ok();
    assertThat(run("subjects usage teams ..ann/..").ok()).containsPattern("20 +8 +8 +4 ");
    run("release teams c").ok();
    run("subjects unset teams ..ann/.. calls").ok();
    assertThat(run("subjects list teams").ok()).containsPattern("ann.* 10 +8 +0 +2 ");
  }

  @Test
  void overridesAreImportedFromAWholeFileOrNotAtAll() throws IOException {
    run("limits set keys each 10 --period lifetime --per member").ok();
    StringBuilder rows = new StringBuilder("subject,member,name,limit\n");
    for (int i = 0; i < 300; i++) {
      rows.append("team%d,key%d,each,%d\n".formatted(i % 260, i, i));
    }
    for (String bad : List.of("ann,a,each,", "ann,a,typo,1", "ann,,each,1", "team0,key0,each,1")) {
      assertThat(run("subjects import keys " + file(rows + bad)).err())
          .contains("nothing was imported", "line 302");
    }
    assertThat(run("subjects members keys team1 --json").json().path("members")).isEmpty();

    assertThat(run("subjects import keys " + file(rows.toString())).ok()).contains("300");
    run("subjects import keys " + file("subject,member,name,limit\nteam1,key1,each,unset")).ok();
    run("record keys a each=8 --subject team1 --member key1").ok();
    assertThat(run("subjects members keys team1").ok())
        .containsPattern("key261 +each +each +261 +261 +0 ")
        .containsPattern("key1 +each +each +10 +(- +)?8 ");
  }

  @Test
  void slidingAndConcurrentLimitsAreSetAndRead() {
    assertThat(run("limits set rated rate 5 --period hour --every 5 --sliding").ok())
        .containsPattern("hour +5 +yes");
    assertThat(run("limits set rated long 5 --period month --sliding").err())
        .contains("up to a week");
    run("limits set rated streams 1 --period concurrent").ok();
    run("reserve rated a rate=3 streams=1 --ttl-ms 3600000").ok();
    assertThat(run("reserve rated b streams=1").err()).contains("limit=streams");
    run("commit rated a rate=2 streams=1").ok();

    assertThat(run("usage rated").ok())
        .containsPattern("rate +5 +- +2 +0 +3 ")
        .containsPattern("streams +1 +0 +- +0 +1 ");
  }

  @Test
  void onlyTheOwnerOfAnOpenHoldMayGoOn() {
    run("limits set shared gpu 100 --period lifetime").ok();
    String reserve = "reserve shared job gpu=60 --ttl-ms 3600000 --owner ";
    run(reserve + "a").ok();
    run(reserve + "a").ok();
    assertThat(run(reserve + "b").err()).contains("conflict");
    assertThat(run("reserve shared next gpu=60").err()).contains("denied", "limit=gpu");
    assertThat(run("commit shared job gpu=50").ok()).containsPattern("committed +gpu=50");
    assertThat(run(reserve + "a").code()).isEqualTo(1);
    assertThat(run("release shared unused").ok()).contains("released");
  }

  @Test
  void aPeriodChangesOnlyWithReplace() throws IOException {
    run("limits set mover seats 5 --period day").ok();
    assertThat(run("limits set mover seats 5 --period week").err())
        .contains("conflict", "period day, not week", "counts from zero");
    assertThat(run("limits set mover seats 5 --period week --replace").ok()).contains("week");
    String header = "workspace,name,limit,period,replace\n";
    run("limits import " + file(header + "mover,seats,5,month,yes")).ok();
    Path yearly = file(header + "mover,seats,5,year,");
    assertThat(run("limits import " + yearly).code()).isEqualTo(1);
    run("limits import --replace " + yearly).ok();
    assertThat(run("limits list mover").ok()).contains("year");
  }

  @Test
  void exportedLimitsImportAsTheyWere() throws IOException {
    run("limits set 00123 calls 9007199254740991 --period month --anchor 2026-03-01T00:00+01:00")
        .ok();
    run("limits set =Zoë 1.0 0 --period week --meter none --time-zone Asia/Tokyo").ok();
    run("limits set emptied calls 1 --period day").ok();
    run("limits delete emptied calls").ok();
    CommandResult json = run("limits export --json");
    assertThat(json.ok()).contains("00123", "+01:00", "=Zoë").doesNotContain("emptied");

    for (String text : List.of(run("limits export").ok(), json.out())) {
      assertThat(run("limits import --dry-run --json " + file(text)).json()).isEqualTo(json.json());
      run("limits import " + file(text)).ok();
    }
  }

  @Test
  void importingAnExportEndsLaterOptions() throws IOException {
    run("limits set undone calls 5 --period month").ok();
    String before = run("limits export").ok();
    String header = "workspace,name,limit,period,rollover,alert_at\n";

    for (String text : List.of(before, run("limits export --json").ok())) {
      run("limits import " + file(header + "undone,calls,9,month,5000,80")).ok();
      run("limits import " + file(text)).ok();
      assertThat(run("limits export").ok()).isEqualTo(before);
    }
  }

  @Test
  void aWindowIsExportedOnlyIfItIsKeptAndFinal() throws Exception {
    run("limits set london tokens 5 --period month --time-zone Europe/London").ok();
    run("limits set london rpm 5 --period minute").ok();
    LocalDate end = LocalDate.now(ZoneOffset.UTC).minusMonths(1).withDayOfMonth(15);
    String year = "export --json --ended-between " + end.minusYears(1) + " " + end;

    assertThat(run(year).json().path("usage")).as("rows before any limit was made").isEmpty();
    assertFails(year + " --name tokns", "no workspace has a limit named");
    assertFails("export --ended-between " + end + " " + end.plusYears(1), "has not ended");
    assertFails(
        "export --name tokens --ended-between " + end + " " + end.plusYears(1), "has not ended");
    assertThat(run("export --ended-between " + end + " " + end).code()).isEqualTo(2);

    run("limits set annual support 5 --period year").ok();
    assertFails("export --name support --require-final", "annual: support is not final yet");
    run("limits set annual licences 5 --period lifetime").ok();
    assertFails("export --name licences --require-final", "--name picks");
  }

  @Test
  void aWindowThatHasNotEndedIsRefusedThoughNoKnownPeriodEndsInIt() {
    run("limits set early storage 5 --period lifetime").ok();
    Instant tomorrow = Instant.now().plus(1, ChronoUnit.DAYS);

    assertFails("export --name storage --ended-between 2020-01-03 " + tomorrow, "has not ended");
  }

  @Test
  void aWorkspaceWithAnOpenHoldIsSetAsideAndLaterExportedAlone() throws Exception {
    Instant reset =
        beforeAReset(
            anchor -> {
              for (String workspace : List.of("prompt", "slow")) {
                run("limits set %s jobs 9 --period day --replace --anchor %s"
                        .formatted(workspace, anchor))
                    .ok();
              }
              run("reserve slow %s jobs=1 --ttl-ms 3600000".formatted(anchor)).ok();
            });
    String export =
        "export --json --name jobs --period day,month --ended-between %s %s"
            .formatted(reset, reset.plusMillis(1));
    ProcessCluster.await("the window has ended", () -> run(export).err().contains("not ready: 1"));
    assertFails(export, "--set-aside FILE");

    Path rest = dir.resolve("rest.json");
    assertThat(run(export + " --set-aside " + rest).json().findValuesAsText("workspace"))
        .containsExactly("prompt");
    assertThat(run(export + " --set-aside " + rest).err()).contains("exists");
    assertFails(export + " --only " + rest, "slow: jobs is not final yet");
    assertThat(run("export --ended-between 2020-01-03 2020-02-03 --only " + rest).err())
        .contains("is the rest of an export with");
    for (String other : List.of(export.replace("jobs", "x"), export.replace("day,", ""))) {
      assertThat(run(other + " --only " + rest).err()).contains("--name jobs --period day,month");
    }

    run("commit slow " + reset).ok();
    ProcessCluster.await("the hold's period is final", () -> run(export).code() == 0);
    JsonNode late = run(export + " --only " + rest).json();
    assertThat(late.findValuesAsText("workspace")).containsExactly("slow");
    assertThat(late.findValuesAsText("used")).containsExactly("1");
    assertThat(run(export.replace("day,month", "month")).json().path("usage")).isEmpty();
  }

  @Test
  void aNewLimitIsInvoicedFromThePeriodInWhichItWasMade() throws Exception {
    Instant reset =
        beforeAReset(
            anchor ->
                run("limits set newcomer pages 5 --period day --replace --anchor " + anchor).ok());
    String export = "export --json --name pages ";
    String invoice = export + "--ended-between 2020-01-03 " + reset.plusSeconds(1);
    ProcessCluster.await("the first period is final", () -> run(invoice).code() == 0);

    JsonNode rows = run(invoice).json().path("usage");
    assertThat(rows.findValuesAsText("period_end")).containsExactly(reset.toString());
    String at = export + "--require-final --at ";
    assertThat(run(at + reset.minusSeconds(1)).json().path("usage")).isEqualTo(rows);
    assertThat(run(at + reset.minus(2, ChronoUnit.DAYS)).json().path("usage")).isEmpty();
    assertFails("export --name pgaes --at " + reset.minusSeconds(60), "--name");
  }

  /** On a slow machine the first reset may pass before the limit is made. */
  private static Instant beforeAReset(Consumer<Instant> putLimitsAnchoredAt) {
    for (int seconds = 2; ; seconds *= 2) {
      Instant reset = Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS);
      putLimitsAnchoredAt.accept(reset);
      if (Instant.now().plusMillis(500).isBefore(reset)) {
        return reset;
      }
    }
  }

  private static void assertFails(String line, String cause) {
    CommandResult run = run(line);
    assertThat(run).extracting(CommandResult::code, CommandResult::out).containsExactly(1, "");
    assertThat(run.err()).contains(cause);
  }

  private static Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "limits", ""), text);
  }

  private static CommandResult run(String line) {
    return CommandResult.against(cluster.url(0), line);
  }
}
