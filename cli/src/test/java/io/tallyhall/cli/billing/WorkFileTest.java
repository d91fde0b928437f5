package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Labels;
import io.tallyhall.restore.WorkLine;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the samples, ` stands for a quotation mark. */
class WorkFileTest {
  private static final long TIME_MS = Instant.parse("2027-01-31T23:50:00Z").toEpochMilli();
  private static final WorkFile PLAIN = new WorkFile("", null);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{`workspace`:`acme`,`key`:`k`,`amounts`:{`tokens`:1400},`time`:`2027-01-31T23:50:00Z`}\n\n",
        "[{`workspace`:`acme`,`key`:`k`,`amounts`:{`tokens`:1400.0},`time`:1801439400000}]",
        "{`workspace`:`acme`,`key`:`k`,`tokens`:`1400`,`timestamp`:1801439400.0004}",
        "{`workspace`:`acme`,`key`:`k`,`amounts`:{`tokens`:1400},`user`:{`id`:1},`time`:1,`decided_at`:1801439400}",
        "workspace,key,tokens,time\r\nacme,k,1400,2027-02-01T00:50:00+01:00\r\n",
        "Work done\n\nKey;Workspace;Time;Tokens;Notes\nk;acme;31.01.2027 23:50 UTC;1 400;fine\n;;;;",
        "workspace,key,meter,amount,decided_at,model\nacme,k,tokens,1400,1801439400,large",
        "workspace\tkey\tamounts.tokens\tamounts.images\ttime\nacme\tk\t1400\t\t1801439400000000",
        "workspace,key,amounts,time\nacme,k,`{``tokens``: 1400}`,2027-01-31 23:50:00.000000+00"
      })
  void everyFormGivesTheSameWork(String text) {
    assertThat(PLAIN.parse("log", text.replace('`', '"')))
        .extracting(WorkLine::workspace, WorkLine::key, WorkLine::amounts, WorkLine::timeMs)
        .containsExactly(tuple("acme", "k", Amounts.of("tokens", 1400), TIME_MS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{`id`:`a1`,`type`:`chat`,`status`:200,`subjekt`:`ann`,`workspace`:`w`,`key`:`k`,`amounts`:{`t`:1},`time`:1801439400}",
        "id,type,status,subjekt,workspace,key,amounts.t,time\na1,chat,allowed,ann,w,k,1,1801439400"
      })
  void aCallersOwnFieldsAreIgnoredAndListed(String text) {
    var reader = new WorkFile("", null);

    assertThat(reader.parse("log", text.replace('`', '"')))
        .extracting(WorkLine::amounts)
        .containsExactly(Amounts.of("t", 1));
    assertThat(reader.ignored()).containsExactly("id", "status", "subjekt", "type");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      value = {
        "{`id`:`a1`,`type`:`refunded`,`workspace`:`w`,`key`:`k`,`amounts`:{`t`:1},`time`:1801439400} | a row of the feed",
        "'id,type,workspace,key,meter,amount,time\na1,billed,w,k,t,1,1801439400' | a row of the feed",
        "{`status`:`denied`,`workspace`:`w`,`key`:`k`,`amounts`:{`t`:1},`time`:1801439400} | does not bill this line",
        "'workspace,key,amounts.t,status,time\nw,k,1,refunded,1801439400' | does not bill this line"
      })
  void aFieldThatMayChangeWhatALineMeansIsRefused(String text, String message) {
    assertThatThrownBy(() -> PLAIN.parse("log", text.replace('`', '"')))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{`workspace`:`w`,`key`:`k`,`amounts`:{`t`:700},`shortfall`:{`t`:300},`time`:1801439400}",
        "workspace,key,meter,amount,shortfall,time\nw,k,t,700,300,1801439400",
        "workspace,key,amounts.t,shortfall.t,shortfall.u,time\nw,k,700,300,0,1801439400"
      })
  void everyFormGivesTheSameShortfall(String text) {
    String log = text.replace('`', '"');
    assertThat(PLAIN.parse("log", log).getFirst().shortfall()).isEqualTo(Amounts.of("t", 300));
    assertThatThrownBy(() -> PLAIN.parse("log", log.replace("300", "701")))
        .hasMessageContaining("which is all its work");
  }

  @Test
  void aDatabasesFlagsAndFlattenedLabelsAreRead() {
    String log =
        "op,workspace,key,amounts.t,labels.model,time,answered\ncommit,acme,k,7,large,1801439400,";
    for (String no : List.of("f", "FALSE", "0", "no")) {
      WorkLine line = PLAIN.parse("log", log + no).getFirst();
      assertThat(line.unanswered()).isTrue();
      assertThat(line.labels()).isEqualTo(Labels.of(Map.of("model", "large")));
    }
    assertThat(PLAIN.parse("log", log + "t").getFirst().unanswered()).isFalse();
    assertThatThrownBy(() -> PLAIN.parse("log", log + "FALSCH")).hasMessageContaining("answered");
  }

  @Test
  void aNumberUnderAnotherNameForNotesIsAMeter() {
    String log = "workspace,key,posts,comments,remark,notes,time\nw,k,1,40,2nd try,7,1801439400";
    assertThat(PLAIN.parse("log", log).getFirst().amounts().toMap())
        .containsOnly(entry("posts", 1L), entry("comments", 40L));
  }

  @Test
  void aReserveIsNoFinishedWork() {
    String log = "workspace,key,op,tokens,time\nw,k,reserve,500,1801439400";
    assertThatThrownBy(() -> PLAIN.parse("log", log))
        .hasMessageContaining("must be charge, commit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"`6`,`007`", "6,`007`", "`6`,007"})
  void quotedCellsWereNotSplitAtAComma(String cells) {
    String log = "workspace,tokens,key,time\nacme,%s,1801439400".formatted(cells.replace('`', '"'));
    assertThat(PLAIN.parse("log", log))
        .extracting(WorkLine::key, WorkLine::amounts)
        .containsExactly(tuple("007", Amounts.of("tokens", 6)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          acme,k,1400,2027-01-31 23:50        | line 2: time "2027-01-31 23:50" has no offset
          acme,k,1400,2027-01-31              | needs a time of day
          acme,k,1400,01/02/2027 10:00Z       | write it year first
          acme,k,1400,                        | time is missing
          acme,k,,1801439400                  | amounts is missing
          acme,,1,1801439400                  | key is missing
          acme,k,-1,1801439400                | whole number
          acme,k,1.400,1801439400             | --thousands
          acme,k,1,400,1801439400             | was split at its comma
          acme,1.2E+15,1,1801439400           | rounded by a spreadsheet
          """)
  void aRowThatCouldBeMisreadIsRefused(String row, String cause) {
    assertThatThrownBy(() -> PLAIN.parse("log", "workspace,key,tokens,time\n" + row))
        .hasMessageContainingAll("nothing was changed", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {`workspace`:`a`,`key`:`k`,`amounts`:{`t`:1.5},`time`:1801439400}  | whole number
          {`workspace`:`a`,`key`:`k`,`amounts`:{`t`:null},`time`:1801439400} | has no value
          {`workspace`:`a`,`key`:`k`,`amounts`:7,`time`:1801439400}          | must name its meters
          {`workspace`:`a`,`key`:`k`,`amounts`:{`t`:1},`time`:18014          | bad JSON at line 1
          workspace,key,tokens                                               | time is missing
          """)
  void aFileThatLacksSomethingIsRefused(String text, String cause) {
    assertThatThrownBy(() -> PLAIN.parse("log", text.replace('`', '"')))
        .hasMessageContaining(cause);
  }

  @Test
  void strayQuotationMarksHideNoRow() {
    String text =
        "workspace,key,tokens,time,notes\na,k,5,1801439400.125,\"\nb,k,7,1801439400.125,\"";
    assertThatThrownBy(() -> PLAIN.parse("log", text)).hasMessageContaining("stray mark");
  }

  @Test
  void optionsSettleWhatTheFileLeavesOpen() {
    WorkFile german = new WorkFile(".", ZoneId.of("Europe/Berlin"));
    String header = "workspace;key;tokens;time\n";
    assertThat(german.parse("log", header + "acme;k;1.400;2027-02-01 00:50"))
        .extracting(WorkLine::amounts, WorkLine::timeMs)
        .containsExactly(tuple(Amounts.of("tokens", 1400), TIME_MS));
    assertThatThrownBy(() -> german.parse("log", header + "acme;k;1;2027-10-31 02:30"))
        .hasMessageContaining("skipped or repeated");
  }
}
