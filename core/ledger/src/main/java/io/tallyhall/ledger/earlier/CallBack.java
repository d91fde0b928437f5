package io.tallyhall.ledger.earlier;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;

/**
 * Fetches credit that has moved on back into a hold's period, before that hold grows or is
 * exceeded. Home does so only once it knows what a sole holder would fetch.
 */
record CallBack(Account home, Evidence evidence, long nowMs) {
  enum Result {
    NOTHING,
    MOVED,
    /** The heir's budget must be gathered first, or other credit must move. */
    UNKNOWN
  }

  static Evidence withAllThatIsLent(Evidence evidence) {
    return (account, limit, own) ->
        Math.min(evidence.room(account, limit, own), Rules.MAX_AMOUNT)
            + own.pool().credits().mostToCallBack();
  }

  /**
   * For a hold that was admitted at {@code timeMs}, with figures as {@link LimitKind#need} takes
   * them.
   */
  Result cover(int limit, long timeMs, Use use, long held, long asked) {
    Allotment old = home.periods(limit).find(timeMs);
    if (home.kind(limit).isCovered(held, asked)
        || old == null
        || !old.pool().credits().isLending()) {
      return Result.NOTHING;
    }
    var lender = new Place(home.limitSet().limit(limit), old);
    Limit heir = home.credits().heirOf(lender);
    long wanted = old.demand() + asked - held - old.pool().capOncePaid();
    if (wanted <= 0 || heir == null || !home.credits().isSuperseded(lender, nowMs)) {
      return Result.NOTHING;
    }
    var current = new Place(heir, home.preview(heir.id(), nowMs));
    Allotment pool = current.allotment();
    boolean exact = home.knowsUsage(heir.id(), nowMs, evidence);
    CreditCarryover back = back(old, current, exact ? pool.taken() : pool.mostTaken(), wanted);
    long found = back.from().credits().shares() - old.pool().credits().shares();
    if ((!exact && !back.equals(back(old, current, 0, wanted)))
        || (home.isShared() && home.limitSet().hasEndedCredit(heir.id(), nowMs))
        || (found < wanted && home.credits().isAwaitedFromOthers(current, lender))) {
      return Result.UNKNOWN;
    } else if (found == 0
        || home.kind(limit).shortfall(use, wanted, found, found) == LimitKind.DENIED) {
      return Result.NOTHING;
    }
    home.caps().adjust(current.budget(), back.to());
    home.caps().adjust(lender.budget(), back.from());
    return Result.MOVED;
  }

  private CreditCarryover back(Allotment old, Place current, long taken, long wanted) {
    return CreditCarryover.back(old.pool(), current.spending(taken), wanted, nowMs);
  }
}
