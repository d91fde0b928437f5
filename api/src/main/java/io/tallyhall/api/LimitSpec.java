package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** What a limit caps and how its periods fall: all that only a replacing PUT can change. */
public record LimitSpec(
    String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs, Per per) {
  /** Added to a written period, so that a spec of release 0.5.0 keeps its bytes. */
  private static final int OPTIONS_FOLLOW = 64;

  /** The longest gap between leap years, as from 2096 to 2104. */
  private static final int MONTHS_BETWEEN_LEAP_DAYS = 96;

  public LimitSpec {
    Rules.checkName("meter", meter);
    Rules.checkInstant("anchor", anchorMs);
    timeZone = ZoneNames.normalize(timeZone);
  }

  public LimitSpec(String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs) {
    this(meter, period, timeZone, anchorMs, Per.WORKSPACE);
  }

  public LimitSpec withPer(Per level) {
    return new LimitSpec(meter, period, timeZone, anchorMs, level);
  }

  public LimitSpec withCalendar(String zone, @Nullable Long newAnchorMs) {
    return new LimitSpec(meter, period, zone, newAnchorMs, per);
  }

  /** The nearest that a client of release 0.5.0 can read. */
  public LimitSpec withoutOptions() {
    return new LimitSpec(meter, period, timeZone, anchorMs);
  }

  /** No period is longer, whatever the zone's clocks do; 0 if there is only one. */
  public long longestPeriodMs() {
    long hourMs = 3_600_000;
    return switch (period) {
      case MINUTE -> 2 * 60_000;
      case HOUR -> 2 * hourMs;
      case DAY -> 27 * hourMs;
      case WEEK -> 8 * 24 * hourMs;
      case MONTH -> 32 * 24 * hourMs;
      case YEAR -> 367 * 24 * hourMs;
      case LIFETIME -> 0;
    };
  }

  /** Whether the whole workspace shares one counter. */
  public boolean isPooled() {
    return per == Per.WORKSPACE;
  }

  /** Whether it takes cluster format 6 and protocol version 3. */
  public boolean hasOptions() {
    return !isPooled();
  }

  public boolean takesGrants() {
    return isPooled();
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
    out.string(meter)
        .varint(period.ordinal() + (hasOptions() ? OPTIONS_FOLLOW : 0L))
        .string(timeZone)
        .bool(anchorMs != null);
    if (anchorMs != null) {
      out.fixed64(anchorMs);
    }
    if (hasOptions()) {
      out.varint(per.ordinal());
    }
  }

  public static LimitSpec read(ByteReader in) {
    String meter = in.string();
    int code = in.upTo(2 * OPTIONS_FOLLOW - 1);
    if (code % OPTIONS_FOLLOW >= PeriodKind.values().length) {
      throw new MalformedException("no period has the code " + code);
    }
    PeriodKind period = PeriodKind.values()[code % OPTIONS_FOLLOW];
    var plain = new LimitSpec(meter, period, in.string(), in.bool() ? in.fixed64() : null);
    return code < OPTIONS_FOLLOW ? plain : plain.withPer(in.oneOf(Per.values()));
  }
}
