package io.tallyhall.cli.billing;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row that names the columns of a file of limits, whatever its separator and title rows.
 *
 * @param line counted from 1
 * @param names empty for a column without one
 */
record CsvHeader(int line, String separator, List<String> names) {
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
  private static final Pattern COLUMN_WORD = Pattern.compile("(?i)workspace|name|limit|period");
  private static final Pattern SETTING =
      Pattern.compile("(?i)\\W*(time.?zone|anchor|meter)\"?\\h*[:=,;\t|]\\W*\\w.*");

  static CsvHeader find(List<String> lines) {
    @Nullable CsvHeader best = null;
    long most = 1;
    for (int i = 0; i < lines.size() && most < LimitRow.REQUIRED.size(); i++) {
      if (COLUMN_WORD.matcher(lines.get(i)).find()) {
        for (String separator : SEPARATORS) {
          List<String> names = columnNames(split(lines.get(i), separator));
          long known = LimitRow.REQUIRED.stream().filter(names::contains).count();
          if (known > most) {
            best = new CsvHeader(i + 1, separator, names);
            most = known;
          }
        }
      }
    }
    if (best == null) {
      throw new IllegalArgumentException(
          "the file is not a JSON list of limits, and no header row names the columns "
              + String.join(", ", LimitRow.REQUIRED));
    }
    best.checkNames();
    best.checkTitles(lines.subList(0, best.line - 1));
    return best;
  }

  /** Whether a later row repeats this header, as when two files were joined. */
  boolean isRepeatedBy(List<String> cells) {
    return columnNames(cells).equals(names);
  }

  /** By a quick split, so a quoted separator may shift the cells. */
  boolean looksLikeLimit(String text) {
    List<String> cells = split(text, separator).stream().filter(it -> !it.isEmpty()).toList();
    return cells.size() >= LimitRow.REQUIRED.size() - 1
        && (cells.stream().anyMatch(cell -> LimitRow.period(cell).isPresent())
            || (cells.size() >= LimitRow.REQUIRED.size()
                && cells.stream().anyMatch(cell -> cell.matches("\\d+"))));
  }

  private void checkNames() {
    for (String name : names) {
      if (name.isEmpty() || LimitRow.NOTES.contains(name)) {
        continue;
      }
      if (!LimitRow.FIELDS.contains(name)) {
        throw problem(
            line,
            "the column %s is not one of %s; delete it, or name it notes"
                .formatted(LimitRow.quoted(name), String.join(", ", LimitRow.FIELDS)));
      }
      if (Collections.frequency(names, name) > 1) {
        throw problem(line, "two columns are named " + name);
      }
    }
    for (String required : LimitRow.REQUIRED) {
      if (!names.contains(required)) {
        throw problem(line, "the column " + required + " is missing");
      }
    }
  }

  /** Title rows are skipped, so none may hold anything that was meant to be imported. */
  private void checkTitles(List<String> titles) {
    for (int i = 0; i < titles.size(); i++) {
      String title = titles.get(i);
      if (SETTING.matcher(title).matches()) {
        throw problem(i + 1, LimitRow.quoted(title) + " would apply to no row; make it a column");
      }
      if (!LimitCsv.isComment(title) && looksLikeLimit(title)) {
        throw problem(
            i + 1,
            "%s looks like a limit, but is above the header on line %d; put the header first"
                .formatted(LimitRow.quoted(title), line));
      }
    }
  }

  private static IllegalArgumentException problem(int line, String text) {
    return new IllegalArgumentException("line " + line + ": " + text);
  }

  private static List<String> split(String text, String separator) {
    return Stream.of(text.replace("\"", "").split(Pattern.quote(separator), -1))
        .map(Cells::trim)
        .toList();
  }

  private static List<String> columnNames(List<String> cells) {
    return cells.stream()
        .map(cell -> Cells.trim(cell).toLowerCase(Locale.ROOT).replace("\"", ""))
        .map(name -> name.replaceFirst("^time.?zone$", "time_zone"))
        .toList();
  }
}
