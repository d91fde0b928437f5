package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.time.DateTimeException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** What a limit caps and how its periods fall: everything about it that a PUT cannot change. */
public record LimitSpec(String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs) {
  public LimitSpec {
    Rules.checkName("meter", meter);
    Rules.checkInstant("anchor", anchorMs);
    try {
      timeZone = ZoneId.of(timeZone).getId();
    } catch (DateTimeException e) {
      throw new InvalidRequestException("time_zone must be an IANA zone such as Europe/Paris");
    }
  }

  /** Calendar periods in UTC. */
  public static LimitSpec of(String meter, PeriodKind period) {
    return new LimitSpec(meter, period, "UTC", null);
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
