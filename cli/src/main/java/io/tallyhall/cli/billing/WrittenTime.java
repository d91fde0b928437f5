package io.tallyhall.cli.billing;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalQuery;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A date as a person or a spreadsheet wrote it, with its time and offset if it had them. */
public record WrittenTime(LocalDate date, @Nullable LocalTime time, @Nullable ZoneOffset offset) {
  private static final Pattern PARTS =
      Pattern.compile(
          "(?i)(?<date>.+?)(?:(?:T|,? )(?<time>\\d{1,2}:[\\d:.]+(?: ?[AP]M)?)"
              + " ?(?<utc>Z|UTC|GMT)?(?<offset>[+-][\\d:]+)?)?");
  private static final List<DateTimeFormatter> DATES =
      formats(
          "uuuu M d",
          "uuuuMMdd",
          "d M uuuu",
          "M d uuuu",
          "d MMM uuuu",
          "d MMMM uuuu",
          "MMM d uuuu",
          "MMMM d uuuu");
  private static final List<DateTimeFormatter> TIMES =
      formats("H:mm[:ss]", "H:mm:ss.SSSSSSSSS", "h:mm[:ss][ ]a", "h:mm:ss.SSSSSSSSS[ ]a");
  private static final Pattern FRACTION = Pattern.compile("\\.(\\d+)");

  /** Takes any spelling that has one meaning, and refuses the rest, naming the field. */
  public static WrittenTime parse(String field, String text) {
    Matcher parts = PARTS.matcher(text.replaceAll("\\h+", " "));
    if (parts.matches()) {
      List<LocalDate> dates =
          readings(parts.group("date").replaceAll("[-/., ]+", " "), DATES, LocalDate::from);
      if (dates.size() > 1) {
        throw LimitRow.bad(
            field,
            text,
            "could be %s or %s; write it year first".formatted(dates.get(0), dates.get(1)));
      }
      String clock = parts.group("time");
      if (dates.size() == 1 && clock == null) {
        return new WrittenTime(dates.getFirst(), null, null);
      }
      List<LocalTime> times =
          clock == null ? List.of() : readings(withNanos(clock), TIMES, LocalTime::from);
      if (dates.size() == 1 && times.size() == 1) {
        return new WrittenTime(dates.getFirst(), times.getFirst(), offset(field, text, parts));
      }
    }
    throw LimitRow.bad(
        field,
        text,
        "must be a date, best written year first, as 2027-01-31, 2027-01-31 09:00 or 2027-01-31T09:00:00Z");
  }

  /** A date means its start. Without an offset, the time is local to that zone. */
  public OffsetDateTime in(ZoneId zone, String field) {
    LocalDateTime local = date.atTime(time == null ? LocalTime.MIDNIGHT : time);
    List<ZoneOffset> valid =
        offset == null ? zone.getRules().getValidOffsets(local) : List.of(offset);
    if (valid.isEmpty()) {
      // Moving it past the gap would start every period an hour late.
      throw LimitRow.bad(
          field, local.toString(), "is skipped by the clocks in " + zone + "; give another time");
    }
    return local.atOffset(valid.getFirst());
  }

  /** A fraction of a second may have any number of digits. */
  private static String withNanos(String clock) {
    return FRACTION
        .matcher(clock)
        .replaceFirst(it -> "." + (it.group(1) + "00000000").substring(0, 9));
  }

  private static @Nullable ZoneOffset offset(String field, String text, Matcher parts) {
    String offset = parts.group("offset");
    if (offset == null) {
      return parts.group("utc") == null ? null : ZoneOffset.UTC;
    }
    try {
      return ZoneOffset.of(offset);
    } catch (DateTimeException e) {
      throw LimitRow.bad(field, text, "must have an offset such as +01:00");
    }
  }

  private static <T> List<T> readings(
      String text, List<DateTimeFormatter> formats, TemporalQuery<T> kind) {
    return formats.stream().flatMap(format -> reading(text, format, kind)).distinct().toList();
  }

  private static <T> Stream<T> reading(
      String text, DateTimeFormatter format, TemporalQuery<T> kind) {
    // Most formats do not match, and an exception for each would slow a long log of work.
    ParsePosition end = new ParsePosition(0);
    if (format.parseUnresolved(text, end) == null || end.getIndex() < text.length()) {
      return Stream.empty();
    }
    try {
      return Stream.of(format.parse(text, kind));
    } catch (DateTimeException noSuchDateOrTime) {
      return Stream.empty();
    }
  }

  private static List<DateTimeFormatter> formats(String... patterns) {
    return Stream.of(patterns)
        .map(
            pattern ->
                new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT))
        .toList();
  }
}
