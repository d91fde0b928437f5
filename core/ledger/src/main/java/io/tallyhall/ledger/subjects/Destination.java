package io.tallyhall.ledger.subjects;

import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;

/** Where a party's work on one period of a limit counts: there, or in what has succeeded it. */
public record Destination(Limit limit, Period period) {
  public static Destination of(LimitSet limitSet, Limit limit, Period period) {
    var key = new CounterKey(limit.id(), period.endMs());
    CounterKey last = limitSet.successors().last(key);
    return last.equals(key)
        ? new Destination(limit, period)
        : new Destination(limitSet.limit(last.limit()), last.period());
  }
}
