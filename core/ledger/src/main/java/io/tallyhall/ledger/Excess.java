package io.tallyhall.ledger;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import org.jspecify.annotations.Nullable;

/**
 * Work that no hold covers: a commit's excess, or all of a record. Each limit takes all of it, less
 * what is known not to fit, and counts that as its overage.
 */
final class Excess {
  private final Account account;
  private final int[] limits;
  private final long timeMs;
  private final @Nullable Cost held;
  private final Cost reported;

  /** In the order of {@link #limits}. */
  private final long[] taken;

  private Excess(
      Account account, int[] limits, long timeMs, @Nullable Cost held, Cost reported, Proof proof) {
    this.account = account;
    this.limits = limits;
    this.timeMs = timeMs;
    this.held = held;
    this.reported = reported;
    taken = new long[limits.length];
    for (int i = 0; i < limits.length; i++) {
      long excess = on(limits[i]);
      taken[i] =
          excess == 0
              ? 0
              : Math.min(excess, Headroom.mostThatFits(account, limits[i], timeMs, proof));
    }
  }

  static Excess of(Account account, HoldTerms hold, Cost work, Proof proof) {
    return new Excess(account, hold.limits(), hold.decidedAtMs(), hold.cost(), work, proof);
  }

  static Excess of(Account account, int[] limits, Cost work, Proof proof, long timeMs) {
    return new Excess(account, limits, timeMs, null, work, proof);
  }

  boolean isFree() {
    for (int i = 0; i < limits.length; i++) {
      if (taken[i] > 0 && account.peek(limits[i], timeMs).free() < taken[i]) {
        return false;
      }
    }
    return true;
  }

  Fit fit() {
    Fit fit = Fit.of(reported);
    for (int i = 0; i < limits.length; i++) {
      Limit limit = account.limitSet().limit(limits[i]);
      fit = fit.within(limit, reported.on(limit.meter()) - (on(limits[i]) - taken[i]));
    }
    return fit;
  }

  /** What does not fit, in the order of the limits. */
  long[] overages() {
    long[] overages = new long[limits.length];
    for (int i = 0; i < limits.length; i++) {
      overages[i] = on(limits[i]) - taken[i];
    }
    return overages;
  }

  private long on(int limit) {
    long covered = held == null ? 0 : Headroom.amountOn(account, limit, held);
    return Math.max(0, Headroom.amountOn(account, limit, reported) - covered);
  }
}
