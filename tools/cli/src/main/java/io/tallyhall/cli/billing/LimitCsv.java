package io.tallyhall.cli.billing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Finds the table in a file that a spreadsheet saved, whatever its separator and title rows. */
final class LimitCsv {
  private static final int MAX_TITLE_LINES = 50;
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");

  /** Spaces, the non-breaking and zero-width kinds too, come along when a cell is pasted. */
  private static final Pattern PADDING = Pattern.compile("^[\\h\u200B]+|[\\h\u200B]+$");

  private LimitCsv() {}

  static List<LimitFile.Entry> entries(String text) {
    List<String> lines = text.lines().toList();
    for (int i = 0; i < Math.min(lines.size(), MAX_TITLE_LINES); i++) {
      for (String separator : SEPARATORS) {
        List<String> names =
            Stream.of(lines.get(i).replace("\"", "").split(Pattern.quote(separator), -1))
                .map(LimitCsv::columnName)
                .toList();
        if (names.stream().filter(LimitRow.REQUIRED::contains).count() >= 2) {
          checkHeader(names, i + 1);
          return rows(
              String.join("\n", lines.subList(i + 1, lines.size())), separator, names, i + 1);
        }
      }
    }
    throw new IllegalArgumentException(
        "no header row names the columns " + String.join(", ", LimitRow.REQUIRED));
  }

  /** An unknown column is refused, so that a misspelt time zone cannot become UTC. */
  private static void checkHeader(List<String> names, int line) {
    for (String name : names) {
      if (!name.isEmpty() && !LimitRow.FIELDS.contains(name)) {
        throw new IllegalArgumentException(
            "line %d: the column %s is not one of %s; rename or delete it"
                .formatted(line, LimitRow.quoted(name), String.join(", ", LimitRow.FIELDS)));
      }
      if (!name.isEmpty() && Collections.frequency(names, name) > 1) {
        throw new IllegalArgumentException("line " + line + ": two columns are named " + name);
      }
    }
    for (String required : LimitRow.REQUIRED) {
      if (!names.contains(required)) {
        throw new IllegalArgumentException(
            "line " + line + ": the column " + required + " is missing");
      }
    }
  }

  private static List<LimitFile.Entry> rows(
      String body, String separator, List<String> names, int headerLine) {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(separator)
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(true)
            .get();
    List<LimitFile.Entry> entries = new ArrayList<>();
    long line = headerLine + 1L;
    try (CSVParser parser = CSVParser.parse(body, format)) {
      for (CSVRecord record : parser) {
        List<String> cells = record.stream().map(LimitCsv::trim).toList();
        if (!cells.stream().allMatch(String::isEmpty)) {
          entries.add(new LimitFile.Entry("line " + line, () -> fields(names, cells)));
        }
        line = headerLine + parser.getCurrentLineNumber() + 1;
      }
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException(
          "line " + line + ": a quotation mark is not closed, or has text after it", e);
    }
    return entries;
  }

  private static Map<String, String> fields(List<String> names, List<String> cells) {
    Map<String, String> fields = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (i < names.size() && !names.get(i).isEmpty()) {
        fields.put(names.get(i), cell);
      } else if (!cell.isEmpty()) {
        throw LimitRow.bad(
            "cell",
            cell,
            "is under no column name; name the column, or quote a value that holds the separator");
      }
    }
    String workspace = fields.getOrDefault("workspace", "");
    if (LimitRow.SCIENTIFIC.matcher(workspace).matches()) {
      throw LimitRow.bad(
          "workspace",
          workspace,
          "is a number rounded by a spreadsheet; format the column as text");
    }
    return fields;
  }

  private static String columnName(String cell) {
    return trim(cell).toLowerCase(Locale.ROOT).replaceAll("[\\h-]", "_");
  }

  private static String trim(String cell) {
    return PADDING.matcher(cell).replaceAll("");
  }
}
