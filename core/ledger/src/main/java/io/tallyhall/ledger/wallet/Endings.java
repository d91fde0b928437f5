package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.List;

/** Ends grants and periods. What an ended grant has paid or pledged stays as it is. */
record Endings(WalletState state, long nextSpan) {
  static long dueAtMs(WalletState state) {
    return state.periods.stream()
        .filter(PeriodSpending::isRunning)
        .mapToLong(period -> period.key.periodEndMs())
        .reduce(state.sources.creditEndsAtMs(), Math::min);
  }

  void applyNextDue() {
    long atMs = dueAtMs(state);
    if (atMs == Answer.NEVER) {
      throw new AssertionError("nothing is due");
    }
    expire(state.sources.liveCredit().stream().takeWhile(it -> it.expiresAtMs == atMs).toList());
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
      end(isLive ? List.of(grant) : List.of());
      grant.expiredFirst = state.usesFormat9 && grant.endedByExpiry() && !isLive;
      grant.takenBack = isLive ? grant.left() : 0;
    }
  }

  void endAllCredit() {
    boolean hasClosed = false;
    for (Source credit : List.copyOf(state.sources.liveCredit())) {
      if (!hasClosed && !isUsedUpForGood(credit)) {
        state.closeSpan(nextSpan);
        hasClosed = true;
      }
      state.end(credit);
      credit.takenBack = credit.left();
    }
    for (PeriodSpending period : state.periods) {
      period.rollover = 0;
      period.size.rollsUpTo = 0;
      period.size.amount -= period.size.rolled;
      period.size.rolled = 0;
    }
  }

  /**
   * While an expiry waits, home admits what fits the size into the open span. Those keys must end
   * up in the span that they would have had without the wait, so such a span stays open.
   */
  private void expire(List<Source> credits) {
    PeriodSpending current = state.current();
    if (state.usesFormat9
        && current != null
        && current.hasOnlyUsedItsSize()
        && !credits.stream().allMatch(Endings::isUsedUpForGood)) {
      // A claim from before the expiry must still be made again.
      state.takeNumber(nextSpan);
      credits.forEach(credit -> state.end(credit, current.spans.getLast().number));
    } else {
      end(credits);
    }
  }

  private void end(List<Source> ending) {
    if (!ending.stream().allMatch(Endings::isUsedUpForGood)) {
      state.closeSpan(nextSpan);
    }
    ending.forEach(state::end);
  }

  private static boolean isUsedUpForGood(Source grant) {
    return grant.left() == 0
        && grant.spans.stream().allMatch(it -> it.period.isFinal() || it.parts.of(grant) == 0);
  }
}
