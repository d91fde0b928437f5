package io.tallyhall.cli.billing;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row that names the columns of a table, whatever its separator and title rows.
 *
 * @param line counted from 1
 * @param names empty for a column without one
 */
record CsvHeader(CsvColumns columns, int line, String separator, List<String> names) {
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
  private static final Pattern SETTING =
      Pattern.compile("(?i)\\W*(time.?zone|anchor|meter)\"?\\h*[:=,;\t|]\\W*\\w.*");

  static CsvHeader find(CsvColumns columns, List<String> lines) {
    @Nullable CsvHeader best = null;
    int most = 1;
    for (int i = 0; i < lines.size() && most < columns.required().size(); i++) {
      if (!CsvRows.isComment(lines.get(i))
          && columns.required().stream()
              .anyMatch(lines.get(i).toLowerCase(Locale.ROOT)::contains)) {
        for (String separator : SEPARATORS) {
          List<String> names = columnNames(columns, split(lines.get(i), separator));
          int known = columns.required().size() - columns.missingFrom(names).size();
          if (known > most) {
            best = new CsvHeader(columns, i + 1, separator, names);
            most = known;
          }
        }
      }
    }
    if (best == null) {
      throw new IllegalArgumentException(
          "the file is not a JSON list of %ss, and no header row names the columns %s"
              .formatted(columns.rowName(), String.join(", ", columns.required())));
    }
    best.checkNames();
    best.checkTitles(lines.subList(0, best.line - 1));
    return best;
  }

  /** Whether a later row repeats this header, as when two files were joined. */
  boolean isRepeatedBy(List<String> cells) {
    return columnNames(columns, cells).equals(names);
  }

  /** Whether a line, by itself, has what a whole row needs. */
  boolean couldBeRow(String text) {
    List<String> cells = filledCells(text);
    return cells.size() >= columns.required().size() && columns.looksLikeRow(cells);
  }

  private void checkNames() {
    for (String name : names) {
      if (columns.isRead(name, names)) {
        String objection = columns.objectionTo(name);
        if (objection != null) {
          throw problem(line, "the column " + LimitRow.quoted(name) + " " + objection);
        }
        if (Collections.frequency(names, name) > 1) {
          throw problem(line, "two columns are named " + name);
        }
      }
    }
    List<String> missing = columns.missingFrom(names);
    if (!missing.isEmpty()) {
      throw problem(line, "the column " + missing.getFirst() + " is missing");
    }
  }

  /** Title rows are skipped, so none may hold anything that was meant to be imported. */
  private void checkTitles(List<String> titles) {
    for (int i = 0; i < titles.size(); i++) {
      String title = titles.get(i);
      if (SETTING.matcher(title).matches()) {
        throw problem(i + 1, LimitRow.quoted(title) + " would apply to no row; make it a column");
      }
      if (!CsvRows.isComment(title) && columns.looksLikeRow(filledCells(title))) {
        throw problem(
            i + 1,
            "%s looks like a %s, but is above the header on line %d; put the header first"
                .formatted(LimitRow.quoted(title), columns.rowName(), line));
      }
    }
  }

  /** A quick split, so a quoted separator may shift the cells. */
  private List<String> filledCells(String text) {
    return split(text, separator).stream().filter(it -> !it.isEmpty()).toList();
  }

  private static IllegalArgumentException problem(int line, String text) {
    return new IllegalArgumentException("line " + line + ": " + text);
  }

  private static List<String> split(String text, String separator) {
    return Stream.of(text.replace("\"", "").split(Pattern.quote(separator), -1))
        .map(Cells::trim)
        .toList();
  }

  private static List<String> columnNames(CsvColumns columns, List<String> cells) {
    return cells.stream()
        .map(cell -> Cells.trim(cell).toLowerCase(Locale.ROOT).replace("\"", ""))
        .map(columns::canonical)
        .toList();
  }
}
