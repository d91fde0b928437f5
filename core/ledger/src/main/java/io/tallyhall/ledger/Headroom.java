package io.tallyhall.ledger;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.limits.Blame;
import io.tallyhall.ledger.limits.Cost;

/** Works out how much of a cost fits, for apply and for a leader that predicts its result. */
final class Headroom {
  /** From {@link #denyingLimit}: nothing shows that the cost cannot fit. */
  static final int NONE = -1;

  private Headroom() {}

  /** False too if one of the periods is not stored. */
  static boolean isFree(Account account, int[] limits, Cost cost, long timeMs) {
    for (int limit : limits) {
      Allotment allotment = account.periods(limit).find(timeMs);
      if (allotment == null || allotment.free() < amountOn(account, limit, cost)) {
        return false;
      }
    }
    return true;
  }

  /** A limit on which the cost is known not to fit, in any of the workspace's ranges. */
  static int denyingLimit(
      Account account, int[] limits, Cost cost, long timeMs, Proof proof, Blame blame) {
    int denying = NONE;
    for (int limit : limits) {
      if (room(account, limit, timeMs, proof) < amountOn(account, limit, cost)
          && (denying == NONE
              || blame.prefers(
                  account.peek(limit, timeMs).period(), account.peek(denying, timeMs).period()))) {
        denying = limit;
      }
    }
    return denying;
  }

  /** What is free here does fit, even if it was freed after the proof. */
  static long mostThatFits(Account account, int limit, long timeMs, Proof proof) {
    return Math.max(room(account, limit, timeMs, proof), account.peek(limit, timeMs).free());
  }

  static long amountOn(Account account, int limit, Cost cost) {
    return account.limitSet().amountOn(limit, cost);
  }

  private static long room(Account account, int limit, long timeMs, Proof proof) {
    return account.isShared() || proof.equals(Proof.WITHHELD)
        ? proof.room(account.limitSet(), account.budgetAt(limit, timeMs))
        : account.peek(limit, timeMs).free();
  }
}
