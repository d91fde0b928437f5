package io.tallyhall.cli.billing;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.Field;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One limit as a person wrote it, checked.
 *
 * @param place where in its file, such as "line 7"
 * @param replace whether it may change the meter, period, zone or anchor of an existing limit
 * @param anchorWithoutZone the anchor of a row that names no zone, as it was written
 */
public record LimitRow(
    String place,
    String workspace,
    String name,
    long limit,
    LimitSpec spec,
    boolean replace,
    Omitted omitted,
    @Nullable WrittenTime anchorWithoutZone) {
  static final List<String> REQUIRED = List.of("workspace", "name", "limit", "period");

  /** The fields that define a limit. */
  public static final List<String> DEFINITION =
      Stream.concat(
              REQUIRED.stream(),
              Stream.of(
                  "meter",
                  "time_zone",
                  "anchor",
                  "per",
                  "every",
                  "sliding",
                  "soft",
                  "alert_at",
                  "rollover",
                  "alert_below"))
          .toList();

  public static final List<String> FIELDS =
      Stream.concat(DEFINITION.stream(), Stream.of("replace")).toList();

  /** The fields that a row can turn off. */
  public static final List<Field> OPTIONS = List.copyOf(EnumSet.range(Field.PER, Field.ALERT_AT));

  private static final Set<String> FLAGS = Set.of("sliding", "soft", "replace");

  /** Fields that are ignored. Any other is refused, so that a misspelt zone cannot become UTC. */
  static final Set<String> NOTES =
      Set.of("note", "notes", "comment", "comments", "remark", "remarks", "description");

  /** One that gives every field. */
  public LimitRow(
      String place, String workspace, String name, long limit, LimitSpec spec, boolean replace) {
    this(place, workspace, name, limit, spec, replace, Omitted.NONE, null);
  }

  /**
   * Throws {@link InvalidRequestException}, naming the field.
   *
   * @param fields by name; an empty one counts as missing
   * @param thousands the mark between thousands, or empty if it is not known
   */
  public static LimitRow parse(String place, Map<String, String> fields, String thousands) {
    UnaryOperator<String> field = key -> fields.getOrDefault(key, "");
    REQUIRED.forEach(required -> LogFile.given(fields, required));
    String name = field.apply("name");
    Rules.checkWorkspace(field.apply("workspace"));
    Rules.checkName("name", name);
    String meter = field.apply("meter").isEmpty() ? name : field.apply("meter");
    PeriodKind kind = parsePeriod(field.apply("period"));
    long limit = WrittenAmount.parse("limit", field.apply("limit"), thousands);
    String zone = field.apply("time_zone");
    String anchor = unlessNone(field.apply("anchor"));
    LimitSpec spec =
        spec(meter, kind, zone, anchor)
            .withPer(per(field.apply("per")))
            .withEvery(
                field.apply("every").isEmpty()
                    ? 1
                    : WrittenAmount.parse("every", field.apply("every"), thousands))
            .withSliding(flag("sliding", field.apply("sliding")))
            .withSoft(flag("soft", field.apply("soft")))
            .withRollover(
                field.apply("rollover").isEmpty()
                    ? 0
                    : WrittenAmount.parse("rollover", field.apply("rollover"), thousands))
            .withAlertAt(percentages(unlessNone(field.apply("alert_at"))));
    String below = field.apply("alert_below");
    return new LimitRow(
        place,
        field.apply("workspace"),
        name,
        limit,
        below.isEmpty()
            ? spec
            : spec.withAlertBelow(WrittenAmount.parse("alert_below", below, thousands)),
        flag("replace", field.apply("replace")),
        Omitted.where(each -> field.apply(each.toString()).isEmpty()),
        zone.isEmpty() && !anchor.isEmpty() ? WrittenTime.parse("anchor", anchor) : null);
  }

  /** An export in CSV puts an apostrophe before that word in every column. */
  private static String unlessNone(String text) {
    return text.matches("(?i)'?none") ? "" : text;
  }

  /** Whether it is the flag or the list that such a field has, which is read as it is written. */
  static boolean isLiteral(String field, JsonNode value) {
    return value.isBoolean() ? FLAGS.contains(field) : value.isArray() && field.equals("alert_at");
  }

  /** Whether only the cluster can tell in which zone its anchor is meant. */
  public boolean needsAZone() {
    return anchorWithoutZone != null && anchorWithoutZone.offset() == null;
  }

  /**
   * As a row of a JSON file, or the body of a PUT.
   *
   * @param zone for a row that {@link #needsAZone}; without it, the anchor stays local
   */
  public Map<String, Object> toFields(@Nullable ZoneId zone) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("workspace", workspace);
    fields.put("name", name);
    fields.putAll(new PlanLimit(name, spec, limit).toFields());
    if (anchorWithoutZone != null) {
      OffsetDateTime start = anchorWithoutZone.in(zone == null ? ZoneOffset.UTC : zone, "anchor");
      var format = zone == null && needsAZone() ? ISO_LOCAL_DATE_TIME : ISO_OFFSET_DATE_TIME;
      fields.put("anchor", format.format(start));
      fields.remove("time_zone");
    }
    for (Field each : OPTIONS) {
      if (omitted.has(each)) {
        fields.remove(each.toString(), each.off());
      } else {
        fields.putIfAbsent(each.toString(), each.off());
      }
    }
    if (spec.extras().alertBelow() != null) {
      fields.put("alert_below", spec.extras().alertBelow());
    }
    if (replace) {
      fields.put("replace", true);
    }
    return fields;
  }

  public Request.PutLimit toPut(@Nullable Long ifVersion) {
    return new Request.PutLimit(workspace, name, spec, limit, ifVersion, 0, replace, "")
        .omitting(omitted);
  }

  /** Whether it replaces a limit and names no meter, which a PUT takes for the limit's name. */
  public boolean mayLoseItsMeter() {
    return replace && omitted.has(Field.METER);
  }

  /**
   * As an import would send it to a workspace with that zone, where its name has that limit.
   *
   * @param ownZone null if the workspace has none
   */
  public LimitRow sentTo(@Nullable String ownZone, @Nullable LimitSpec live) {
    LimitSpec sent = live != null && mayLoseItsMeter() ? spec.withMeter(live.meter()) : spec;
    if (anchorWithoutZone != null && needsAZone()) {
      String zone = live != null && !replace ? live.timeZone() : requireNonNullElse(ownZone, "UTC");
      OffsetDateTime start = anchorWithoutZone.in(knownZone(zone), "anchor");
      sent =
          sent.withCalendar(
              LimitSpec.zoneOf(spec.period(), start), start.toInstant().toEpochMilli());
    }
    return new LimitRow(place, workspace, name, limit, sent, replace, omitted, null);
  }

  /** This row, allowed to replace a limit. */
  public LimitRow replacing() {
    return new LimitRow(place, workspace, name, limit, spec, true, omitted, anchorWithoutZone);
  }

  public static PeriodKind parsePeriod(String text) {
    return period(text)
        .orElseThrow(
            () ->
                bad(
                    "period",
                    text,
                    "must be second, minute, hour, day, week, month, year, lifetime or concurrent"));
  }

  static Optional<PeriodKind> period(String text) {
    return Optional.ofNullable(
        switch (text.toLowerCase(Locale.ROOT).replaceFirst("^per ", "")) {
          case "second" -> PeriodKind.SECOND;
          case "minute" -> PeriodKind.MINUTE;
          case "hour", "hourly" -> PeriodKind.HOUR;
          case "day", "daily" -> PeriodKind.DAY;
          case "week", "weekly" -> PeriodKind.WEEK;
          case "month", "monthly" -> PeriodKind.MONTH;
          case "year", "yearly", "annual", "annually" -> PeriodKind.YEAR;
          case "lifetime" -> PeriodKind.LIFETIME;
          case "concurrent" -> PeriodKind.CONCURRENT;
          default -> null;
        });
  }

  private static Per per(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "", "workspace" -> Per.WORKSPACE;
      case "subject" -> Per.SUBJECT;
      case "member" -> Per.MEMBER;
      default -> throw bad("per", text, "must be workspace, subject or member");
    };
  }

  /** As in JSON, or without the brackets. */
  private static long[] percentages(String text) {
    List<String> each =
        Stream.of(text.replaceAll("^\\[(.*)]$", "$1").split("[\\s,;%]+", -1))
            .filter(it -> !it.isEmpty())
            .toList();
    if (!each.stream().allMatch(it -> it.matches("[0-9]{1,9}"))) {
      throw bad("alert_at", text, "must list whole percentages, such as 80,100");
    }
    return each.stream().mapToLong(Long::parseLong).toArray();
  }

  static boolean flag(String field, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0", "" -> false;
      default -> throw bad(field, text, "must be true or false");
    };
  }

  /** An anchor with no offset is local to the zone; one with no zone follows its offset. */
  static LimitSpec spec(String meter, PeriodKind period, String zone, String anchor) {
    LimitSpec calendar = new LimitSpec(meter, period, zone.isEmpty() ? "UTC" : zone, null);
    ZoneId zoneId = knownZone(calendar.timeZone());
    if (anchor.isEmpty()) {
      return calendar;
    }
    OffsetDateTime start = WrittenTime.parse("anchor", anchor).in(zoneId, "anchor");
    return new LimitSpec(
        meter,
        period,
        zone.isEmpty() ? LimitSpec.zoneOf(period, start) : zone,
        start.toInstant().toEpochMilli());
  }

  /** Checked here, so that a misspelt zone stops an import before it has changed anything. */
  public static ZoneId knownZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new InvalidRequestException("time_zone must be an IANA zone such as Europe/Paris");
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
