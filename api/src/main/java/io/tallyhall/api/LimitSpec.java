package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a limit caps and how its periods fall. Only a replacing PUT can change more than its {@code
 * extras}.
 *
 * @param every how many units one period or window has
 * @param sliding whether it counts the work of the last period, and never starts again
 * @param soft whether it admits work beyond its size, as overage
 */
public record LimitSpec(
    String meter,
    PeriodKind period,
    String timeZone,
    @Nullable Long anchorMs,
    Per per,
    int every,
    boolean sliding,
    boolean soft,
    LimitExtras extras) {
  /** Added to a written period, so that a spec of release 0.5.0 keeps its bytes. */
  private static final int OPTIONS_FOLLOW = 64;

  // The flags above a written level.
  private static final int SLIDING = 4;
  private static final int EVERY_FOLLOWS = 8;
  private static final int SOFT = 16;
  private static final int EXTRAS_FOLLOW = 32;

  private static final int MOST_UNITS = 1_000;
  private static final double MEAN_YEAR_MS = 365.2425 * 86_400_000;
  private static final long WEEK_MS = 7 * 86_400_000L;

  /** The longest gap between leap years, as from 2096 to 2104. */
  private static final int MONTHS_BETWEEN_LEAP_DAYS = 96;

  public LimitSpec {
    Rules.checkName("meter", meter);
    Rules.checkInstant("anchor", anchorMs);
    timeZone = ZoneNames.normalize(timeZone);
    checkEvery(every);
    Rules.check(every == 1 || !period.isEndless(), "every needs a period that ends");
    Rules.check(sliding || period != PeriodKind.SECOND, "a period of seconds must be sliding");
    Rules.check(
        !sliding || (unitMs(period) > 0 && every * unitMs(period) <= WEEK_MS),
        "sliding needs a period of up to a week");
    boolean keepsWork = !sliding && period != PeriodKind.CONCURRENT;
    Rules.check(!soft || keepsWork, "soft is not for a sliding or concurrent limit");
    Rules.check(
        period != PeriodKind.LIFETIME || extras.rollover() == 0,
        "rollover needs a period that ends");
    if (!keepsWork || per != Per.WORKSPACE) {
      extras.checkWithoutGrants(keepsWork);
    }
  }

  public LimitSpec(
      String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs, Per per) {
    this(
        meter,
        period,
        timeZone,
        anchorMs,
        per,
        1,
        period == PeriodKind.SECOND,
        false,
        LimitExtras.NONE);
  }

  public LimitSpec(String meter, PeriodKind period, String timeZone, @Nullable Long anchorMs) {
    this(meter, period, timeZone, anchorMs, Per.WORKSPACE);
  }

  public LimitSpec withMeter(String other) {
    return new LimitSpec(other, period, timeZone, anchorMs, per, every, sliding, soft, extras);
  }

  public LimitSpec withPer(Per level) {
    return new LimitSpec(meter, period, timeZone, anchorMs, level, every, sliding, soft, extras);
  }

  public LimitSpec withCalendar(String zone, @Nullable Long newAnchorMs) {
    return new LimitSpec(meter, period, zone, newAnchorMs, per, every, sliding, soft, extras);
  }

  /** With periods of that many units. */
  public LimitSpec withEvery(long units) {
    return new LimitSpec(
        meter, period, timeZone, anchorMs, per, checkEvery(units), sliding, soft, extras);
  }

  public LimitSpec withSliding(boolean slides) {
    return new LimitSpec(meter, period, timeZone, anchorMs, per, every, slides, soft, extras);
  }

  public LimitSpec withSoft(boolean isSoft) {
    return new LimitSpec(meter, period, timeZone, anchorMs, per, every, sliding, isSoft, extras);
  }

  public LimitSpec withRollover(long upTo) {
    return with(extras.withRollover(upTo));
  }

  /**
   * How many periods lie between two of their boundaries. None strays half a period from the mean.
   */
  public long periodsIn(long spanMs) {
    double meanMs =
        switch (period) {
          case MONTH -> MEAN_YEAR_MS / 12;
          case YEAR -> MEAN_YEAR_MS;
          default -> (double) unitMs(period);
        };
    return Math.round(spanMs / (meanMs * every));
  }

  public LimitSpec withAlertAt(long... percentages) {
    return with(extras.withAlertAt(percentages));
  }

  /** With 0, a PUT ends that alert. */
  public LimitSpec withAlertBelow(long balance) {
    return with(extras.withAlertBelow(balance));
  }

  /** Whether each subject or member has thresholds. */
  public boolean alertsParties() {
    return !isPooled() && !extras.alertAt().isEmpty();
  }

  /** Without what release 0.7.0 cannot read. Any other spec takes cluster format 8. */
  public LimitSpec asFormat7() {
    return with(
        new LimitExtras(isPooled() ? extras.alertAt() : List.of(), extras.rollover(), null));
  }

  public LimitSpec with(LimitExtras others) {
    return new LimitSpec(meter, period, timeZone, anchorMs, per, every, sliding, soft, others);
  }

  /** What tells a limit from the others that have had its name. */
  public LimitSpec identity() {
    return hasExtras() ? with(LimitExtras.NONE) : this;
  }

  /** Whether a PUT of the other goes on with this one's usage. */
  public boolean isSameLimitAs(LimitSpec other) {
    return identity().equals(other.identity());
  }

  /** Whether both count work by periods, and differ at most in their calendar or in being soft. */
  public boolean sharesItsSizeWith(LimitSpec other) {
    return keepsWork() && differsAtMostInCalendarOrSoftness(other);
  }

  /** Its extras are no part of what a limit is, so they may differ too. */
  public boolean differsAtMostInCalendarOrSoftness(LimitSpec other) {
    return isSameLimitAs(
        other.withCalendar(timeZone, anchorMs).withSoft(soft && other.keepsWork()));
  }

  /** Whether its zone is one that an anchor may have brought, as {@link #zoneOf} gives it. */
  public boolean followsItsAnchorsOffset() {
    return anchorMs != null
        && (timeZone.equals("UTC") || timeZone.startsWith("+") || timeZone.startsWith("-"));
  }

  private boolean hasExtras() {
    return !extras.equals(LimitExtras.NONE);
  }

  private static int checkEvery(long units) {
    return (int) Rules.checkRange("every", units, 1, MOST_UNITS);
  }

  /** Whether it has a single period. */
  public boolean isEndless() {
    return sliding || period.isEndless();
  }

  public boolean isConcurrent() {
    return period == PeriodKind.CONCURRENT;
  }

  /** Whether work stays counted as {@code used} or {@code overage} to the end of its period. */
  public boolean keepsWork() {
    return !sliding && !isConcurrent();
  }

  /** 0 unless it is sliding. */
  public long windowMs() {
    return sliding ? every * unitMs(period) : 0;
  }

  /** 0 if it has no fixed length. */
  private static long unitMs(PeriodKind unit) {
    return switch (unit) {
      case SECOND -> 1_000;
      case MINUTE -> 60_000;
      case HOUR -> 3_600_000;
      case DAY -> 86_400_000;
      case WEEK -> WEEK_MS;
      case MONTH, YEAR, LIFETIME, CONCURRENT -> 0;
    };
  }

  /** No period is longer, whatever the zone's clocks do; 0 if there is only one. */
  public long longestPeriodMs() {
    long hourMs = 3_600_000;
    return every
        * switch (period) {
          case MINUTE -> 2 * 60_000;
          case HOUR -> 2 * hourMs;
          case DAY -> 27 * hourMs;
          case WEEK -> 8 * 24 * hourMs;
          case MONTH -> 32 * 24 * hourMs;
          case YEAR -> 367 * 24 * hourMs;
          case SECOND, LIFETIME, CONCURRENT -> 0;
        };
  }

  /** Whether the whole workspace shares one counter. */
  public boolean isPooled() {
    return per == Per.WORKSPACE;
  }

  /** Whether it takes cluster format 6. */
  public boolean hasOptions() {
    return !isPooled() || every > 1 || !keepsWork() || soft || hasExtras();
  }

  public boolean takesGrants() {
    return isPooled() && keepsWork();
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
        .optional(anchorMs, (ms, to) -> to.fixed64(ms));
    if (hasOptions()) {
      out.varint(
          per.ordinal()
              | (sliding ? SLIDING : 0)
              | (every > 1 ? EVERY_FOLLOWS : 0)
              | (soft ? SOFT : 0)
              | (hasExtras() ? EXTRAS_FOLLOW : 0));
    }
    if (every > 1) {
      out.varint(every);
    }
    if (hasExtras()) {
      extras.write(out);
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
    if (code < OPTIONS_FOLLOW) {
      return plain;
    }
    int options = in.upTo(2 * EXTRAS_FOLLOW - 1);
    if (options % SLIDING >= Per.values().length) {
      throw new MalformedException("no level has the code " + options % SLIDING);
    }
    return plain
        .withPer(Per.values()[options % SLIDING])
        .withSliding((options & SLIDING) != 0)
        .withEvery((options & EVERY_FOLLOWS) == 0 ? 1 : in.varint())
        .withSoft((options & SOFT) != 0)
        .with((options & EXTRAS_FOLLOW) == 0 ? LimitExtras.NONE : LimitExtras.read(in));
  }
}
