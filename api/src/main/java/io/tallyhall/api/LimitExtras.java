package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The parts of a {@link LimitSpec} that any PUT may change, like the size.
 *
 * @param alertAt rising percentages of the limit; without any, the limit raises no alerts
 */
public record LimitExtras(List<Integer> alertAt) {
  public static final LimitExtras NONE = new LimitExtras(List.of());
  public static final int HIGHEST_PERCENT = 1_000;

  private static final int MOST_THRESHOLDS = 16;

  // The flags that say which fields follow.
  private static final int ALERT_AT = 1;
  private static final int ALL_FLAGS = ALERT_AT;

  public LimitExtras {
    alertAt.forEach(LimitExtras::checkPercent);
    alertAt = alertAt.stream().distinct().sorted().toList();
    Rules.check(
        alertAt.size() <= MOST_THRESHOLDS, "alert_at may have " + MOST_THRESHOLDS + " percentages");
  }

  public LimitExtras withAlertAt(long... percentages) {
    return new LimitExtras(Arrays.stream(percentages).mapToObj(LimitExtras::checkPercent).toList());
  }

  public boolean hasAlerts() {
    return !alertAt.isEmpty();
  }

  /** What a PUT under an idempotency key must repeat. */
  List<Object> values() {
    return List.of(alertAt);
  }

  /** For a limit that takes no grants. */
  void checkAbsent() {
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
    out.varint(hasAlerts() ? ALERT_AT : 0);
    if (hasAlerts()) {
      out.list(alertAt, (percent, to) -> to.varint(percent));
    }
  }

  static LimitExtras read(ByteReader in) {
    int flags = in.upTo(ALL_FLAGS);
    return new LimitExtras(
        (flags & ALERT_AT) == 0 ? List.of() : in.list(from -> from.upTo(HIGHEST_PERCENT)));
  }
}
