package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when reads may begin a census, which costs a log entry on every range. Time, a decision or
 * many reads must pay for each, so that polling cannot keep an idle workspace writing.
 */
final class ReadPace {
  /** What time alone pays for. */
  private static final long CENSUS_NANOS = 50_000_000;

  private static final long BURST_NANOS = 16 * CENSUS_NANOS;

  private static final int LEAST_READS_PER_CENSUS = 64;

  private long paidAtNanos;
  private boolean hasDecided;
  private Map<Budget, BudgetCounters> counted = Map.of();

  ReadPace(long nowNanos) {
    paidAtNanos = nowNanos;
  }

  /** For each call that home decides, whoever has its key. */
  void noteDecision() {
    hasDecided = true;
  }

  /** Other holders' decisions show only in the totals, so each pays for the census after it. */
  void censusEnded(Census census) {
    Map<Budget, BudgetCounters> before = counted;
    counted = new HashMap<>();
    for (Census.Total total : census.totals()) {
      BudgetCounters now = total.sum();
      BudgetCounters then = before.getOrDefault(total.budget(), now);
      hasDecided |=
          now.used() != then.used() || now.held() != then.held() || now.overage() != then.overage();
      counted.put(total.budget(), now);
    }
  }

  boolean allowsCensus(long nowNanos, int reads, int ranges) {
    return paidAtNanos - nowNanos < BURST_NANOS
        || hasDecided
        || reads >= Math.max(ranges, LEAST_READS_PER_CENSUS);
  }

  void censusBegan(long nowNanos) {
    paidAtNanos = Math.clamp(paidAtNanos, nowNanos, nowNanos + BURST_NANOS) + CENSUS_NANOS;
    hasDecided = false;
  }
}
