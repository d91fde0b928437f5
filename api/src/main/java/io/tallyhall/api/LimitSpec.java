package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** What a limit caps and how its periods fall: all that only a replacing PUT can change. */
public record LimitSpec(String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs) {
  /** The longest gap between leap years, as from 2096 to 2104. */
  private static final int MONTHS_BETWEEN_LEAP_DAYS = 96;

  public LimitSpec {
    Rules.checkName("meter", meter);
    Rules.checkInstant("anchor", anchorMs);
    timeZone = ZoneNames.normalize(timeZone);
  }

  /** Calendar periods in UTC. */
  public static LimitSpec of(String meter, PeriodKind period) {
    return new LimitSpec(meter, period, "UTC", null);
  }

  /**
   * The zone for an anchor that came without one: the anchor's own offset, or UTC if that gives the
   * same periods. They differ near a month's end, where the two dates clamp differently.
   */
  public static String zoneOf(PeriodKind period, OffsetDateTime anchor) {
    if (period == PeriodKind.MONTH || period == PeriodKind.YEAR) {
      OffsetDateTime inUtc = anchor.withOffsetSameInstant(ZoneOffset.UTC);
      int step = period == PeriodKind.YEAR ? 12 : 1;
      for (int months = step; months <= MONTHS_BETWEEN_LEAP_DAYS; months += step) {
        if (!anchor.plusMonths(months).isEqual(inUtc.plusMonths(months))) {
          return anchor.getOffset().getId();
        }
      }
    }
    return "UTC";
  }

  public void write(ByteWriter out) {
    out.string(meter).varint(period.ordinal()).string(timeZone).bool(anchorMs != null);
    if (anchorMs != null) {
      out.fixed64(anchorMs);
    }
  }

  public static LimitSpec read(ByteReader in) {
    return new LimitSpec(
        in.string(), in.oneOf(PeriodKind.values()), in.string(), in.bool() ? in.fixed64() : null);
  }
}
