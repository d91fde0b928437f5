package io.tallyhall.cli.billing;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** Writes usage for a spreadsheet or a billing system. */
public final class UsageCsv {
  private static final List<String> COLUMNS =
      List.of(
          "workspace",
          "name",
          "meter",
          "period_start",
          "period_end",
          "limit",
          "used",
          "held",
          "remaining",
          "final",
          "deleted");

  /** An apostrophe is escaped too, so that dropping the first one always gives the text back. */
  private static final Pattern FORMULA_START =
      Pattern.compile("'|[\\s\\h]*[=+@\uFF1D\uFF0B\uFF0D\uFF20-]");

  private UsageCsv() {}

  /** Text is always quoted, so it stays one cell whichever separator the reader expects. */
  public static void write(Iterable<JsonNode> rows, Appendable out) throws IOException {
    CSVPrinter csv =
        CSVFormat.DEFAULT.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get().print(out);
    csv.printRecord(COLUMNS);
    for (JsonNode row : rows) {
      csv.printRecord(COLUMNS.stream().map(column -> cell(row.path(column))).toList());
    }
  }

  private static Object cell(JsonNode value) {
    if (value.isNumber()) {
      return value.numberValue();
    }
    String text = value.asText("");
    return FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
  }
}
