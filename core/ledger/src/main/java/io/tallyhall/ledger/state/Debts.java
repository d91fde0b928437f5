package io.tallyhall.ledger.state;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;

/**
 * Overage is counted where its key lies, and owed at home. Home repays it before anything else may
 * take freed budget, so what is free always fits beside it.
 */
public final class Debts {
  private Debts() {}

  /** For new overage at any holder. {@code home} must be ready to be changed. */
  public static void add(LedgerState ledger, Account home, int limit, long timeMs, long overage) {
    long total = home.peek(limit, timeMs).debt() + overage;
    if (ledger.usesFormat8() && overage > 0) {
      home.touch(limit, timeMs).owe(overage);
    }
    raiseTo(home, limit, timeMs, total);
  }

  public static void raiseTo(Account home, int limit, long timeMs, long total) {
    Allotment pool = home.touch(limit, timeMs);
    pool.raiseDebtTo(total);
    if (home.isShared()) {
      pool.gatherIfInArrears();
    }
  }

  /** Gathers a restored budget that must stay gathered, at any of its holders. */
  static void restore(Account account, int limit, Period period, long nowMs) {
    account.open(limit, period, nowMs);
    Allotment share = account.touch(limit, period.middleMs());
    if (account.isHome()) {
      raiseTo(account, limit, period.middleMs(), share.counters().overage());
    } else {
      // Home's first round.
      share.enterRound(1);
    }
  }

  /**
   * For overage that came from format 2 or from a backup. What lies at the other holders of a split
   * workspace is found by a census.
   */
  public static void oweStoredOverage(Accounts accounts) {
    List<Account> owing = new ArrayList<>();
    accounts.scan(
        Position.MIN,
        account -> {
          if (account.isHome() && hasStoredOverage(account)) {
            owing.add(account);
          }
          return true;
        });
    owing.forEach(account -> oweStoredOverage(accounts, accounts.edit(account)));
  }

  private static boolean hasStoredOverage(Account home) {
    return home.limitSet().limits().stream().anyMatch(limit -> !unowed(home, limit).isEmpty());
  }

  private static void oweStoredOverage(Accounts accounts, Account home) {
    for (Limit limit : home.limitSet().limits()) {
      for (Allotment pool : unowed(home, limit)) {
        raiseTo(home, limit.id(), pool.period().startMs(), pool.counters().overage());
      }
    }
    accounts.measure(home);
  }

  private static List<Allotment> unowed(Account home, Limit limit) {
    return home.periods(limit.id()).all().stream()
        .filter(pool -> pool.counters().overage() > pool.debt())
        .toList();
  }
}
