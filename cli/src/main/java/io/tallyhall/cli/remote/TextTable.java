package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints JSON objects as aligned columns, numbers to the right. */
final class TextTable {
  private TextTable() {}

  /** A field that no row has gets no column. */
  static void print(PrintWriter out, Iterable<JsonNode> objects, String... fields) {
    List<JsonNode> rows = new ArrayList<>();
    objects.forEach(rows::add);
    if (rows.isEmpty()) {
      out.println("none");
      return;
    }
    List<StringBuilder> lines =
        Stream.generate(StringBuilder::new).limit(rows.size() + 1L).toList();
    for (String field : fields) {
      if (rows.stream().anyMatch(row -> !isBlank(row.path(field)))) {
        addColumn(lines, rows, field);
      }
    }
    out.println(
        lines.stream()
            .map(line -> line.toString().stripTrailing())
            .collect(Collectors.joining("\n")));
  }

  private static void addColumn(List<StringBuilder> lines, List<JsonNode> rows, String field) {
    // Ids are copied into other commands, so their digits are not grouped.
    boolean figures =
        !field.equals("id")
            && !field.equals("range")
            && rows.stream().anyMatch(row -> row.path(field).isNumber());
    List<String> cells = new ArrayList<>(List.of(field.toUpperCase(Locale.ROOT)));
    for (JsonNode row : rows) {
      JsonNode value = row.path(field);
      cells.add(figures && value.isNumber() ? grouped(value.asLong()) : text(value));
    }
    int width = cells.stream().mapToInt(String::length).max().orElseThrow();
    for (int i = 0; i < cells.size(); i++) {
      String padding = " ".repeat(width - cells.get(i).length());
      lines.get(i).append(figures ? padding + cells.get(i) : cells.get(i) + padding).append("  ");
    }
  }

  static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  static String text(JsonNode value) {
    if (isBlank(value)) {
      return "-";
    }
    if (value.isBoolean()) {
      return value.asBoolean() ? "yes" : "no";
    }
    if (value.isObject()) {
      return value
          .propertyStream()
          .map(e -> e.getKey() + "=" + text(e.getValue()))
          .collect(Collectors.joining(","));
    }
    return value.isArray()
        ? value.valueStream().map(TextTable::text).collect(Collectors.joining(","))
        : value.asText();
  }

  private static boolean isBlank(JsonNode value) {
    return value.isContainerNode() ? value.isEmpty() : value.isNull() || value.asText().isEmpty();
  }
}
