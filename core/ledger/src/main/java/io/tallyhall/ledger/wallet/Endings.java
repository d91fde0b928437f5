package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Ends grants and periods. What an ended grant has paid or pledged stays as it is. */
record Endings(WalletState state, long nextSpan) {
  static long dueAtMs(WalletState state) {
    return state.periods.stream()
        .filter(PeriodSpending::isRunning)
        .mapToLong(period -> period.key.periodEndMs())
        .reduce(state.creditEndsAtMs(), Math::min);
  }

  void applyNextDue() {
    long atMs = dueAtMs(state);
    if (atMs == Answer.NEVER) {
      throw new AssertionError("nothing is due");
    }
    end(source -> source.expiresAtMs == atMs);
    for (PeriodSpending period : List.copyOf(state.periods)) {
      if (period.isRunning() && period.key.periodEndMs() == atMs) {
        if (period.isCurrent()) {
          period.size.rollsUpTo = period.rollover;
          state.leaveCurrent(nextSpan);
          new Receipts(state).noteEnd(period);
          period.size.rollsAtMost =
              period.size.rolled + Math.max(0, period.rollover - state.rolledOver());
        }
        period.stage = PeriodSpending.Stage.OVER;
      }
    }
  }

  /** Returns the last of their ends, or 0. */
  static long endReplacedPeriods(WalletState state, long throughMs) {
    long lastMs = 0;
    for (PeriodSpending period : state.periods) {
      if (period.stage == PeriodSpending.Stage.REPLACED && period.key.periodEndMs() <= throughMs) {
        period.stage = PeriodSpending.Stage.OVER;
        lastMs = Math.max(lastMs, period.key.periodEndMs());
      }
    }
    return lastMs;
  }

  void takeBack(Source grant) {
    if (!grant.isTakenBack()) {
      boolean isLive = grant.isLive();
      end(grant::equals);
      grant.takenBack = isLive ? grant.left : 0;
    }
  }

  void endAllCredit() {
    Set<Source> paying = payingSources();
    boolean hasClosed = false;
    for (Source credit : state.sources) {
      if (credit.isCredit() && credit.isLive()) {
        if (!hasClosed && !isUsedUpForGood(credit, paying)) {
          state.closeSpan(nextSpan);
          hasClosed = true;
        }
        state.end(credit);
        credit.takenBack = credit.left;
      }
    }
    for (PeriodSpending period : state.periods) {
      period.rollover = 0;
      period.size.rollsUpTo = 0;
      period.size.amount -= period.size.rolled;
      period.size.rolled = 0;
    }
  }

  private void end(Predicate<Source> ends) {
    List<Source> ending = state.sources.stream().filter(Source::isLive).filter(ends).toList();
    Set<Source> paying = ending.isEmpty() ? Set.of() : payingSources();
    if (!ending.stream().allMatch(grant -> isUsedUpForGood(grant, paying))) {
      state.closeSpan(nextSpan);
    }
    ending.forEach(state::end);
  }

  private static boolean isUsedUpForGood(Source grant, Set<Source> paying) {
    return grant.left == 0 && !paying.contains(grant);
  }

  /** Those that have a part in a period which is not final. */
  private Set<Source> payingSources() {
    Set<Source> paying = new HashSet<>();
    state
        .spans()
        .filter(span -> !span.period.isFinal())
        .forEach(
            span ->
                span.parts.forEach(
                    (source, part) -> {
                      if (part != 0) {
                        paying.add(source);
                      }
                    }));
    return paying;
  }
}
