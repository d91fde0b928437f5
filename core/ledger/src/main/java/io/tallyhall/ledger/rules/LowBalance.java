package io.tallyhall.ledger.rules;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Limit;

/**
 * The alert of {@code alert_below} in one period. It comes once for each <i>funding</i>: the latest
 * grant, the latest change of size, and the period if that has a size. Its id follows from the
 * funding alone, so no order of work, holds or censuses can give one top-up two ids.
 */
record LowBalance(Account home, Limit limit, Allotment pool) {
  /** Whether that much work may take the balance below the amount. It is quick, for every call. */
  boolean mayBeLow(long work) {
    return home.wallets().capForWork(pool) - work < limit.spec().extras().lowBalance()
        && limit.spec().extras().lowBalance() > 0;
  }

  boolean isLow(long work) {
    return mayBeLow(work) && after(work) < limit.spec().extras().lowBalance();
  }

  /** What is unspent. Holds do not count, also those of earlier periods. */
  long after(long work) {
    return Math.max(
        0, home.wallets().capForWork(pool) + home.wallets().pledgedToOtherPeriods(limit) - work);
  }

  Position id() {
    return AlertIds.ofLowBalance(home, limit, pool);
  }

  /** How a watch remembers that id. It is never 0. */
  static long markOf(Position id) {
    return id.keyLow() | 1;
  }

  /** A new watch has yet to learn of what an earlier period or a replaced limit has told. */
  static boolean isTold(Account home, long mark) {
    for (AlertWatch watch : home.alerts().watches()) {
      if (watch.history().toldBalance() == mark) {
        return true;
      }
    }
    return false;
  }
}
