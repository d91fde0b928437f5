package io.tallyhall.cli.remote;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.cli.billing.WrittenTime;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --at}. A date means its noon in UTC, which is that same date nearly everywhere. */
final class InstantOption implements ITypeConverter<Instant> {
  static final String HELP = "A date or instant in the period wanted, such as 2027-01-15 (now).";

  /** A date means its start in UTC. */
  static final class Start implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return parse(text, LocalTime.MIDNIGHT);
    }
  }

  /** Reads an end of a window. A date means its start in UTC. */
  static final class Boundary implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      Instant instant = parse(text, LocalTime.MIDNIGHT);
      boolean isADate = !instant.equals(parse(text, LocalTime.NOON));
      if (isADate && instant.atOffset(ZoneOffset.UTC).getDayOfMonth() == 1) {
        throw new TypeConversionException(
            "a month's period ends on the first of the next month, so a window from one first to the next gives the month before. For January, give 2027-01-03 2027-02-03; or if you mean this instant, write it as "
                + instant);
      }
      return instant;
    }
  }

  @Override
  public Instant convert(String text) {
    return parse(text, LocalTime.NOON);
  }

  private static Instant parse(String text, LocalTime timeOfADate) {
    WrittenTime written;
    try {
      written = WrittenTime.parse("the time", text);
    } catch (InvalidRequestException e) {
      throw new TypeConversionException(e.getMessage());
    }
    if (written.time() == null) {
      return written.date().atTime(timeOfADate).toInstant(ZoneOffset.UTC);
    } else if (written.offset() == null) {
      throw new TypeConversionException("a time needs its offset, as in 2027-01-15T09:00:00Z");
    }
    return written.date().atTime(written.time()).toInstant(written.offset());
  }
}
