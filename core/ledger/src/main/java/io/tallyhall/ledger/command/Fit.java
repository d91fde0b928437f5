package io.tallyhall.ledger.command;

import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;

/**
 * How much of some reported work fitted every limit.
 *
 * @param passedLimit the id of a limit that it passed, which had the least room on its meter
 */
public record Fit(Cost charged, int passedLimit) {
  /** No limit was passed, or the record is of cluster format 2, which does not say. */
  public static final int NO_LIMIT = -1;

  public static Fit of(Cost charged) {
    return new Fit(charged, NO_LIMIT);
  }

  /** What that granted verdict leaves of the work. */
  public static Fit of(Cost work, Needs needs, Verdict verdict, LimitSet limitSet) {
    return of(work).after(work, needs, verdict, limitSet);
  }

  /** What a further verdict on the same work leaves of this. */
  Fit after(Cost work, Needs needs, Verdict verdict, LimitSet limitSet) {
    Fit fit = this;
    for (int i = 0; i < verdict.overages().size(); i++) {
      Limit limit = limitSet.limit(needs.limit(i));
      fit = fit.within(limit, work.on(limit.meter()) - verdict.overage(i));
    }
    return fit;
  }

  /** Given that only {@code room} of the work fitted that limit. */
  public Fit within(Limit limit, long room) {
    return room < charged.on(limit.meter())
        ? new Fit(charged.capped(limit.meter(), room), limit.id())
        : this;
  }

  public boolean namesLimit() {
    return passedLimit != NO_LIMIT;
  }
}
