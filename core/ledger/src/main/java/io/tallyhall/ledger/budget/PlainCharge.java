package io.tallyhall.ledger.budget;

/**
 * A charge on one meter that only moves free budget to used, so it needs nothing but the shares.
 */
public final class PlainCharge {
  private PlainCharge() {}

  public static boolean suits(Account account, int[] limits, long timeMs) {
    for (int limit : limits) {
      if (!account.kind(limit).equals(HardLimit.KIND)
          || (account.limitSet().walletOf(limit) != null
              && !isInOpenSpan(account, limit, timeMs))) {
        return false;
      }
    }
    return timeMs < account.wallets().dueAtMs()
        && !account.limitSet().hasUnpooled()
        && account.overruns().isEmpty()
        && !account.hasCredit()
        && !account.hasAlerts();
  }

  private static boolean isInOpenSpan(Account account, int limit, long timeMs) {
    return WalletRoute.of(
            account, limit, account.peek(limit, timeMs), Use.CHARGE, timeMs, timeMs, 0)
        == WalletRoute.BY_BUDGET;
  }

  /** All or none. */
  public static boolean tryOn(Allotment first, Allotment[] others, long amount) {
    boolean fits = amount <= first.free();
    for (Allotment other : others) {
      fits &= amount <= other.free();
    }
    if (fits) {
      first.charge(amount);
      for (Allotment other : others) {
        other.charge(amount);
      }
    }
    return fits;
  }
}
