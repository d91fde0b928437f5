package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** Fields of a workspace. One that is null stays as it is. */
public record WorkspaceEdit(
    @Nullable String plan,
    @Nullable Anchor anchor,
    @Nullable String timeZone,
    @Nullable Boolean itemise,
    @Nullable Boolean suspended) {
  public static final WorkspaceEdit NONE = new WorkspaceEdit(null, null, null, null, null);

  /** An instant at which periods begin, and the zone to count them in if no other is given. */
  public record Anchor(long epochMs, String zone) {
    public Anchor {
      Rules.checkInstant("anchor", epochMs);
      zone = ZoneNames.normalize(zone);
    }

    public static Anchor of(OffsetDateTime time) {
      return new Anchor(time.toInstant().toEpochMilli(), LimitSpec.zoneOf(PeriodKind.MONTH, time));
    }
  }

  public WorkspaceEdit {
    if (plan != null) {
      Rules.checkName("plan", plan);
    }
    timeZone = timeZone == null ? null : ZoneNames.normalize(timeZone);
  }

  public WorkspaceEdit onPlan(@Nullable String name) {
    return new WorkspaceEdit(name, anchor, timeZone, itemise, suspended);
  }

  public WorkspaceEdit anchoredAt(Anchor newAnchor) {
    return new WorkspaceEdit(plan, newAnchor, timeZone, itemise, suspended);
  }

  public WorkspaceEdit inZone(String zone) {
    return new WorkspaceEdit(plan, anchor, zone, itemise, suspended);
  }

  public WorkspaceEdit itemising(boolean on) {
    return new WorkspaceEdit(plan, anchor, timeZone, on, suspended);
  }

  public WorkspaceEdit suspending(boolean on) {
    return new WorkspaceEdit(plan, anchor, timeZone, itemise, on);
  }

  /** These fields, and the earlier edit's others. */
  public WorkspaceEdit after(WorkspaceEdit earlier) {
    return new WorkspaceEdit(
        plan == null ? earlier.plan : plan,
        anchor == null ? earlier.anchor : anchor,
        timeZone == null ? earlier.timeZone : timeZone,
        itemise == null ? earlier.itemise : itemise,
        suspended == null ? earlier.suspended : suspended);
  }

  public boolean sharesAFieldWith(WorkspaceEdit other) {
    return (plan != null && other.plan != null)
        || (anchor != null && other.anchor != null)
        || (timeZone != null && other.timeZone != null)
        || (itemise != null && other.itemise != null)
        || (suspended != null && other.suspended != null);
  }

  public void write(ByteWriter out) {
    out.optional(plan, (name, to) -> to.string(name))
        .optional(anchor, (it, to) -> to.fixed64(it.epochMs).string(it.zone))
        .optional(timeZone, (zone, to) -> to.string(zone))
        .optional(itemise, (on, to) -> to.bool(on))
        .optional(suspended, (on, to) -> to.bool(on));
  }

  public static WorkspaceEdit read(ByteReader in) {
    return new WorkspaceEdit(
        in.optional(ByteReader::string),
        in.optional(from -> new Anchor(from.fixed64(), from.string())),
        in.optional(ByteReader::string),
        in.optional(ByteReader::bool),
        in.optional(ByteReader::bool));
  }
}
