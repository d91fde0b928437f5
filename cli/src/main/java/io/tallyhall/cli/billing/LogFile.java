package io.tallyhall.cli.billing;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.files.TextFile;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the callers' logs have in common: JSON lines or CSV, read whole or not at all, with times.
 *
 * @param zone of the times that have no offset, if it is known
 * @param slacksMs gets the place of each line whose time is rough, and how much later it may be
 */
record LogFile(CsvColumns columns, @Nullable ZoneId zone, Map<String, Long> slacksMs) {
  private static final int MAX_MEBIBYTES = 256;

  /** Seconds, milliseconds, microseconds or nanoseconds: their lengths differ until 2286. */
  private static final Pattern SINCE_1970 =
      Pattern.compile("(\\d{10}(?:\\d{3}){0,3})(\\.\\d{1,12})?");

  /** True of every time that a log may have. */
  static boolean looksLikeTime(String cell) {
    return SINCE_1970.matcher(cell).matches() || cell.matches(".*\\d:\\d\\d.*");
  }

  /** Gives the file's name and text to {@code parser}, and names the file in what that throws. */
  static <T> List<T> read(Path file, BiFunction<String, String, List<T>> parser) {
    String text = TextFile.read(file, MAX_MEBIBYTES);
    try {
      return parser.apply(String.valueOf(file.getFileName()), text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** {@code lineOf} is given each line's place and fields. */
  <T> List<T> parse(String name, String text, BiFunction<String, Map<String, String>, T> lineOf) {
    List<T> lines = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    RoughTimes rough = new RoughTimes();
    Consumer<FileEntry> add =
        entry -> {
          try {
            String place = name + ", " + entry.place();
            Map<String, String> fields = entry.fields().get();
            lines.add(lineOf.apply(place, fields));
            rough.note(place, fields.getOrDefault(timeField(fields), ""));
          } catch (InvalidRequestException e) {
            problems.add(entry.place() + ": " + e.getMessage());
          }
        };
    if (LimitJson.isJson(text) || text.isBlank()) {
      LogJson.forEach(columns, text, add);
    } else {
      CsvRows.entries(columns, text).forEach(add);
    }
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was changed", problems);
    }
    rough.addTo(slacksMs);
    return lines;
  }

  static String timeField(Map<String, String> fields) {
    return fields.getOrDefault("decided_at", "").isEmpty() ? "time" : "decided_at";
  }

  long timeMs(String field, String text) {
    Matcher number = SINCE_1970.matcher(text);
    if (number.matches()) {
      return new BigDecimal(text).movePointLeft(number.group(1).length() - 13).longValue();
    }
    WrittenTime written = WrittenTime.parse(field, text);
    LocalTime time = written.time();
    ZoneOffset offset = written.offset();
    if (time == null) {
      throw LimitRow.bad(field, text, "needs a time of day, as in 2027-01-31T09:00:00Z");
    }
    LocalDateTime local = written.date().atTime(time);
    if (offset == null) {
      if (zone == null) {
        throw LimitRow.bad(field, text, "has no offset; add Z or one, or give --time-zone");
      }
      List<ZoneOffset> valid = zone.getRules().getValidOffsets(local);
      if (valid.size() != 1) {
        throw LimitRow.bad(field, text, "is skipped or repeated in " + zone + "; add its offset");
      }
      offset = valid.getFirst();
    }
    return local.toInstant(offset).toEpochMilli();
  }

  static String given(Map<String, String> fields, String name) {
    String text = fields.getOrDefault(name, "");
    if (text.isEmpty()) {
      throw new InvalidRequestException(name + " is missing");
    }
    return text;
  }
}
