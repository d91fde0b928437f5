package io.tallyhall.range.escrow;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** How much of each limit a holder has lately granted, and so how much it wants free. */
final class DemandEstimate {
  /** Holders keep budget for this much demand, enough to outlast an election at home. */
  static final long HORIZON_MS = 8_000;

  private static final double MEMORY_MS = 1_000;

  /** One limit's sums of amounts, which fade over about {@link #MEMORY_MS}. */
  private static final class Recent {
    /** For home, which takes every amount from the pool, so that any may be huge. */
    double atHome;

    /** For other holders, whose allotments are small beside the pool. */
    double elsewhere;

    long lastAmount = 1;

    /** One huge amount is no rate, so it counts only as far as earlier ones bear it out. */
    void add(long amount, boolean claimed) {
      double borneOut = Math.min((double) amount, Math.max(atHome, (double) lastAmount));
      atHome += borneOut;
      elsewhere += claimed ? borneOut : (double) amount;
      lastAmount = Math.max(1, amount);
    }
  }

  private Recent[] recent = {};

  /** What a holder wants free that has lately granted so much. */
  static long wantAfter(double granted) {
    return Math.min(Rules.MAX_AMOUNT, (long) (granted * HORIZON_MS / MEMORY_MS));
  }

  /** For what the holder had free. */
  void note(LimitSet limitSet, Cost cost) {
    for (int limit : limitSet.limitsOn(cost)) {
      of(limit).add(limitSet.amountOn(limit, cost), false);
    }
  }

  /** For what a claim took from the pool. */
  void note(int limit, long amount) {
    of(limit).add(amount, true);
  }

  void fade(long elapsedNanos) {
    double kept = MEMORY_MS / (MEMORY_MS + elapsedNanos / 1e6);
    for (Recent sums : recent) {
      sums.atHome *= kept;
      sums.elsewhere *= kept;
    }
  }

  /** For the current periods, and for the next ones when they are about to start. */
  Map<Budget, Long> wants(Account account, long nowMs) {
    Map<Budget, Long> wants = new LinkedHashMap<>();
    for (int limit = 0; limit < recent.length; limit++) {
      long want = want(account, limit);
      for (long timeMs : new long[] {nowMs, nowMs + HORIZON_MS}) {
        if (want > 0 && !account.kind(limit).isSoft() && account.hasPeriod(limit, timeMs)) {
          wants.put(account.budgetAt(limit, timeMs), want);
        }
      }
    }
    return wants;
  }

  /** Whether {@link #wants} leaves out a period that home has yet to name. */
  boolean lacksPeriod(Account account, long nowMs) {
    return IntStream.range(0, recent.length)
        .anyMatch(
            limit -> want(account, limit) > 0 && !account.hasPeriod(limit, nowMs + HORIZON_MS));
  }

  private Recent of(int limit) {
    if (recent.length <= limit) {
      Recent[] known = recent;
      recent = new Recent[limit + 1];
      Arrays.setAll(recent, i -> i < known.length ? known[i] : new Recent());
    }
    return recent[limit];
  }

  private long want(Account account, int limit) {
    long want = wantAfter(account.isHome() ? recent[limit].atHome : recent[limit].elsewhere);
    Limit known = account.limitSet().limit(limit);
    return known.live() && known.spec().isPooled() ? want : 0;
  }
}
