package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageCsvTest {
  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", "  =1", "\uFF1D1", "'=1"})
  void textThatCouldBeAFormulaGetsAnApostrophe(String workspace) throws IOException {
    assertThat(firstRow(workspace)).startsWith("\"'" + workspace + "\",");
  }

  @Test
  void otherTextIsQuotedAndNumbersAreExact() throws IOException {
    assertThat(firstRow("a;=1,\"b\""))
        .startsWith("\"a;=1,\"\"b\"\"\",")
        .contains(",9007199254740991,");
  }

  private static String firstRow(String workspace) throws IOException {
    StringBuilder csv = new StringBuilder();
    UsageCsv.write(
        List.of(
            JsonNodeFactory.instance
                .objectNode()
                .put("workspace", workspace)
                .put("used", Rules.MAX_AMOUNT)),
        csv);
    return csv.toString().lines().toList().get(1);
  }
}
