package io.tallyhall.cli.billing;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Rules;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One limit as a person wrote it, checked.
 *
 * @param place where in its file, such as "line 7"
 */
public record LimitRow(String place, String workspace, String name, long limit, LimitSpec spec) {
  static final List<String> REQUIRED = List.of("workspace", "name", "limit", "period");
  public static final List<String> FIELDS =
      Stream.concat(REQUIRED.stream(), Stream.of("meter", "time_zone", "anchor")).toList();

  private static final Pattern PLAIN = Pattern.compile("(\\d+)(?:[.,]0{1,2})?");
  private static final Pattern GROUPED =
      Pattern.compile("([1-9]\\d{0,2}([,.'_\\h])\\d{3}(\\2\\d{3})*)((?!\\2)[.,]0{1,2})?");
  static final Pattern SCIENTIFIC = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  /**
   * Throws {@link InvalidRequestException}, naming the field.
   *
   * @param fields by name; an empty one counts as missing
   * @param thousands the mark between thousands, or empty if it is not known
   */
  public static LimitRow parse(String place, Map<String, String> fields, String thousands) {
    UnaryOperator<String> field = key -> fields.getOrDefault(key, "");
    for (String required : REQUIRED) {
      if (field.apply(required).isEmpty()) {
        throw new InvalidRequestException(required + " is missing");
      }
    }
    String name = field.apply("name");
    Rules.checkWorkspace(field.apply("workspace"));
    Rules.checkName("name", name);
    String meter = field.apply("meter").isEmpty() ? name : field.apply("meter");
    String zone = field.apply("time_zone").isEmpty() ? "UTC" : field.apply("time_zone");
    LimitSpec spec = new LimitSpec(meter, period(field.apply("period")), zone, null);
    ZoneId zoneId = knownZone(zone);
    if (!field.apply("anchor").isEmpty()) {
      spec = new LimitSpec(meter, spec.period(), zone, anchorMs(field.apply("anchor"), zoneId));
    }
    return new LimitRow(
        place, field.apply("workspace"), name, whole(field.apply("limit"), thousands), spec);
  }

  /** As a row of a JSON file. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("workspace", workspace);
    fields.put("name", name);
    fields.put("limit", limit);
    fields.put("period", spec.period().name().toLowerCase(Locale.ROOT));
    fields.put("meter", spec.meter());
    fields.put("time_zone", spec.timeZone());
    if (spec.anchorMs() != null) {
      fields.put("anchor", Instant.ofEpochMilli(spec.anchorMs()).toString());
    }
    return fields;
  }

  private static PeriodKind period(String text) {
    try {
      return PeriodKind.valueOf(text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw bad("period", text, "must be minute, hour, day, week, month, year or lifetime");
    }
  }

  private static long whole(String text, String thousands) {
    Matcher plain = PLAIN.matcher(text);
    Matcher grouped = GROUPED.matcher(text);
    String digits;
    if (plain.matches()) {
      digits = plain.group(1);
    } else if (grouped.matches()) {
      String mark = grouped.group(2);
      boolean couldBeDecimal =
          ",.".contains(mark) && grouped.group(3) == null && grouped.group(4) == null;
      if (couldBeDecimal && !mark.equals(thousands)) {
        throw bad(
            "limit",
            text,
            "could be thousands or a fraction; write digits only, or import with --thousands '"
                + mark
                + "'");
      }
      digits = grouped.group(1).replace(mark, "");
    } else if (SCIENTIFIC.matcher(text).matches()) {
      throw bad(
          "limit",
          text,
          "may have been rounded by a spreadsheet; format the column as a number with no decimals");
    } else {
      throw bad("limit", text, "must be a whole number from 0");
    }
    if (new BigInteger(digits).compareTo(BigInteger.valueOf(Rules.MAX_AMOUNT)) > 0) {
      throw bad("limit", text, "must be at most " + Rules.MAX_AMOUNT);
    }
    return Long.parseLong(digits);
  }

  /** Checked here, so that a misspelt zone stops an import before it has changed anything. */
  private static ZoneId knownZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new InvalidRequestException("time_zone must be an IANA zone such as Europe/Paris");
    }
  }

  /** Without an offset, the time is local to the limit's zone. */
  private static long anchorMs(String text, ZoneId zone) {
    String iso = text.replace(' ', 'T');
    try {
      if (iso.matches(".*T.*[Z+-].*")) {
        return OffsetDateTime.parse(iso).toInstant().toEpochMilli();
      }
      return LocalDateTime.parse(iso.contains("T") ? iso : iso + "T00:00")
          .atZone(zone)
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw bad(
          "anchor",
          text,
          "must be written year first, as 2027-01-31, 2027-01-31 09:00 or 2027-01-31T09:00:00Z");
    }
  }

  static InvalidRequestException bad(String field, String text, String rule) {
    return new InvalidRequestException(field + " " + quoted(text) + " " + rule);
  }

  /** Short, and harmless in a terminal. */
  static String quoted(String text) {
    String shown = text.length() > 40 ? text.substring(0, 40) + "..." : text;
    return '"' + shown.replaceAll("\\p{Cc}", "?") + '"';
  }
}
