package io.tallyhall.cli.remote;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --at}. A date means its noon in UTC, which is that same date nearly everywhere. */
final class Moment implements ITypeConverter<Instant> {
  static final String HELP = "A date or instant in the period wanted, such as 2027-01-15 (now).";

  @Override
  public Instant convert(String text) {
    try {
      return OffsetDateTime.parse(text.contains("T") ? text : text + "T12:00:00Z").toInstant();
    } catch (DateTimeException e) {
      throw new TypeConversionException(
          "give a date such as 2027-01-15, or an instant such as 2027-01-15T09:00:00Z");
    }
  }
}
