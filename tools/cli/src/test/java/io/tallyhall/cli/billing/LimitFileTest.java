package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
          w,t,1,000,day,             | period
          w,t,1.23457E+11,day        | rounded
          1.23457E+11,t,1,day        | format the column as text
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

  @Test
  void theThousandsMarkSettlesADoubt() {
    assertThat(LimitFile.parse(HEADER + "w,t,1.000,day", ".").getFirst().limit()).isEqualTo(1_000);
  }

  @Test
  void anAnchorWithoutAnOffsetIsLocal() {
    String text =
        "workspace,name,limit,period,time_zone,anchor\nw,t,1,month,Europe/Paris,2027-01-31";
    assertThat(LimitFile.parse(text, "").getFirst().toFields())
        .containsEntry("anchor", "2027-01-30T23:00:00Z");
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
