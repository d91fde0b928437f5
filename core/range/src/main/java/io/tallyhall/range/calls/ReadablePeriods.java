package io.tallyhall.range.calls;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.range.leader.PeriodOpener;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells one read which instants lie in a limit's readable periods. The read asks at each of its
 * steps, but {@link ReadAllowance} has it pay for one walk back through them.
 */
final class ReadablePeriods {
  private record Walk(int limit, @Nullable Period from, long toMs) {}

  private final PeriodOpener periods;
  private final Map<Walk, Boolean> walked = new HashMap<>();

  ReadablePeriods(PeriodOpener periods) {
    this.periods = periods;
  }

  boolean include(Account account, int limit, long instantMs, long nowMs) {
    return walked.computeIfAbsent(
        new Walk(limit, periods.find(account, limit, nowMs), instantMs),
        walk -> arrives(account, walk, nowMs));
  }

  /** Without the zone the periods cannot be counted, and any stored one in the past may be read. */
  private boolean arrives(Account account, Walk walk, long nowMs) {
    Period period = walk.from();
    for (int back = 1;
        period != null
            && back < Periods.READABLE
            && !period.isEndless()
            && walk.toMs() < period.startMs();
        back++) {
      period = periods.find(account, walk.limit(), period.startMs() - 1);
    }
    return period == null ? walk.toMs() <= nowMs : period.contains(walk.toMs());
  }
}
