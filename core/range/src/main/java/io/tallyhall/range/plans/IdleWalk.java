package io.tallyhall.range.plans;

import io.tallyhall.ledger.CreditTime;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.range.leader.PeriodOpener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts by the calendar the periods that nobody has opened, since each of them rolls over. */
record IdleWalk(PeriodOpener periods, Account account, String name) {
  /** For one command, so that a long outage holds up no turn for more than a few milliseconds. */
  private static final int MOST_PERIODS = 2_048;

  /**
   * Goes as far towards that instant as one command may, and opens the period that it reaches. Null
   * if the zone is unknown here.
   */
  @Nullable CreditTime towards(long timeMs) {
    Limit live = account.limitSet().live(name);
    if (live == null) {
      return new CreditTime(timeMs, List.of());
    }
    long reachedMs = timeMs;
    List<CreditTime.IdleRun> runs = new ArrayList<>();
    for (Place place : account.credits().of(name)) {
      long fromMs = place.allotment().period().endMs();
      if (place.limit().live() && place.credits().rollover().withGap() && fromMs <= reachedMs) {
        CreditTime walked = after(place, reachedMs);
        if (walked == null) {
          return null;
        }
        reachedMs = walked.timeMs();
        runs.addAll(walked.idleRuns());
      }
    }
    return periods.open(account, live.id(), reachedMs) == null
        ? new CreditTime(reachedMs, runs)
        : null;
  }

  /** It counts no more periods than it takes to fill the balance. */
  private @Nullable CreditTime after(Place place, long timeMs) {
    int limit = place.limit().id();
    long fromMs = place.allotment().period().endMs();
    Period last = periods.find(account, limit, timeMs);
    if (last == null) {
      return null;
    } else if (account.hasPeriod(limit, fromMs)) {
      return new CreditTime(timeMs, List.of());
    }
    long endMs = Math.min(last.startMs(), account.periods(limit).gapAround(fromMs).endMs());
    Rollover rule = place.credits().rollover();
    long size = place.allotment().pool().size();
    long enough = size == 0 ? 0 : Math.ceilDiv(rule.upTo(), size);
    long count = 0;
    for (long atMs = fromMs; atMs < endMs && count < enough; count++) {
      Period idle = periods.find(account, limit, atMs);
      if (idle == null) {
        return null;
      } else if (count == MOST_PERIODS) {
        return reaching(atMs, new Period(fromMs, atMs), count);
      }
      atMs = idle.endMs();
    }
    return reaching(timeMs, new Period(fromMs, endMs), count);
  }

  private static CreditTime reaching(long timeMs, Period gap, long count) {
    return new CreditTime(timeMs, List.of(new CreditTime.IdleRun(gap, count)));
  }
}
