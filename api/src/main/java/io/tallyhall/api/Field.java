package io.tallyhall.api;

import java.util.List;
import java.util.Locale;

/** What a PUT of a limit or a plan may leave out. The order is part of the protocol and the log. */
public enum Field {
  METER,
  PER,
  SLIDING,
  EVERY,
  SOFT,
  TIME_ZONE,
  ANCHOR,
  ROLLOVER,
  ALERT_AT,
  /** Of a plan, like the next. */
  ITEMISE,
  DEFAULT;

  /** Throws {@link InvalidRequestException} if the rest of the spec rules that value out. */
  LimitSpec copy(LimitSpec from, LimitSpec to) {
    return switch (this) {
      case METER -> to.withMeter(from.meter());
      case PER -> {
        // Thresholds for each subject are other ones than a workspace's, so neither is implied.
        Rules.check(
            !to.withPer(from.per()).alertsParties() || !to.isPooled(), "alert_at needs per");
        yield to.withPer(from.per());
      }
      case SLIDING -> to.withSliding(from.sliding());
      case EVERY -> to.withEvery(from.every());
      case SOFT -> to.withSoft(from.soft());
      case TIME_ZONE -> to.withCalendar(from.timeZone(), to.anchorMs());
      case ANCHOR -> to.withCalendar(to.timeZone(), from.anchorMs());
      case ROLLOVER -> to.withRollover(from.extras().rollover());
      case ALERT_AT ->
          from.isPooled() == to.isPooled()
              ? to.with(
                  new LimitExtras(
                      from.extras().alertAt(), to.extras().rollover(), to.extras().alertBelow()))
              : to;
      case ITEMISE, DEFAULT -> to;
    };
  }

  /** What turns it off in JSON. A meter has no such value. */
  public Object off() {
    return switch (this) {
      case METER -> "";
      case PER -> Per.WORKSPACE.toString();
      case EVERY -> 1;
      case TIME_ZONE -> "UTC";
      case ANCHOR -> "none";
      case ROLLOVER -> 0;
      case ALERT_AT -> List.of();
      case SLIDING, SOFT, ITEMISE, DEFAULT -> false;
    };
  }

  /** As JSON spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
