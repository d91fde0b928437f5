package io.tallyhall.ledger.budget;

/**
 * A charge on one meter that only moves free budget to used, so it needs nothing but the shares.
 */
public final class PlainCharge {
  private PlainCharge() {}

  public static boolean suits(Account account, int[] limits) {
    for (int limit : limits) {
      if (!account.kind(limit).equals(HardLimit.KIND)) {
        return false;
      }
    }
    return !account.limitSet().hasUnpooled() && !account.hasCredit() && !account.hasAlerts();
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
