package io.tallyhall.cli.billing;

import java.io.CharArrayReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads the rows of a table that a spreadsheet or an editor saved. */
final class CsvRows {
  /** Without the space, the mark could be the start of a workspace's name. */
  private static final Pattern COMMENT = Pattern.compile("\\h*(#+|//) .*");

  private static final Pattern MARKED = Pattern.compile("\\h*(#|//).*");

  /** Empty rows, and the rules and fences of a table in Markdown. */
  private static final Pattern DECORATION = Pattern.compile("[-=+|:,;\"\\h]*|```\\w*");

  private final CsvHeader header;

  private CsvRows(CsvHeader header) {
    this.header = header;
  }

  static List<FileEntry> entries(CsvColumns columns, String text) {
    // Joined files keep their byte-order marks, which would hide a quotation mark from the parser.
    List<String> lines =
        text.lines().map(line -> line.startsWith("\uFEFF") ? line.substring(1) : line).toList();
    return new CsvRows(CsvHeader.find(columns, lines)).rows(lines);
  }

  static boolean isComment(String line) {
    return COMMENT.matcher(line).matches();
  }

  private List<FileEntry> rows(List<String> lines) {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(header.separator())
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(true)
            .get();
    List<String> body = lines.subList(header.line(), lines.size());
    char[] text = String.join("\n", body).toCharArray();
    List<FileEntry> entries = new ArrayList<>();
    // A quotation mark in a comment must not swallow the rows after it, so no parser sees one.
    for (int index = 0, offset = 0; index < body.size(); ) {
      int next =
          isComment(body.get(index))
              ? passComment(body.get(index), index, entries)
              : readUpToComment(format, text, offset, body, index, entries);
      for (; index < next; index++) {
        offset += body.get(index).length() + 1;
      }
    }
    return entries;
  }

  /** A key or a note may well begin with the mark. Returns the next line's index. */
  private int passComment(String line, int index, List<FileEntry> entries) {
    String first = column(0);
    boolean takesAnyText =
        first.equals("key")
            || LimitRow.NOTES.contains(first)
            || !header.columns().isRead(first, header.names());
    int cells = line.split(Pattern.quote(header.separator()), -1).length;
    if (takesAnyText && cells >= header.columns().required().size()) {
      entries.add(
          new FileEntry(
              place(index),
              () -> {
                throw LimitRow.bad(
                    "row", line, "could be a comment; quote its first cell, or delete the line");
              }));
    }
    return index + 1;
  }

  /** Returns the index of the first line that it did not read. */
  private int readUpToComment(
      CSVFormat format,
      char[] text,
      int offset,
      List<String> body,
      int first,
      List<FileEntry> entries) {
    int index = first;
    try (CSVParser parser =
        CSVParser.parse(new CharArrayReader(text, offset, text.length - offset), format)) {
      for (CSVRecord record : parser) {
        List<String> cells = record.toList();
        int next = first + (int) parser.getCurrentLineNumber();
        List<String> lines = body.subList(index, next);
        if (!isSkipped(body.get(index), cells)) {
          entries.add(new FileEntry(place(index), () -> fields(lines, cells)));
        }
        index = next;
        if (index < body.size() && isComment(body.get(index))) {
          return index;
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException(
          place(index) + ": a quotation mark is not closed, or has text after it", e);
    }
    return body.size();
  }

  private String place(int index) {
    return "line " + (header.line() + index + 1);
  }

  private boolean isSkipped(String line, List<String> cells) {
    long filled = cells.stream().filter(cell -> !Cells.trim(cell).isEmpty()).count();
    boolean oneLine = cells.stream().noneMatch(cell -> cell.contains("\n"));
    return filled == 0
        || header.isRepeatedBy(cells)
        || (oneLine && DECORATION.matcher(line).matches())
        || (oneLine && filled == 1 && MARKED.matcher(line).matches());
  }

  /** Two stray quotation marks make one row of all the lines between them. */
  private void checkIsOneRow(List<String> lines) {
    List<String> rows = lines.stream().filter(header::couldBeRow).toList();
    if (rows.size() > 1) {
      throw LimitRow.bad(
          "line",
          rows.get(1),
          "looks like a row, but is inside this row's quotation marks; remove a stray mark, or put the cell on one line");
    }
  }

  private Map<String, String> fields(List<String> lines, List<String> cells) {
    if (lines.size() > 1) {
      checkIsOneRow(lines);
    }
    String line = lines.getFirst();
    for (int i = 0; i + 1 < cells.size() && header.separator().equals(","); i++) {
      if (header.columns().isAmount(column(i), header.names())
          && !isQuotedApart(line, cells.get(i), cells.get(i + 1))) {
        checkAmountIsOneCell(cells, i + 1);
      }
    }
    Map<String, String> fields = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      String column = column(i);
      String cell = Cells.trim(cells.get(i));
      if (!column.isEmpty() && !header.columns().isRead(column, header.names())) {
        continue;
      }
      if (header.columns().isFreeText(column)
          && cell.startsWith("'")
          && isPaddedOutsideQuotes(line, cell)) {
        throw LimitRow.bad(
            column, cell, "ends in a space; remove it, or quote the cell to keep it");
      } else if (!column.isEmpty()) {
        fields.put(
            column, header.columns().isFreeText(column) ? Cells.read(column, cells.get(i)) : cell);
      } else if (!cell.isEmpty()) {
        throw LimitRow.bad(
            "cell",
            cell,
            "is under no column name; name the column, or quote a value that holds the separator");
      }
    }
    if (MARKED.matcher(line).matches()) {
      throw LimitRow.bad(
          "cell",
          cells.getFirst(),
          "could be a name or a comment; put ' in front of a name, or a space after a comment's mark");
    }
    return fields;
  }

  /** The parser drops such spaces, though after an apostrophe they may be part of the name. */
  private boolean isPaddedOutsideQuotes(String line, String cell) {
    return Pattern.compile(Pattern.quote(cell) + " +(" + Pattern.quote(header.separator()) + "|$)")
        .matcher(line)
        .find();
  }

  private static boolean isQuotedApart(String line, String cell, String next) {
    return line.contains(cell + "\"," + next)
        || line.contains(cell + ",\"" + next)
        || line.contains(cell + "\",\"" + next);
  }

  /** An unquoted 5,000 is two cells, and a meter or a note would accept the second. */
  private void checkAmountIsOneCell(List<String> cells, int next) {
    String joined = cells.get(next - 1) + "," + cells.get(next);
    boolean optional =
        !header.columns().required().contains(column(next))
            && !header.columns().mayFollowAnAmount(column(next), header.names());
    if (joined.matches("[1-9]\\d{0,2},\\d{3}(\\.\\d+)?")
        && (optional || cells.size() > header.names().size() || cells.get(next).startsWith("0"))) {
      throw LimitRow.bad(
          column(next - 1),
          joined,
          "was split at its comma; write digits only, or quote two that are meant apart");
    }
  }

  private String column(int index) {
    return index < header.names().size() ? header.names().get(index) : "";
  }
}
