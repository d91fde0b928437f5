package io.tallyhall.cli.billing;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** Writes usage or limits for a spreadsheet or a billing system. */
public final class CsvExport {
  /** New columns go last, for programs that count them. */
  public static final List<String> USAGE_COLUMNS =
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
          "deleted",
          "overage",
          "refunded",
          "from_size",
          "from_grants",
          "from_credit",
          "credit_expired",
          "credit_left");

  private CsvExport() {}

  public static void write(List<String> columns, Iterable<JsonNode> rows, Appendable out)
      throws IOException {
    write(columns, rows, JsonNode::path, out);
  }

  /** Text is always quoted, so it stays one cell whichever separator the reader expects. */
  public static <T> void write(
      List<String> columns, Iterable<T> rows, BiFunction<T, String, JsonNode> field, Appendable out)
      throws IOException {
    StringBuilder text = new StringBuilder();
    CSVPrinter csv =
        CSVFormat.DEFAULT.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get().print(text);
    csv.printRecord(columns);
    // Most texts come again and again, and testing one takes eight patterns.
    Map<String, String> escaped = new HashMap<>();
    for (T row : rows) {
      for (String column : columns) {
        csv.print(cell(field.apply(row, column), escaped));
      }
      csv.println();
    }
    // Without a byte-order mark a spreadsheet assumes a local code page, in which only ASCII is
    // safe.
    if (!escaped.keySet().stream().allMatch(StandardCharsets.US_ASCII.newEncoder()::canEncode)) {
      out.append('\uFEFF');
    }
    out.append(text);
  }

  private static Object cell(JsonNode value, Map<String, String> escaped) {
    if (value.isNumber()) {
      return value.numberValue();
    } else if (value.isArray()) {
      return value.toString();
    }
    return value.isTextual()
        ? escaped.computeIfAbsent(value.asText(), Cells::escape)
        : value.asText("");
  }
}
