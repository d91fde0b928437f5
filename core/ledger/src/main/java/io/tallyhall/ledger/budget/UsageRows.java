package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Usage;
import org.jspecify.annotations.Nullable;

/**
 * A budget as a read of usage or an alert shows it, from its home and its sums over all holders.
 */
public final class UsageRows {
  private UsageRows() {}

  /**
   * False half-way through a cut, a move of credit or a change that is due, when the cap is neither
   * the old limit nor the new one.
   */
  public static boolean hasItsLimit(Account account, int limit, Allotment pool, long timeMs) {
    return !pool.pool().isBeingCut()
        && account.changeDueAtMs() > Math.min(timeMs, pool.period().endMs() - 1)
        && !account.wallets().isBehind(limit, pool, timeMs)
        && !account.limitSet().hasEndedCredit(limit, timeMs)
        && !(pool.period().endMs() > timeMs
            ? account.credits().isAwaited(limit, pool.period())
            : account.credits().mayReach(limit, pool.period()));
  }

  /** No work of a soft limit counts as used against what is kept for its holds. */
  public static Standing standing(Account home, Budget budget, BudgetCounters sum) {
    Allotment pool = home.peek(budget);
    LimitKind kind = home.kind(budget.limit());
    long cap = pool.pool().cap();
    Standing read =
        kind.read(
            cap - (kind.isSoft() ? pool.peekTally().keptForHolds : 0),
            sum.withOverageUpTo(pool.mostOverage()),
            pool.repaid());
    return new Standing(cap, read.used(), read.held(), read.overage());
  }

  /** Null if the limit was not live in that period, and has nothing to show for it. */
  public static @Nullable LimitUsage of(
      Account account, Budget budget, BudgetCounters sum, boolean closed, long nowMs) {
    Limit limit = account.limitSet().limit(budget.limit());
    return isEmpty(account, budget, sum) && !limit.isLiveIn(account.peek(budget).period())
        ? null
        : evenIfEmpty(account, budget, sum, closed, nowMs);
  }

  public static boolean isEmpty(Account account, Budget budget, BudgetCounters sum) {
    return standing(account, budget, sum).work() + sum.refunded().amount() == 0
        && sum.openHolds() == 0
        && account.peek(budget).pool().adjustments().paidBy() == null;
  }

  public static LimitUsage evenIfEmpty(
      Account account, Budget budget, BudgetCounters sum, boolean closed, long nowMs) {
    Allotment pool = account.peek(budget);
    Period period = pool.period();
    Limit limit = account.limitSet().limit(budget.limit());
    Standing standing = standing(account, budget, sum);
    long refunded = sum.refunded().amount();

    LimitKind kind = LimitKind.ofOneCounter(limit.spec());
    // Home knows such holds as of the same instant as the work that they became.
    boolean sliding = kind.windowMs() > 0;
    boolean isFinal = closed && !account.wallets().keepsOpen(limit.id(), pool);
    return new LimitUsage(
        limit.name(),
        limit.spec().meter(),
        standing.limit(),
        standing.used(),
        sliding ? pool.pool().cap() - pool.free() : standing.held(),
        nextLimit(account, limit, pool, standing.limit()),
        period.startMs(),
        period.endMs(),
        isFinal,
        !limit.live(),
        standing.overage(),
        falling(pool, standing),
        refunded,
        sliding ? SlidingLimit.asRead(account, pool.pool().window(), kind.windowMs(), nowMs) : null,
        kind.isSoft(),
        isFinal ? pool.pool().adjustments().paidBy() : paidSoFar(account, limit, pool, standing));
  }

  private static @Nullable PaidBy paidSoFar(
      Account account, Limit limit, Allotment pool, Standing standing) {
    return limit.live() || !pool.period().isEndless()
        ? null
        : account.wallets().paidSoFar(limit, pool, standing.work());
  }

  /** For a period that runs, and whose usage home knows without a census. */
  public static LimitUsage asHomeKnowsIt(Account home, Budget budget, long nowMs) {
    Allotment pool = home.peek(budget);
    if (!home.isShared()) {
      return evenIfEmpty(home, budget, pool.counters(), false, nowMs);
    }
    Usage tallied = pool.talliedUsage();
    long room = pool.pool().adjustments().refunded();
    long held = home.kind(budget.limit()).isSoft() ? 0 : tallied.held();
    long used = Math.clamp(pool.pool().cap() - held, 0, Math.max(0, tallied.work()));
    // A read moves what home has repaid from overage to used, and the holders count it as overage.
    long repaid = Math.min(used, pool.repaid());
    var sum =
        new BudgetCounters(
            0,
            used - repaid,
            tallied.held(),
            tallied.holds(),
            tallied.work() - used + repaid,
            new Refunded(room, room));
    return evenIfEmpty(home, budget, sum, false, nowMs);
  }

  /** As it stood with that limit and that much work. What was held then is not known. */
  public static LimitUsage before(
      long cap, long work, Account home, Budget budget, BudgetCounters sum) {
    Limit limit = home.limitSet().limit(budget.limit());
    Period period = home.peek(budget).period();
    return new LimitUsage(
        limit.name(),
        limit.spec().meter(),
        cap,
        Math.min(work, cap),
        0,
        cap,
        period.startMs(),
        period.endMs(),
        false,
        false,
        Math.clamp(work - cap, 0, Rules.MAX_AMOUNT),
        0,
        sum.refunded().amount(),
        null,
        home.kind(limit.id()).isSoft());
  }

  /** Beside a wallet's cut, a live grant still has its room. */
  private static long falling(Allotment pool, Standing standing) {
    if (pool.pool().falls()) {
      return pool.pool().owed();
    }
    return standing.used() + standing.held() < standing.limit() ? 0 : pool.peekTally().falling();
  }

  private static long nextLimit(Account account, Limit limit, Allotment pool, long cap) {
    if (!limit.live()) {
      return cap;
    } else if (pool.period().isEndless() && account.wallets().keepsOpen(limit.id(), pool)) {
      return Math.max(0, cap - pool.peekTally().falling());
    }
    return pool.period().isEndless()
        ? Math.min(cap, pool.pool().capFor(limit.size()))
        : account.preview(limit.id(), pool.period().endMs()).pool().capOncePaid();
  }
}
