package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a usage read from a census. */
final class UsageReader extends CensusWaiter {
  private final @Nullable Long atMs;
  private final boolean includeDeleted;
  private final boolean looksAhead;
  private final @Nullable UsageWindow window;
  private final ReadablePeriods readable;

  UsageReader(LeaderTerm term, RangeAttempt attempt, Request.ReadUsage request) {
    super(term, attempt);
    this.atMs = request.atMs();
    this.includeDeleted = request.includeDeleted();
    this.looksAhead = request.looksAhead();
    this.window = request.ended();
    this.readable = new ReadablePeriods(term.periods());
  }

  @Override
  protected Object question() {
    return attempt.request();
  }

  /**
   * Where a limit is not live, it has no usage outside its stored periods, and storing more would
   * push out those that have some.
   */
  @Override
  protected List<PeriodRef> periodRefs(Account account, long timeMs) {
    if (window != null) {
      return ended(account, window, timeMs).periodRefs();
    }
    long instantMs = atMs == null ? timeMs : atMs;
    List<PeriodRef> refs = new ArrayList<>();
    for (Limit limit : limits(account)) {
      if (isReadable(account, limit, timeMs)
          && (account.hasPeriod(limit.id(), instantMs) || isLiveAt(account, limit, instantMs))) {
        refs.add(new PeriodRef(limit.id(), instantMs));
      }
    }
    return refs;
  }

  @Override
  protected @Nullable Answer answer(Account account, Census census, long timeMs) {
    Answer refusal = refusal(account, timeMs);
    if (refusal != null) {
      return refusal;
    }
    List<LimitUsage> usage = new ArrayList<>();
    for (Budget budget : budgets(account, timeMs)) {
      if (!UsageRows.hasItsLimit(account, budget.limit(), account.peek(budget), timeMs)) {
        return null;
      }
      Census.Total total = requireNonNull(census.total(budget));
      LimitUsage row =
          UsageRows.of(
              account, budget, total.sum(), census.closes(account, total), term.ledger().timeMs());
      if (row != null && !isEmptyAndLater(account.limitSet().limit(budget.limit()), row)) {
        usage.add(row);
      }
    }
    return looksAhead
        ? new RoomOutlook(account, term.periods()).from(usage)
        : new Answer.Usage(usage);
  }

  /** The only period of a sliding or lifetime limit has no start, so it holds every instant. */
  private boolean isEmptyAndLater(Limit limit, LimitUsage row) {
    return atMs != null
        && limit.spec().isEndless()
        && atMs < limit.createdAtMs()
        && row.used() + row.held() + row.overage() + row.refunded() == 0;
  }

  /** If the zone is unknown here, opening the period refuses the call as busy. */
  private boolean isLiveAt(Account account, Limit limit, long instantMs) {
    Period period = term.periods().find(account, limit.id(), instantMs);
    return period == null ? limit.live() : limit.isLiveIn(period);
  }

  private @Nullable Answer refusal(Account account, long timeMs) {
    if (window != null) {
      return ended(account, window, timeMs).refusal();
    } else if (atMs == null
        || limits(account).isEmpty()
        || limits(account).stream().anyMatch(limit -> isReadable(account, limit, timeMs))) {
      return null;
    }
    return new Answer.Refused(
        Status.INVALID,
        "at must lie in the current period or one of the " + (Periods.READABLE - 1) + " before it");
  }

  private EndedPeriods ended(Account account, UsageWindow ended, long timeMs) {
    return new EndedPeriods(term.periods(), readable, account, limits(account), ended, timeMs);
  }

  /** Whether the instant lies in one of the limit's readable periods. */
  private boolean isReadable(Account account, Limit limit, long timeMs) {
    return atMs == null
        || readable.include(account, limit.id(), atMs, timeMs)
        || (!limit.live()
            && atMs <= timeMs
            && account.hasPeriod(limit.id(), atMs)
            && EndedPeriods.keptFromMs(account, limit) <= atMs);
  }

  private List<Limit> limits(Account account) {
    return account.limitSet().remembered().stream()
        .filter(limit -> limit.spec().isPooled() && (includeDeleted || limit.live()))
        .sorted(Comparator.comparing(Limit::name))
        .toList();
  }
}
