package io.tallyhall.range.escrow;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.plan.Cost;
import io.tallyhall.ledger.plan.LimitSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** How much of each limit a holder has lately granted, and so how much it wants free. */
final class DemandEstimate {
  /** Holders keep budget for this much demand, enough to outlast an election at home. */
  static final long HORIZON_MS = 8_000;

  private static final double MEMORY_MS = 1_000;

  /** By limit: a sum of amounts that fades over about {@link #MEMORY_MS}. */
  private double[] recent = new double[1];

  void note(LimitSet plan, Cost cost) {
    for (int limit : plan.limitsOn(cost)) {
      note(limit, plan.amountOn(limit, cost));
    }
  }

  void note(int limit, long amount) {
    if (recent.length <= limit) {
      recent = Arrays.copyOf(recent, limit + 1);
    }
    recent[limit] += (double) amount;
  }

  void fade(long elapsedNanos) {
    Arrays.setAll(recent, limit -> recent[limit] * MEMORY_MS / (MEMORY_MS + elapsedNanos / 1e6));
  }

  /** For the current periods, and for the next ones when they are about to start. */
  Map<Budget, Long> wants(Account account, long nowMs) {
    Map<Budget, Long> wants = new LinkedHashMap<>();
    for (int limit = 0; limit < recent.length; limit++) {
      long want = want(account, limit);
      for (long timeMs : new long[] {nowMs, nowMs + HORIZON_MS}) {
        if (want > 0 && account.hasPeriod(limit, timeMs)) {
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

  private long want(Account account, int limit) {
    long want = Math.min(Rules.MAX_AMOUNT, (long) (recent[limit] * HORIZON_MS / MEMORY_MS));
    return want > 0 && account.plan().limit(limit).live() ? want : 0;
  }
}
