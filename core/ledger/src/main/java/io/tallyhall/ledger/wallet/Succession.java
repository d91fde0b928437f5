package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** Makes a limit's period the current one, with a size of its own or its predecessor's. */
record Succession(WalletState state, long nextSpan) {
  void enter(Terms terms, @Nullable CounterKey predecessor) {
    PeriodSpending old =
        state.findPeriod(predecessor).filter(PeriodSpending::isRunning).orElse(null);
    PeriodSpending period = state.findPeriod(terms.key()).orElseGet(() -> newPeriod(terms, old));
    if (!period.isRunning()) {
      throw new AssertionError(terms + " is over");
    }
    if (!period.isCurrent()) {
      state.leaveCurrent(nextSpan);
      state.makeCurrent(period);
      if (old != null) {
        share(old, period);
      }
    } else if (terms.size() >= period.size.amount) {
      state.pinOpenSpan();
    } else if (period.size.left() - period.spans.getLast().paid()
        < period.size.amount - terms.size()) {
      state.closeSpan(nextSpan);
    }
    boolean isCut = terms.size() < period.size.amount;
    period.rollover = terms.rollover();
    period.size.rollsUpTo = 0;
    period.size.lapsed = 0;
    period.size.resize(terms.size());
    if (period.soft && isCut) {
      new Settlement(state).unpledge(period, Rules.MAX_AMOUNT);
    }
  }

  private PeriodSpending newPeriod(Terms terms, @Nullable PeriodSpending old) {
    return state.newPeriod(terms, nextSpan, old == null ? null : old.size);
  }

  private void share(PeriodSpending old, PeriodSpending period) {
    if (!period.size.equals(old.size)) {
      bringUsage(period, old.size);
    }
    long endMs = period.key.periodEndMs();
    if (new Period(period.startMs, endMs)
        .hasBoundsOf(new Period(old.startMs, old.key.periodEndMs()))) {
      long own = period.family;
      state.sources.stream()
          .filter(it -> it.family() == own)
          .forEach(it -> it.setFamily(old.family));
      state.periods.stream().filter(it -> it.family == own).forEach(it -> it.family = old.family);
    }
  }

  /** A limit that comes back resumes its usage, which now counts against the shared size. */
  private static void bringUsage(PeriodSpending period, Source shared) {
    for (Span span : period.spans) {
      long part = span.removePart(period.size);
      period.size.amount -= part;
      span.addPart(shared, part);
      long counted = span.number == 0 ? Math.min(part, shared.takenOver) : 0;
      shared.takenOver -= counted;
      shared.addLeft(-(part - counted));
    }
    period.size = shared;
    period.takenForHolds = 0;
  }
}
