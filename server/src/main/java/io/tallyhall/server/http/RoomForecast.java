package io.tallyhall.server.http;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Window;
import java.util.Comparator;
import java.util.List;

/** When amounts will fit every limit at once, if nobody spends or changes anything meanwhile. */
record RoomForecast(List<LimitUsage> usage, Amounts amounts) {
  /** By then an expired hold can cause no denial. */
  static final long EXPIRY_SLACK_MS = 250;

  RoomForecast {
    usage = usage.stream().filter(it -> !it.soft() && amounts.get(it.meter()) > 0).toList();
  }

  /** Whether the time depends on when holds expire. */
  boolean needsHolds() {
    return usage.stream()
        .anyMatch(
            limit ->
                limit.window() == null && missing(limit) > 0 && missing(limit) <= limit.held());
  }

  /** Or {@link Answer#NEVER}. {@code holds} may be only some of the open ones. */
  long fitsAtMs(List<Answer.OpenHold> holds, long nowMs) {
    long atMs =
        usage.stream().mapToLong(it -> fitsFromMs(it, holds, nowMs)).reduce(nowMs, Math::max);
    // Room that a grant gave may be gone by the time the others have
    // some.
    return usage.stream().anyMatch(it -> atMs >= it.periodEndMs() && !fitsNextPeriod(it))
        ? Answer.NEVER
        : atMs;
  }

  private long fitsFromMs(LimitUsage limit, List<Answer.OpenHold> holds, long nowMs) {
    if (missing(limit) <= 0) {
      return nowMs;
    }
    Window window = limit.window();
    if (window != null) {
      // Holds mostly become work, so where they alone are in the way, only asking again can tell.
      return amounts.get(limit.meter()) > limit.nextLimit()
          ? Answer.NEVER
          : Math.max(nowMs + 1, window.fallsToAtMs(Math.max(0, limit.inWindow() - missing(limit))));
    }
    return missing(limit) > limit.held()
        ? limit.periodEndMs()
        : Math.min(limit.periodEndMs(), freedAtMs(limit, holds, nowMs));
  }

  /** If the holds that were read do not free enough, their last expiry stands for the rest. */
  private long freedAtMs(LimitUsage limit, List<Answer.OpenHold> holds, long nowMs) {
    List<Answer.OpenHold> inTheWay =
        holds.stream()
            .filter(hold -> hold.decidedAtMs() >= limit.periodStartMs())
            .filter(hold -> hold.limits() == null || hold.limits().contains(limit.name()))
            .filter(hold -> hold.amounts().get(limit.meter()) > 0)
            .sorted(Comparator.comparingLong(Answer.OpenHold::expiresAtMs))
            .toList();
    long atMs = nowMs;
    long missing = missing(limit);
    for (int i = 0; i < inTheWay.size() && missing > 0; i++) {
      missing -= inTheWay.get(i).amounts().get(limit.meter());
      atMs = inTheWay.get(i).expiresAtMs() + EXPIRY_SLACK_MS;
    }
    return atMs;
  }

  private long missing(LimitUsage limit) {
    return amounts.get(limit.meter()) - limit.room();
  }

  private boolean fitsNextPeriod(LimitUsage limit) {
    return limit.periodEndMs() != Answer.NEVER && amounts.get(limit.meter()) <= limit.nextLimit();
  }
}
