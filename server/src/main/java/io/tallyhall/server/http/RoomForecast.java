package io.tallyhall.server.http;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * When amounts will fit every limit at once, if nobody spends or changes anything meanwhile.
 *
 * @param narrowed see {@link Answer.Outlook}
 */
record RoomForecast(
    List<LimitUsage> usage, List<RoomAhead> ahead, List<String> narrowed, Amounts amounts) {
  /** By then an expired hold can cause no denial. */
  static final long EXPIRY_SLACK_MS = 250;

  RoomForecast {
    usage = usage.stream().filter(it -> !it.soft() && amounts.get(it.meter()) > 0).toList();
    ahead = withNextPeriods(usage, ahead);
  }

  /** In order of time. A limit of which nothing else is known has its size in each later period. */
  private static List<RoomAhead> withNextPeriods(List<LimitUsage> usage, List<RoomAhead> known) {
    List<RoomAhead> all = new ArrayList<>(known);
    for (LimitUsage row : usage) {
      long endMs = row.periodEndMs();
      if (known.stream().noneMatch(it -> it.name().equals(row.name()) && it.fromMs() <= endMs)) {
        all.add(new RoomAhead(row.name(), row.meter(), endMs, row.nextLimit()));
      }
    }
    all.sort(Comparator.comparingLong(RoomAhead::fromMs));
    return all;
  }

  /** Whether the time depends on when holds expire. */
  boolean needsHolds() {
    return usage.stream()
        .anyMatch(limit -> limit.window() == null && missing(limit) > 0 && mayHoldsHelp(limit));
  }

  private boolean mayHoldsHelp(LimitUsage limit) {
    return missing(limit) <= limit.held() || narrowed.contains(limit.name());
  }

  /**
   * Or {@link Answer#NEVER}. A limit's holds are in the order of their expiry, and may be only some
   * of the open ones. A storm asks this for every denial, so it reads no more of them than it
   * needs.
   */
  long fitsAtMs(Map<String, List<Answer.OpenHold>> holdsByLimit, long nowMs) {
    Function<String, List<Answer.OpenHold>> holds =
        name -> holdsByLimit.getOrDefault(name, List.of());
    Map<String, Long> fitsFromMs = new HashMap<>();
    usage.forEach(
        row -> fitsFromMs.put(row.name(), fitsFromMs(row, holds.apply(row.name()), nowMs)));
    long atMs = fitsFromMs.values().stream().reduce(nowMs, Math::max);
    for (RoomAhead next : ahead) {
      if (atMs < next.fromMs()) {
        break;
      }
      fitsFromMs.put(next.name(), fitsFromMs(next, holds.apply(next.name()), nowMs));
      atMs = fitsFromMs.values().stream().reduce(Math.max(nowMs, next.fromMs()), Math::max);
    }
    return atMs;
  }

  private long fitsFromMs(RoomAhead next, List<Answer.OpenHold> holds, long nowMs) {
    long spare = next.room() - amounts.get(next.meter());
    return spare < 0
        ? Answer.NEVER
        : usage.stream()
            .filter(row -> row.name().equals(next.name()) && next.fromMs() < row.periodEndMs())
            .mapToLong(row -> freedAtMs(row, row.held() - spare, holds, nowMs))
            .reduce(nowMs, Math::max);
  }

  private long fitsFromMs(LimitUsage limit, List<Answer.OpenHold> holds, long nowMs) {
    if (missing(limit) <= 0) {
      return nowMs;
    }
    Window window = limit.window();
    if (window != null) {
      // Holds mostly become work, so where they have to end, only asking again can tell.
      long toLeave = missing(limit) - (missing(limit) > limit.inWindow() ? limit.held() : 0);
      long leftAtMs =
          toLeave <= 0 ? 0 : window.fallsToAtMs(Math.max(0, limit.inWindow() - toLeave));
      return amounts.get(limit.meter()) > limit.nextLimit()
          ? Answer.NEVER
          : Math.max(nowMs + 1, leftAtMs);
    }
    return mayHoldsHelp(limit) && (missing(limit) <= limit.held() || freeEnough(limit, holds))
        ? Math.min(limit.periodEndMs(), freedAtMs(limit, missing(limit), holds, nowMs))
        : limit.periodEndMs();
  }

  private boolean freeEnough(LimitUsage limit, List<Answer.OpenHold> holds) {
    long missing = missing(limit);
    for (int i = 0; i < holds.size() && missing > 0; i++) {
      missing -= roomFreed(holds.get(i), limit);
    }
    return missing <= 0;
  }

  private long roomFreed(Answer.OpenHold hold, LimitUsage limit) {
    return narrowed.contains(limit.name()) || isInThePeriod(hold, limit)
        ? hold.amounts().get(limit.meter()) - roomKept(hold, limit)
        : 0;
  }

  /** Its expiry bills what it has reported. */
  private static long roomKept(Answer.OpenHold hold, LimitUsage limit) {
    return hold.reported() == null
        ? 0
        : Math.min(hold.reported().get(limit.meter()), hold.amounts().get(limit.meter()));
  }

  private static boolean isInThePeriod(Answer.OpenHold hold, LimitUsage limit) {
    return hold.decidedAtMs() >= limit.periodStartMs()
        && (hold.limits() == null || hold.limits().contains(limit.name()));
  }

  /**
   * If the holds that were read do not free enough, their last expiry stands for the rest, unless
   * their reports leave too little to free.
   */
  private long freedAtMs(LimitUsage limit, long needed, List<Answer.OpenHold> holds, long nowMs) {
    long atMs = nowMs;
    long missing = needed;
    long kept = 0;
    for (int i = 0; i < holds.size() && missing > 0; i++) {
      long taken = roomFreed(holds.get(i), limit);
      kept += isInThePeriod(holds.get(i), limit) ? roomKept(holds.get(i), limit) : 0;
      if (taken > 0) {
        missing -= taken;
        atMs = holds.get(i).expiresAtMs() + EXPIRY_SLACK_MS;
      }
    }
    return missing > 0 && kept > 0 && needed > limit.held() - kept ? limit.periodEndMs() : atMs;
  }

  private long missing(LimitUsage limit) {
    return amounts.get(limit.meter()) - limit.room();
  }
}
