package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitFileTest {
  private static final String HEADER = "workspace,name,limit,period,anchor\n";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workspace,name,limit,period\nçà,tokens,5000000,month",
        "\uFEFFworkspace;name;limit;period\r\nçà;tokens;5.000.000,00;month\r\n;;;\r\n",
        "sep=;\nPlans, \"2027\n\nPeriod;Workspace ;Name;LIMIT;Time Zone;\nMonth;çà\u00A0;tokens;5 000 000;UTC;",
        "\"workspace\",\"name\",\"limit\",\"period\"\r\"çà\", tokens, \"5,000,000\", month\r",
        "\tworkspace\tname\tlimit\tperiod\n\tçà\ttokens\t5000000.0\tmonth",
        "[Draft] Plans\n# old,tokens,5,month\nworkspace,name,limit,period,Notes\n#todo\n# a, \"b\nçà,tokens,\"50,00,000\",Monthly,\"two\nlines\"\n# gone,tokens,5,month",
        "workspace,name,limit,period,notes\n# \"\nçà,tokens,5000000,month,\"Ticket\n# 4711\"\n# a\n# b\n",
        "notes,workspace,name,limit,period\n# Plans\n\"# 4711\",çà,tokens,5000000,month",
        "workspace,name,limit,period,TimeZone\n\uFEFFworkspace,name,limit,period,TimeZone\n=\"çà\",tokens,５００００００,month",
        "workspace,name,limit,period\n\uFEFF\"çà\",tokens,5000000,month",
        "workspace,notes,name,limit,period\nçà,\"two\nlines\",tokens,5000000,month",
        "```\n| workspace | name | limit | period |\n|---|---|--:|---|\n| çà | tokens | 5’000’000 | month |\n```",
        "// Plans\n[{\"workspace\": \"çà\", \"name\": \"tokens\", \"limit\": 5000000, \"period\": \"month\", \"note\": 1,},]",
        "{\"workspace\": \"çà\", \"name\": \"tokens\", \"limit\": \"5000000.0000\", \"period\": \"month\"}\n",
        "[{\"workspace\": \"çà\", \"name\": \"tokens\", \"limit\": 5e6, \"period\": \"month\", \"anchor\": null}]",
        "{\"limits\": [{\"workspace\": \"çà\", \"name\": \"tokens\", \"limit\": 5000000, \"period\": \"month\"}]}"
      })
  void aSavedFileReadsLikeACleanOne(String text) throws IOException {
    assertThat(LimitFile.read(Files.writeString(folder.resolve("limits"), text), ""))
        .singleElement()
        .extracting(LimitRow::workspace, LimitRow::name, LimitRow::limit, LimitRow::spec)
        .containsExactly("çà", "tokens", 5_000_000L, LimitSpec.of("tokens", PeriodKind.MONTH));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          w,t,"1,000",day            | --thousands
          w,t,1.000,day              | --thousands
          w,t,"100,0000",day         | group of digits
          w,t,"1,00000",day          | group of digits
          w,t,1.0000,day             | group of digits
          w,t,1,000,day,             | split at its comma
          w,t,1.23457E+11,day        | rounded
          1.23457E+11,t,1,day        | format the column as text
          "#N/A",t,1,day             | error value
          #WERT!,t,1,day             | error value
          NULL,t,1,day               | missing value
          12345.0,t,1,day            | gained a decimal
          Zo\uFFFD,t,1,day           | lost a letter
          #gone,t,1,day              | a name or a comment
          w,t,"1.00,000",day         | whole number
          w,t,10⁶,day                | whole number
          w,t,1,day,2027-02-30       | must be a date
          w,t,1,day,31/01/27         | must be a date
          w,t,1,day,46085            | must be a date
          w,t,1,day,2027-01-31 9:00 CST | must be a date
          w,t,1.5,day                | whole number
          w,t,-1,day                 | whole number
          w,t,9007199254740992,day   | at most
          w,t,1,day,01/02/2027       | year first
          w,t,1,day,,note            | under no column
          w,t,,day                   | limit is missing
          w,Tokens,1,day             | name must match
          first,t,2,day              | the same workspace and name as line 2
          "w,t,1,day                 | quotation mark
          """)
  void aDoubtfulRowIsNamedWithItsCause(String row, String cause) {
    assertThatThrownBy(() -> LimitFile.parse(HEADER + "first,t,1,day\n\n" + row, ""))
        .hasMessageContainingAll("line 4", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          a,t,5,month/workspace,name,limit,period/z,t,5,month         | line 1: "a,t,5,month" looks like a limit
          Time zone:,Japan/workspace,name,limit,period/z,t,5,month    | would apply to no row
          workspace,name,period,limit,meter/w,t,month,5,500           | "5,500" was split
          workspace,name,period,limit,notes/w,t,month,5,500           | "5,500" was split
          name,period,limit,workspace,meter/t,month,5,500,acme,       | "5,500" was split
          workspace,name,limit,period,meter/w,t,5,month,None          | missing value
          workspace,name,limit,period,time_zone/w,t,5,month,Japn      | IANA zone
          notes,workspace,name,limit,period/# 4711,w,t,5,month        | could be a comment
          workspace,name,limit,period,notes/a,t,5,day,"/b,t,5,day,"   | stray mark
          workspace,name,limit,period,notes/a,t,5,day,"x/b,t,5,day,7" | stray mark
          workspace,notes,name,limit,period/a,",t,5,day/b,",t,9,day   | stray mark
          workspace,name,limit,period/'w ,t,5,month                   | ends in a space
          workspace,name,limit,period,replace/w,t,5,month,maybe       | true or false
          {"time_zone": "Japan", "limits": []}                        | would apply to none
          [{"workspace": 1e3, "name": "t", "limit": 5, "period": "day"}] | must be text
          """)
  void aDoubtfulFileIsRefusedWithItsCause(String lines, String cause) {
    assertThatThrownBy(() -> LimitFile.parse(lines.replace('/', '\n'), ""))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027/01/31 9:00",
        "2027.1.31 09:00:00 UTC",
        "2027-01-31t09:00:00.000z",
        "2027-01-31 10:00:00+01",
        "2027-01-31 04:00:00 -0500",
        "31.01.2027 09:00",
        "1/31/2027 9:00:00\u202FAM",
        "31-Jan-2027 09:00",
        "January 31, 2027, 10:00 am GMT+1"
      })
  void anAnchorWithOneMeaningIsRead(String anchor) {
    assertThat(LimitFile.parse(HEADER + "w,t,1,day,\"" + anchor + '"', "").getFirst().spec())
        .extracting("anchorMs", "timeZone")
        .containsExactly(Instant.parse("2027-01-31T09:00:00Z").toEpochMilli(), "UTC");
  }

  @Test
  void anAnchorWithNoZoneKeepsItsDayOfTheMonth() {
    assertThat(
            LimitFile.parse(HEADER + "w,t,1,month,2026-03-01T00:00:00+01:00", "")
                .getFirst()
                .toFields(null))
        .containsEntry("anchor", "2026-03-01T00:00:00+01:00")
        .doesNotContainKey("time_zone");
  }

  @ParameterizedTest
  @CsvSource({
    "rollover,notes",
    "alert_below,notes",
    "rollover,alert_below",
    "every,rollover",
    "rollover,every"
  })
  void noAmountIsSplitAtItsComma(String first, String second) {
    String header = "workspace,name,limit,period,%s,%s\n".formatted(first, second);
    assertThatThrownBy(() -> LimitFile.parse(header + "w,t,9,day,25,500", ""))
        .hasMessageContaining("split at its comma");
    assertThat(LimitFile.parse(header + "w,t,9,day,\"25\",\"500\"", "")).hasSize(1);
  }

  @Test
  void anExportsAmountsMayStandSideBySide() {
    String export = String.join(",", LimitRow.DEFINITION) + "\nw,t,9,day,,,,,,,,,25,500";
    assertThat(LimitFile.parse(export, "").getFirst().toFields(null))
        .containsEntry("rollover", 25L)
        .containsEntry("alert_below", 500L);
  }

  @Test
  void anAnchorThatTheClocksSkipIsRefused() {
    String text =
        "workspace,name,limit,period,time_zone,anchor\nw,t,1,month,Europe/Paris,2025-03-30 02:30";
    assertThatThrownBy(() -> LimitFile.parse(text, ""))
        .hasMessageContaining("skipped by the clocks");
  }

  @Test
  void theThousandsMarkSettlesADoubt() {
    assertThat(LimitFile.parse(HEADER + "w,t,1.000,day", ".").getFirst().limit()).isEqualTo(1_000);
  }

  @Test
  void anAnchorWithoutAnOffsetIsLocal() {
    String text =
        "workspace,name,limit,period,time_zone,anchor\nw,t,1,month,Europe/Paris,2027-01-31";
    assertThat(LimitFile.parse(text, "").getFirst().toFields(null))
        .containsEntry("anchor", "2027-01-30T23:00:00Z");
  }

  @Test
  void aCommentIsNoHeaderAndANoteMayHaveLines() {
    String text =
        """
        # Columns, in any order: meter, workspace, name, limit, period
        workspace,name,limit,period,notes
        w,t,1,day,"Was 500
        per month, until May"
        """;
    assertThat(LimitFile.parse(text, "")).hasSize(1);
  }

  @Test
  void aTimeMayHaveAnyNumberOfFractionDigits() {
    for (int digits = 1; digits <= 12; digits++) {
      String time = "2027-01-31T09:00:05." + "5".concat("0".repeat(digits - 1)) + "Z";
      assertThat(WrittenTime.parse("time", time).time()).hasToString("09:00:05.500");
    }
  }

  @Test
  void aMisspeltColumnIsNotIgnored() {
    assertThatThrownBy(
            () -> LimitFile.parse("workspace,name,limit,period,timezon\nw,t,1,day,Asia/Tokyo", ""))
        .hasMessageContaining("timezon");
  }

  @Test
  void anotherEncodingIsNamedRatherThanMisread() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("limits"), HEADER + "çà,t,1,day", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> LimitFile.read(file, "")).hasMessageContaining("CSV UTF-8");
  }
}
