package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.state.LedgerState;

/**
 * Bounds the heap and the work that it takes to reach the periods of old holds, which are packed.
 */
record PastPeriodWork(LedgerState ledger, Account account) {
  /** Before a hold of that instant grows or ends. */
  void prepare(int[] limits, long timeMs) {
    for (int limit : limits) {
      account.periods(limit).makeRoomToUnpack(timeMs, ledger.timeMs());
    }
    long visits = visitsFor(limits, timeMs);
    if (visits > 0) {
      ledger.callAllowance().charge(account, visits);
    }
  }

  boolean awaitsTheNextEntry(int[] limits, long timeMs) {
    return ledger.callAllowance().isSpentBy(account) && visitsFor(limits, timeMs) > 0;
  }

  private long visitsFor(int[] limits, long timeMs) {
    long visits = 0;
    for (int i = 0; ledger.usesFormat9() && i < limits.length; i++) {
      visits +=
          account
              .periods(limits[i])
              .visitsToUnpack(ledger.timeMs() - timeMs, account.limitSet().limit(limits[i]).spec());
    }
    return visits;
  }
}
