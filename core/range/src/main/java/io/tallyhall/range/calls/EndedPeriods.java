package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.range.escrow.CensusListener.PeriodRef;
import io.tallyhall.range.leader.PeriodOpener;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The periods of a workspace that end in a window: all of them, or else a refusal. */
final class EndedPeriods {
  /** A holder never drops its newest so many: those readable, and one that is funded ahead. */
  private static final int KEPT = Periods.READABLE + 1;

  private final PeriodOpener periods;
  private final ReadablePeriods readable;
  private final Account account;
  private final UsageWindow window;
  private final long nowMs;
  private final List<PeriodRef> periodRefs = new ArrayList<>();
  private @Nullable Answer refusal;

  EndedPeriods(
      PeriodOpener periods,
      ReadablePeriods readable,
      Account account,
      List<Limit> limits,
      UsageWindow window,
      long nowMs) {
    this.periods = periods;
    this.readable = readable;
    this.account = account;
    this.window = window;
    this.nowMs = nowMs;
    List<Limit> named = limits.stream().filter(limit -> window.covers(limit.name())).toList();
    if (named.isEmpty() && !window.name().isEmpty()) {
      refusal =
          new Answer.Refused(Status.NO_LIMIT, "the workspace has no limit named " + window.name());
    }
    for (Limit limit : named) {
      if (!window.covers(limit.spec().period())) {
        continue;
      }
      if (limit.live()) {
        addLive(limit);
      } else {
        addDeleted(limit);
      }
      if (periodRefs.size() > Rules.MAX_PAGE) {
        refuse("over " + Rules.MAX_PAGE + " periods end in the window; shorten it, or give a name");
        break;
      }
    }
  }

  List<PeriodRef> periodRefs() {
    return refusal == null ? periodRefs : List.of();
  }

  @Nullable Answer refusal() {
    return refusal;
  }

  private void addLive(Limit limit) {
    int first = periodRefs.size();
    // Work can be stamped when the limit was absent, by a holder whose time lags or by a restore.
    addStored(
        limit, storedPeriods(limit).stream().filter(period -> !limit.isLiveIn(period)).toList());
    addWhileLive(limit);
    periodRefs.subList(first, periodRefs.size()).sort(Comparator.comparingLong(PeriodRef::timeMs));
  }

  private void addWhileLive(Limit limit) {
    long fromMs = Math.max(window.fromMs() - 1, limit.createdAtMs());
    Period earliest = periods.find(account, limit.id(), fromMs);
    long firstMs = limit.mayBeLiveFrom(earliest == null ? fromMs : earliest.startMs());
    for (long timeMs = firstMs; ; ) {
      Period period = periods.find(account, limit.id(), timeMs);
      if (period == null) {
        // The zone is unknown here. Opening this period refuses the call as busy.
        periodRefs.add(new PeriodRef(limit.id(), timeMs));
        return;
      } else if (period.isEndless() || period.startMs() >= window.beforeMs()) {
        return;
      } else if (timeMs == firstMs
          && period.startMs() <= nowMs
          && !readable.include(account, limit.id(), timeMs, nowMs)) {
        // Even if it ends later, so that a short window tells whether an instant can be read.
        refuseAsForgotten(limit);
        return;
      } else if (period.endMs() >= window.beforeMs()) {
        return;
      } else if (period.startMs() > nowMs) {
        refuse("a period of " + limit.name() + " that ends in the window has not begun");
        return;
      }
      periodRefs.add(new PeriodRef(limit.id(), timeMs));
      timeMs = limit.mayBeLiveFrom(period.endMs());
    }
  }

  /**
   * Only stored periods can have usage. Every holder keeps its newest ones, however old they are,
   * so a limit that was deleted long ago does not get in the way of later windows.
   */
  private void addDeleted(Limit limit) {
    if (keptFromMs(account, limit) >= window.fromMs() && limit.createdAtMs() < window.beforeMs()) {
      refuseAsForgotten(limit);
      return;
    }
    addStored(limit, storedPeriods(limit));
  }

  /** Every holder has that deleted limit's periods from this instant on. */
  static long keptFromMs(Account account, Limit deleted) {
    List<Period> stored = account.periods(deleted.id()).periods();
    if (stored.size() < Periods.READABLE) {
      return Long.MIN_VALUE;
    }
    // A limit's first period is stored when it is put, so one that is older has forgotten some.
    long startMs = stored.get(Math.max(0, stored.size() - KEPT)).startMs();
    return deleted.createdAtMs() < startMs ? startMs : Long.MIN_VALUE;
  }

  private List<Period> storedPeriods(Limit limit) {
    return account.periods(limit.id()).periods();
  }

  private void addStored(Limit limit, List<Period> stored) {
    for (Period period : stored) {
      if (!period.isEndless() && window.holds(period.endMs())) {
        periodRefs.add(new PeriodRef(limit.id(), period.startMs()));
      }
    }
  }

  private void refuseAsForgotten(Limit limit) {
    refuse(
        "the window reaches back beyond the %d periods that are kept of %s%s, whose period is %s"
            .formatted(
                Periods.READABLE - 1,
                limit.live() ? "" : "the deleted limit ",
                limit.name(),
                limit.spec().period().name().toLowerCase(Locale.ROOT)));
  }

  private void refuse(String message) {
    refusal = new Answer.Refused(Status.INVALID, message);
  }
}
