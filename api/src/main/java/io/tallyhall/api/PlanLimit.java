package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** One limit of a {@link Plan}: what a PUT of it would give. */
public record PlanLimit(String name, LimitSpec spec, long size) {
  public PlanLimit {
    Rules.checkName("each name in limits", name);
    Rules.checkAmount("limit", size);
  }

  public PlanLimit with(LimitSpec other) {
    return new PlanLimit(name, other, size);
  }

  /** All but its name, as JSON has them. Options that it does not use are left out. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("limit", size);
    fields.put("period", spec.period().name().toLowerCase(Locale.ROOT));
    fields.put("meter", spec.meter());
    fields.put("time_zone", spec.timeZone());
    if (spec.anchorMs() != null) {
      fields.put("anchor", Instant.ofEpochMilli(spec.anchorMs()).toString());
    }
    if (!spec.isPooled()) {
      fields.put("per", spec.per().toString());
    }
    if (spec.every() > 1) {
      fields.put("every", spec.every());
    }
    if (spec.sliding()) {
      fields.put("sliding", true);
    }
    if (spec.soft()) {
      fields.put("soft", true);
    }
    if (spec.extras().rollover() > 0) {
      fields.put("rollover", spec.extras().rollover());
    }
    if (!spec.extras().alertAt().isEmpty()) {
      fields.put("alert_at", spec.extras().alertAt());
    }
    if (spec.extras().lowBalance() > 0) {
      fields.put("alert_below", spec.extras().lowBalance());
    }
    return fields;
  }

  /** Such as "period month, not day", for each field that makes the other a different limit. */
  public String differencesFrom(PlanLimit other) {
    Map<String, Object> own = with(spec.identity()).toFields();
    Map<String, Object> others = other.with(other.spec.identity()).toFields();
    StringJoiner differences = new StringJoiner("; ");
    if (spec.period() != other.spec.period()) {
      differences.add("period %s, not %s".formatted(own.get("period"), others.get("period")));
    }
    for (Field field : Field.values()) {
      Object has = own.getOrDefault(field.toString(), field.off());
      Object wanted = others.getOrDefault(field.toString(), field.off());
      if (!has.equals(wanted)) {
        differences.add("%s %s, not %s".formatted(field, has, wanted));
      }
    }
    return differences.toString();
  }

  void write(ByteWriter out) {
    spec.write(out.string(name));
    out.varint(size);
  }

  static PlanLimit read(ByteReader in) {
    return new PlanLimit(in.string(), LimitSpec.read(in), in.varint());
  }
}
