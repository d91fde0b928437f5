package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/**
 * A grant that a later line with its key may repeat. Once the old cluster has forgotten the key,
 * that line can also be a new grant.
 *
 * @param periodStartMs null if the grant's answer was not logged
 * @param keptThroughMs the key was remembered at least so long
 */
record KnownGrant(long amount, @Nullable Long periodStartMs, long keptThroughMs) {
  /** Two are left off, since periods differ in length. */
  private static final int PERIODS_KEPT = Periods.READABLE - 2;

  static KnownGrant in(Period period, long amount) {
    long keptThroughMs =
        period.isEndless()
            ? Answer.NEVER
            : period.endMs()
                + Math.max(Rules.MAX_TTL_MS, PERIODS_KEPT * (period.endMs() - period.startMs()));
    return new KnownGrant(amount, period.startMs(), keptThroughMs);
  }

  static KnownGrant of(TimedChange grant) {
    return new KnownGrant(
        ((Request.Grant) grant.line().request()).amount(),
        grant.line().periodStartMs(),
        grant.fromMs() + Rules.MAX_TTL_MS);
  }

  /** Whether that line's amount or answer shows that it is a new grant. */
  boolean isFollowedBy(TimedChange later) {
    KnownGrant other = of(later);
    boolean otherPeriod =
        periodStartMs != null
            && other.periodStartMs != null
            && !ChangeLine.isSameStart(periodStartMs, other.periodStartMs);
    return keptThroughMs < later.throughMs() && (otherPeriod || amount != other.amount);
  }

  /** Whether it may be a new grant, and no answer says. */
  boolean mayBeFollowedBy(TimedChange later) {
    return keptThroughMs < later.throughMs()
        && (periodStartMs == null || later.line().periodStartMs() == null);
  }
}
