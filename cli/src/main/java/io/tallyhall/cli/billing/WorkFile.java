package io.tallyhall.cli.billing;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Op;
import io.tallyhall.api.Rules;
import io.tallyhall.client.TextFile;
import io.tallyhall.ledger.backup.WorkLine;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a caller's log of finished work whole, or says what is wrong with it and where.
 *
 * @param thousands the mark between thousands, or empty if it is not known
 * @param zone of the times that have no offset, if it is known
 */
public record WorkFile(String thousands, @Nullable ZoneId zone) {
  private static final int MAX_MEBIBYTES = 256;

  /** Seconds, milliseconds, microseconds or nanoseconds: their lengths differ until 2286. */
  private static final Pattern SINCE_1970 =
      Pattern.compile("(\\d{10}(?:\\d{3}){0,3})(\\.\\d{1,12})?");

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public List<WorkLine> read(Path file) {
    String text = TextFile.read(file, MAX_MEBIBYTES);
    try {
      return parse(String.valueOf(file.getFileName()), text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  List<WorkLine> parse(String name, String text) {
    List<WorkLine> lines = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    Consumer<FileEntry> add =
        entry -> {
          try {
            lines.add(lineOf(name + ", " + entry.place(), entry.fields().get()));
          } catch (InvalidRequestException e) {
            problems.add(entry.place() + ": " + e.getMessage());
          }
        };
    if (LimitJson.isJson(text) || text.isBlank()) {
      WorkJson.forEach(text, add);
    } else {
      CsvRows.entries(new WorkColumns(), text).forEach(add);
    }
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was changed", problems);
    }
    return lines;
  }

  private WorkLine lineOf(String place, Map<String, String> fields) {
    String time = fields.getOrDefault("decided_at", "").isEmpty() ? "time" : "decided_at";
    Op op =
        switch (fields.getOrDefault("op", "").toLowerCase(Locale.ROOT)) {
          case "charge" -> Op.CHARGE;
          case "reserve", "commit" -> Op.COMMIT;
          case "record", "" -> Op.RECORD;
          default ->
              throw LimitRow.bad("op", given(fields, "op"), "must be charge, commit or record");
        };
    return new WorkLine(
        place,
        given(fields, "workspace"),
        given(fields, "key"),
        amounts(fields),
        timeMs(time, given(fields, time)),
        op);
  }

  private Amounts amounts(Map<String, String> written) {
    Map<String, String> fields = new HashMap<>(written);
    if (!fields.getOrDefault("amounts", "").isEmpty()) {
      fields.putAll(WorkJson.amounts(given(written, "amounts")));
    }
    Map<String, Long> byMeter = new TreeMap<>();
    fields.forEach(
        (name, text) -> {
          String meter =
              name.equals("amount") && !text.isEmpty()
                  ? given(fields, "meter")
                  : WorkColumns.meterOf(name, fields.keySet());
          if (meter != null && !text.isEmpty()) {
            Rules.checkName("the meter " + LimitRow.quoted(meter), meter);
            if (byMeter.put(meter, WrittenAmount.parse(meter, text, thousands)) != null) {
              throw new InvalidRequestException("two fields give the amount of " + meter);
            }
          }
        });
    return Amounts.of(byMeter);
  }

  private long timeMs(String field, String text) {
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

  private static String given(Map<String, String> fields, String name) {
    String text = fields.getOrDefault(name, "");
    if (text.isEmpty()) {
      throw new InvalidRequestException(name + " is missing");
    }
    return text;
  }
}
