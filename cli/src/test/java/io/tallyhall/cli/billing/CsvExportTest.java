package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvExportTest {
  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", "  =1", "\uFF1D1", "'=1"})
  void textThatCouldBeAFormulaGetsAnApostrophe(String workspace) throws IOException {
    assertThat(firstRow(workspace)).startsWith("\"'" + workspace + "\",");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00123",
        "123456789012",
        "1e5",
        "1.10",
        "5%",
        "1-2",
        "12:30",
        "MAR1",
        "3 May 27",
        "true",
        "#N/A",
        "# a",
        "null",
        "a ",
        "1.2E+11"
      })
  void textThatASpreadsheetOrAnImportWouldChangeComesBackWhole(String workspace)
      throws IOException {
    assertThat(firstRow(workspace)).startsWith("\"'" + workspace + "\",");
    assertThat(roundTrip(workspace)).isEqualTo(workspace);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'", "''a", "'t Hooft", "=\"a\"", "a,\"b\"", "workspace", "\uFEFFa", "東京", "---"})
  void anyOtherNameComesBackWhole(String workspace) throws IOException {
    assertThat(roundTrip(workspace)).isEqualTo(workspace);
  }

  @ParameterizedTest
  @ValueSource(strings = {"12345", "market-1", "ws_00123", "3f2a9c1e-0b7d-4c55-9a10-5e2f6d8b7a41"})
  void ordinaryNamesAreLeftAlone(String workspace) throws IOException {
    assertThat(firstRow(workspace)).startsWith("\"" + workspace + "\",");
  }

  @Test
  void onlyTextBeyondAsciiBringsAByteOrderMark() throws IOException {
    assertThat(limitsOf("Zoë")).startsWith("\uFEFF\"workspace\"");
    assertThat(limitsOf("Zoe")).startsWith("\"workspace\"");
  }

  @Test
  void otherTextIsQuotedAndNumbersAreExact() throws IOException {
    assertThat(firstRow("a;=1,\"b\""))
        .startsWith("\"a;=1,\"\"b\"\"\",")
        .contains(",9007199254740991,");
  }

  private static String roundTrip(String workspace) throws IOException {
    return LimitFile.parse(limitsOf(workspace), "").getFirst().workspace();
  }

  private static String limitsOf(String workspace) throws IOException {
    var limit =
        JsonNodeFactory.instance
            .objectNode()
            .put("workspace", workspace)
            .put("name", "t")
            .put("limit", 5)
            .put("period", "day");
    StringBuilder csv = new StringBuilder();
    CsvExport.write(LimitRow.DEFINITION, List.of(limit), csv);
    return csv.toString();
  }

  private static String firstRow(String workspace) throws IOException {
    StringBuilder csv = new StringBuilder();
    CsvExport.write(
        CsvExport.USAGE_COLUMNS,
        List.of(
            JsonNodeFactory.instance
                .objectNode()
                .put("workspace", workspace)
                .put("used", Rules.MAX_AMOUNT)),
        csv);
    return csv.toString().lines().toList().get(1);
  }
}
