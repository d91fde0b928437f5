package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The parts of a {@link LimitSpec} that any PUT may change, like the size.
 *
 * @param alertAt rising percentages of the limit; without any, the limit raises no alerts
 * @param rollover the balance up to which a period's unspent size becomes credit
 */
public record LimitExtras(List<Integer> alertAt, long rollover) {
  public static final LimitExtras NONE = new LimitExtras(List.of(), 0);
  public static final int HIGHEST_PERCENT = 1_000;

  private static final int MOST_THRESHOLDS = 16;

  // The flags that say which fields follow.
  private static final int ALERT_AT = 1;
  private static final int ROLLOVER = 2;
  private static final int ALL_FLAGS = ALERT_AT | ROLLOVER;

  public LimitExtras {
    Rules.checkRange("rollover", rollover, 0, Rules.MAX_AMOUNT);
    alertAt.forEach(LimitExtras::checkPercent);
    alertAt = alertAt.stream().distinct().sorted().toList();
    Rules.check(
        alertAt.size() <= MOST_THRESHOLDS, "alert_at may have " + MOST_THRESHOLDS + " percentages");
  }

  public LimitExtras withAlertAt(long... percentages) {
    return new LimitExtras(
        Arrays.stream(percentages).mapToObj(LimitExtras::checkPercent).toList(), rollover);
  }

  public LimitExtras withRollover(long upTo) {
    return new LimitExtras(alertAt, upTo);
  }

  public boolean hasAlerts() {
    return !alertAt.isEmpty();
  }

  /** What a PUT under an idempotency key must repeat. */
  List<Object> values() {
    return List.of(alertAt, rollover);
  }

  /** For a limit that takes no grants. */
  void checkAbsent() {
    Rules.check(
        rollover == 0,
        "rollover is not for a sliding or concurrent limit, or one per subject or member");
    Rules.check(
        !hasAlerts(),
        "alert_at is not for a sliding or concurrent limit, or one per subject or member");
  }

  private static int checkPercent(long percent) {
    Rules.check(
        percent >= 1 && percent <= HIGHEST_PERCENT,
        "alert_at must list whole percentages from 1 to " + HIGHEST_PERCENT);
    return (int) percent;
  }

  void write(ByteWriter out) {
    out.varint((hasAlerts() ? ALERT_AT : 0) | (rollover > 0 ? ROLLOVER : 0));
    if (hasAlerts()) {
      out.list(alertAt, (percent, to) -> to.varint(percent));
    }
    if (rollover > 0) {
      out.varint(rollover);
    }
  }

  static LimitExtras read(ByteReader in) {
    int flags = in.upTo(ALL_FLAGS);
    return new LimitExtras(
        (flags & ALERT_AT) == 0 ? List.of() : in.list(from -> from.upTo(HIGHEST_PERCENT)),
        (flags & ROLLOVER) == 0 ? 0 : in.varint());
  }
}
