package io.tallyhall.range.periods;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.ledger.limits.Period;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CalendarTest {
  @ParameterizedTest
  @CsvSource({
    "MONTH,UTC,,2027-02-10T00:00:00Z,2027-02-01T00:00:00Z,2027-03-01T00:00:00Z",
    "MONTH,UTC,2027-01-31T00:00:00Z,2027-03-01T00:00:00Z,2027-02-28T00:00:00Z,2027-03-31T00:00:00Z",
    "MONTH,UTC,2027-01-31T00:00:00Z,2026-12-01T00:00:00Z,2026-11-30T00:00:00Z,2026-12-31T00:00:00Z",
    "YEAR,UTC,2024-02-29T00:00:00Z,2027-06-01T00:00:00Z,2027-02-28T00:00:00Z,2028-02-29T00:00:00Z",
    "WEEK,UTC,,2027-01-03T23:59:59Z,2026-12-28T00:00:00Z,2027-01-04T00:00:00Z",
    "DAY,Europe/Paris,,2027-03-28T12:00:00Z,2027-03-27T23:00:00Z,2027-03-28T22:00:00Z",
    "DAY,Europe/Paris,2027-01-01T08:00:00Z,2027-07-01T12:00:00Z,2027-07-01T07:00:00Z,2027-07-02T07:00:00Z",
    "DAY,Atlantic/Azores,,2027-10-31T00:10:00Z,2027-10-31T00:00:00Z,2027-11-01T01:00:00Z",
    "MONTH,America/Havana,,2026-11-01T04:10:00Z,2026-11-01T04:00:00Z,2026-12-01T05:00:00Z",
    "HOUR,Asia/Kolkata,,2027-01-01T00:10:00Z,2026-12-31T23:30:00Z,2027-01-01T00:30:00Z",
    "HOUR,Europe/Paris,,2027-10-31T01:30:00Z,2027-10-31T01:00:00Z,2027-10-31T02:00:00Z",
    "MINUTE,UTC,2027-01-01T00:00:12.500Z,2027-05-05T05:05:05Z,2027-05-05T05:04:12.500Z,2027-05-05T05:05:12.500Z",
  })
  void findsThePeriod(
      PeriodKind kind, String zone, Instant anchor, Instant at, Instant start, Instant end) {
    LimitSpec spec = new LimitSpec("m", kind, zone, anchor == null ? null : anchor.toEpochMilli());
    assertThat(Calendar.periodAt(spec, ZoneId.of(zone), at.toEpochMilli()))
        .isEqualTo(new Period(start.toEpochMilli(), end.toEpochMilli()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UTC",
        "America/Sao_Paulo",
        "Australia/Lord_Howe",
        "Pacific/Apia",
        "Europe/Paris",
        "Asia/Kathmandu"
      })
  void periodsTileTimeAroundClockChanges(String zone) {
    Random random = new Random(zone.hashCode());
    for (int round = 0; round < 3_000; round++) {
      long around = random.nextLong(1_200_000_000_000L, 1_900_000_000_000L);
      var shift = ZoneId.of(zone).getRules().nextTransition(Instant.ofEpochMilli(around));
      long at =
          (shift == null ? around : shift.getInstant().toEpochMilli())
              + random.nextLong(-7_200_000, 7_200_000) / (1 + random.nextInt(100));
      LimitSpec spec =
          new LimitSpec(
              "m",
              PeriodKind.values()[random.nextInt(6)],
              zone,
              random.nextBoolean() ? null : around);
      Period period = Calendar.periodAt(spec, ZoneId.of(zone), at);

      assertThat(period.contains(at)).as("%s at %d", spec, at).isTrue();
      assertThat(Calendar.periodAt(spec, ZoneId.of(zone), period.startMs()))
          .as("%s at %d", spec, at)
          .isEqualTo(period);
      assertThat(Calendar.periodAt(spec, ZoneId.of(zone), period.endMs() - 1))
          .as("%s at %d", spec, at)
          .isEqualTo(period);
      assertThat(Calendar.periodAt(spec, ZoneId.of(zone), period.endMs()).startMs())
          .isEqualTo(period.endMs());
    }
  }
}
