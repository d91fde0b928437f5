package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a {@link LimitSpec} that any PUT may change, like the size.
 *
 * @param alertAt rising percentages of the limit; those at which it raises an alert
 * @param rollover the balance up to which a period's unspent size becomes credit
 * @param alertBelow the balance below which it raises an alert. 0 turns that off, and a PUT with
 *     null keeps the limit's own, so that a caller who does not know this option never ends it.
 */
public record LimitExtras(List<Integer> alertAt, long rollover, @Nullable Long alertBelow) {
  public static final LimitExtras NONE = new LimitExtras(List.of(), 0, null);
  public static final int HIGHEST_PERCENT = 1_000;

  private static final int MOST_THRESHOLDS = 16;

  // The flags that say which fields follow.
  private static final int ALERT_AT = 1;
  private static final int ROLLOVER = 2;
  private static final int ALERT_BELOW = 4;
  private static final int ALL_FLAGS = ALERT_AT | ROLLOVER | ALERT_BELOW;

  /** No work reaches this anew, so it is never told. */
  private static final List<Integer> NO_THRESHOLD = List.of(0);

  public LimitExtras {
    Rules.checkRange("rollover", rollover, 0, Rules.MAX_AMOUNT);
    Rules.checkAmount("alert_below", alertBelow == null ? 0 : alertBelow);
    alertAt.forEach(LimitExtras::checkPercent);
    alertAt = alertAt.stream().distinct().sorted().toList();
    Rules.check(
        alertAt.size() <= MOST_THRESHOLDS, "alert_at may have " + MOST_THRESHOLDS + " percentages");
  }

  public LimitExtras withAlertAt(long... percentages) {
    return new LimitExtras(
        Arrays.stream(percentages).mapToObj(LimitExtras::checkPercent).toList(),
        rollover,
        alertBelow);
  }

  public LimitExtras withRollover(long upTo) {
    return new LimitExtras(alertAt, upTo, alertBelow);
  }

  public LimitExtras withAlertBelow(@Nullable Long balance) {
    return new LimitExtras(alertAt, rollover, balance);
  }

  /** 0 if no balance raises an alert. */
  public long lowBalance() {
    return alertBelow == null ? 0 : alertBelow;
  }

  /** The percentages by which a period is watched. They are empty only if it has no alerts. */
  public List<Integer> watchedAt() {
    return alertAt.isEmpty() && lowBalance() > 0 ? NO_THRESHOLD : alertAt;
  }

  public boolean hasAlerts() {
    return !watchedAt().isEmpty();
  }

  /** What a PUT under an idempotency key must repeat. */
  List<Object> values() {
    return alertBelow == null ? List.of(alertAt, rollover) : List.of(alertAt, rollover, alertBelow);
  }

  /** For a limit that takes no grants. */
  void checkWithoutGrants(boolean keepsWork) {
    Rules.check(
        rollover == 0,
        "rollover is not for a sliding or concurrent limit, or one per subject or member");
    Rules.check(
        lowBalance() == 0,
        "alert_below is not for a sliding or concurrent limit, or one per subject or member");
    Rules.check(
        keepsWork || alertAt.isEmpty(), "alert_at is not for a sliding or concurrent limit");
  }

  private static int checkPercent(long percent) {
    Rules.check(
        percent >= 1 && percent <= HIGHEST_PERCENT,
        "alert_at must list whole percentages from 1 to " + HIGHEST_PERCENT);
    return (int) percent;
  }

  void write(ByteWriter out) {
    out.varint(
        (alertAt.isEmpty() ? 0 : ALERT_AT)
            | (rollover > 0 ? ROLLOVER : 0)
            | (alertBelow == null ? 0 : ALERT_BELOW));
    if (!alertAt.isEmpty()) {
      out.list(alertAt, (percent, to) -> to.varint(percent));
    }
    if (rollover > 0) {
      out.varint(rollover);
    }
    if (alertBelow != null) {
      out.varint(alertBelow);
    }
  }

  static LimitExtras read(ByteReader in) {
    int flags = in.upTo(ALL_FLAGS);
    return new LimitExtras(
        (flags & ALERT_AT) == 0 ? List.of() : in.list(from -> from.upTo(HIGHEST_PERCENT)),
        (flags & ROLLOVER) == 0 ? 0 : in.varint(),
        (flags & ALERT_BELOW) == 0 ? null : in.varint());
  }
}
