package io.tallyhall.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.OffsetDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitSpecTest {
  @ParameterizedTest
  @CsvSource({
    "MONTH, 2026-03-01T00:00:00+01:00, +01:00",
    "MONTH, 2026-05-01T00:00:00+05:30, +05:30",
    "MONTH, 2026-02-01T00:00:00+05:30, UTC",
    "MONTH, 2026-04-30T20:00:00-08:00, -08:00",
    "MONTH, 2026-01-29T00:00:00+09:00, +09:00",
    "YEAR, 2027-03-01T00:00:00+01:00, +01:00",
    "YEAR, 2027-01-01T00:00:00+01:00, UTC",
    "MONTH, 2026-03-15T00:00:00+01:00, UTC",
    "MONTH, 2026-03-31T12:00:00+01:00, UTC",
    "MONTH, 2026-03-01T00:00:00Z, UTC",
    "WEEK, 2026-03-01T00:00:00+01:00, UTC"
  })
  void anAnchorKeepsItsOffsetWhereUtcWouldResetOnOtherDays(
      PeriodKind period, OffsetDateTime anchor, String zone) {
    assertThat(LimitSpec.zoneOf(period, anchor)).isEqualTo(zone);
  }
}
