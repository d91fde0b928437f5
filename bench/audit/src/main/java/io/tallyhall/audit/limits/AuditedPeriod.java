package io.tallyhall.audit.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.LongFunction;

/** One period of a limit, worked out apart from the ledger's calendar. */
public record AuditedPeriod(long startMs, long endMs) {
  private static final AuditedPeriod LIFETIME = new AuditedPeriod(0, Answer.NEVER);
  private static final LocalDateTime A_MONDAY_NEW_YEAR = LocalDateTime.of(2001, 1, 1, 0, 0);

  /** Finds a spec's periods, and remembers the last. Any thread may use it. */
  public static LongFunction<AuditedPeriod> calendar(LimitSpec spec) {
    return new LongFunction<>() {
      private volatile AuditedPeriod last = new AuditedPeriod(0, 0);

      @Override
      public AuditedPeriod apply(long epochMs) {
        AuditedPeriod period = last;
        if (!period.contains(epochMs)) {
          period = containing(spec, epochMs);
          last = period;
        }
        return period;
      }
    };
  }

  public static AuditedPeriod containing(LimitSpec spec, long epochMs) {
    ChronoUnit unit =
        switch (spec.period()) {
          case MINUTE -> ChronoUnit.MINUTES;
          case HOUR -> ChronoUnit.HOURS;
          case DAY -> ChronoUnit.DAYS;
          case WEEK -> ChronoUnit.WEEKS;
          case MONTH -> ChronoUnit.MONTHS;
          case YEAR -> ChronoUnit.YEARS;
          case SECOND, LIFETIME, CONCURRENT -> ChronoUnit.FOREVER;
        };
    if (spec.isEndless()) {
      return LIFETIME;
    }
    ZoneId zone = ZoneId.of(spec.timeZone());
    Long anchorMs = spec.anchorMs();
    ZonedDateTime origin =
        anchorMs == null
            ? A_MONDAY_NEW_YEAR.atZone(zone)
            : Instant.ofEpochMilli(anchorMs).atZone(zone);
    int every = spec.every();
    long count =
        (unit.between(origin, Instant.ofEpochMilli(epochMs).atZone(zone)) / every - 2) * every;
    while (boundary(origin, unit, count + every) <= epochMs) {
      count += every;
    }
    return new AuditedPeriod(boundary(origin, unit, count), boundary(origin, unit, count + every));
  }

  boolean isLifetime() {
    return endMs == Answer.NEVER;
  }

  boolean contains(long epochMs) {
    return startMs <= epochMs && epochMs < endMs;
  }

  private static long boundary(ZonedDateTime origin, ChronoUnit unit, long count) {
    return origin.plus(count, unit).toInstant().toEpochMilli();
  }
}
