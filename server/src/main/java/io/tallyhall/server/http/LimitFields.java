package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanLimit;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What defines a limit, as the JSON of a PUT or of a plan has it. */
final class LimitFields {
  private static final List<String> NAMES =
      List.of(
          "limit",
          "period",
          "meter",
          "time_zone",
          "anchor",
          "per",
          "every",
          "sliding",
          "soft",
          "rollover",
          "alert_at",
          "alert_below");

  private LimitFields() {}

  /** The object may also have the {@code others}. */
  static PlanLimit parse(JsonFields body, String name, String... others) {
    body.only(Stream.concat(NAMES.stream(), Stream.of(others)).toList());
    return new PlanLimit(name, spec(body, name), body.whole("limit"));
  }

  static Omitted omittedFrom(JsonFields body) {
    return Omitted.where(field -> !body.has(field.toString()));
  }

  static void write(PlanLimit limit, JsonGenerator json) throws IOException {
    for (Map.Entry<String, Object> field : limit.toFields().entrySet()) {
      json.writeObjectField(field.getKey(), field.getValue());
    }
  }

  private static LimitSpec spec(JsonFields body, String name) {
    PeriodKind period = body.choice("period", TextForms.PERIODS);
    OffsetDateTime anchor =
        body.has("anchor") && !body.text("anchor").equals(Field.ANCHOR.off())
            ? TextForms.parseTime("anchor", body.text("anchor"))
            : null;
    String defaultZone = anchor == null ? "UTC" : LimitSpec.zoneOf(period, anchor);
    LimitSpec spec =
        new LimitSpec(
                body.has("meter") ? body.text("meter") : name,
                period,
                body.has("time_zone") ? body.text("time_zone") : defaultZone,
                anchor == null ? null : anchor.toInstant().toEpochMilli(),
                body.has("per") ? body.choice("per", TextForms.LEVELS) : Per.WORKSPACE)
            .withEvery(body.has("every") ? body.whole("every") : 1)
            .withSliding(body.flag("sliding"))
            .withSoft(body.flag("soft"))
            .withRollover(body.has("rollover") ? body.whole("rollover") : 0)
            .withAlertAt(body.has("alert_at") ? body.wholes("alert_at") : new long[0]);
    return body.has("alert_below") ? spec.withAlertBelow(body.whole("alert_below")) : spec;
  }
}
