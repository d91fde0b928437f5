package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;

/**
 * From cluster format 8, a soft limit holds no more than the greatest amount in one period. While
 * its budget is scattered, half of that is home's and the rest is divided among the other holders.
 * Beyond its half, home gathers the budget and judges by the whole sum.
 */
public final class SoftHolds {
  private static final long OF_HOME = Rules.MAX_AMOUNT / 2;

  /** For twice as many holders as a workspace can be told to have. */
  private static final long OF_ANOTHER_HOLDER = OF_HOME / 2_048;

  private SoftHolds() {}

  /** Whether that holder may hold so much more on that limit, whatever the others hold. */
  public static boolean areWithinItsShare(Account account, int limit, Allotment own, long more) {
    return !account.kind(limit).isSoft()
        || own.softlyHeld() + more <= (account.isHome() ? OF_HOME : OF_ANOTHER_HOLDER);
  }

  /** The same of a new hold on all those limits, whose periods must be stored. */
  public static boolean areWithinItsShare(Account account, int[] limits, Cost cost, long timeMs) {
    for (int limit : limits) {
      if (account.kind(limit).isSoft()
          && !areWithinItsShare(
              account,
              limit,
              account.peek(limit, timeMs),
              account.limitSet().amountOn(limit, cost))) {
        return false;
      }
    }
    return true;
  }

  /** At home: whether the other holders may hold nothing more without asking. */
  public static boolean keepGathered(Account home, int limit, Allotment pool) {
    return !areWithinItsShare(home, limit, pool, 0);
  }

  /** For a home that is about to be split. */
  public static void gatherIfBeyondItsShare(Account home) {
    for (Limit limit : home.limitSet().limits()) {
      for (Allotment pool : home.periods(limit.id()).all()) {
        if (keepGathered(home, limit.id(), pool) && !pool.isGathered()) {
          home.touch(limit.id(), pool.period().middleMs()).enterRound(pool.round() + 1);
        }
      }
    }
  }

  /** As {@link LimitKind#shortfall}, for a new hold or a growth in the period of that instant. */
  public static long shortfall(
      Account account, int limit, long timeMs, long more, Evidence evidence) {
    Allotment own = account.peek(limit, timeMs);
    if (more == 0 || areWithinItsShare(account, limit, own, more)) {
      return 0;
    }
    boolean fits = own.softlyHeld() + more <= Rules.MAX_AMOUNT;
    if (fits && !account.isShared()) {
      return 0;
    } else if (!account.isHome() || !account.knowsUsage(limit, timeMs, evidence)) {
      return LimitKind.UNKNOWN;
    }
    return fits ? 0 : LimitKind.DENIED;
  }
}
