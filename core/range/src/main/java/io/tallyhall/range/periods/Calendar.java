package io.tallyhall.range.periods;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.ledger.limits.Period;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.function.LongUnaryOperator;

/** A limit's periods under one zone's rules. They tile time with no gap or overlap. */
final class Calendar {
  /** The first day of a week, a month and a year. */
  private static final LocalDateTime ORIGIN = LocalDate.of(2001, 1, 1).atStartOfDay();

  private Calendar() {}

  /** The ledger says where a lifetime starts. */
  static Period periodAt(LimitSpec spec, ZoneId zone, long timeMs) {
    Long anchorMs = spec.anchorMs();
    ZonedDateTime origin =
        anchorMs == null ? ORIGIN.atZone(zone) : Instant.ofEpochMilli(anchorMs).atZone(zone);
    int every = spec.every();
    boolean anchored = anchorMs != null;
    return switch (spec.isEndless() ? PeriodKind.LIFETIME : spec.period()) {
      case MINUTE -> inUnitsOf(60_000, every, origin, timeMs);
      case HOUR -> inUnitsOf(3_600_000, every, origin, timeMs);
      case DAY -> onTheCalendar(origin, anchored, every, ChronoUnit.DAYS, timeMs);
      case WEEK -> onTheCalendar(origin, anchored, every, ChronoUnit.WEEKS, timeMs);
      case MONTH -> onTheCalendar(origin, anchored, every, ChronoUnit.MONTHS, timeMs);
      case YEAR -> onTheCalendar(origin, anchored, every, ChronoUnit.YEARS, timeMs);
      case SECOND, LIFETIME, CONCURRENT -> Period.ALL_TIME;
    };
  }

  /** Several units go by elapsed time, or a repeated hour could get a whole period's budget. */
  private static Period inUnitsOf(long unitMs, int every, ZonedDateTime origin, long timeMs) {
    if (every == 1) {
      return onTheClock(origin, unitMs, timeMs);
    }
    long startMs =
        timeMs - Math.floorMod(timeMs - origin.toInstant().toEpochMilli(), every * unitMs);
    return new Period(startMs, startMs + every * unitMs);
  }

  private static Period onTheCalendar(
      ZonedDateTime origin, boolean anchored, int every, ChronoUnit unit, long timeMs) {
    // Counted from the origin each time, so that the 31st comes back after a short month.
    LongUnaryOperator boundary =
        periods -> {
          ZonedDateTime start = origin.plus(periods * every, unit);
          // Where midnight comes twice, the day begins at the first.
          return (anchored ? start : start.withEarlierOffsetAtOverlap()).toInstant().toEpochMilli();
        };
    long count =
        unit.between(origin, Instant.ofEpochMilli(timeMs).atZone(origin.getZone())) / every;
    long startMs = boundary.applyAsLong(count);
    while (startMs > timeMs) {
      startMs = boundary.applyAsLong(--count);
    }
    long endMs = boundary.applyAsLong(++count);
    while (endMs <= timeMs) {
      startMs = endMs;
      endMs = boundary.applyAsLong(++count);
    }
    return new Period(startMs, endMs);
  }

  /** A boundary is any instant at which the local clock shows the origin's phase. */
  private static Period onTheClock(ZonedDateTime origin, long lengthMs, long timeMs) {
    ZoneRules rules = origin.getZone().getRules();
    long phaseMs = origin.toLocalDateTime().toInstant(ZoneOffset.UTC).toEpochMilli();
    LongUnaryOperator sinceBoundary =
        at ->
            Math.floorMod(
                at + rules.getOffset(Instant.ofEpochMilli(at)).getTotalSeconds() * 1_000L - phaseMs,
                lengthMs);
    long start = timeMs - sinceBoundary.applyAsLong(timeMs);
    long end = start + lengthMs;
    // Some zones shift by half an hour, which moves the boundaries on the other side of the shift.
    ZoneOffsetTransition shift = rules.nextTransition(Instant.ofEpochMilli(start));
    long shiftMs = shift == null ? Long.MAX_VALUE : shift.getInstant().toEpochMilli();
    if (shiftMs <= timeMs) {
      start = shiftMs - 1 - sinceBoundary.applyAsLong(shiftMs - 1);
    } else if (shiftMs <= end) {
      end = shiftMs + Math.floorMod(-sinceBoundary.applyAsLong(shiftMs), lengthMs);
    }
    return new Period(start, end);
  }
}
