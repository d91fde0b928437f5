package io.tallyhall.ledger;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.plan.Cost;

/** Judges how much of a cost fits. Apply acts on the verdict; a leader uses it to look ahead. */
final class Spend {
  /** From {@link #denyingLimit}: nothing shows that the cost cannot fit. */
  static final int NONE = -1;

  private Spend() {}

  static boolean isFree(Account account, int[] limits, Cost cost, long timeMs) {
    for (int limit : limits) {
      if (account.peek(limit, timeMs).free() < amountOn(account, limit, cost)) {
        return false;
      }
    }
    return true;
  }

  /** The first limit on which the cost is known not to fit, in any of the workspace's ranges. */
  static int denyingLimit(Account account, int[] limits, Cost cost, long timeMs, Proof proof) {
    for (int limit : limits) {
      if (room(account, limit, timeMs, proof) < amountOn(account, limit, cost)) {
        return limit;
      }
    }
    return NONE;
  }

  /** What a commit should charge: all that was asked, less any excess known not to fit. */
  static Cost chargeable(Account account, Hold hold, Command.Commit commit) {
    Cost charged = commit.asked();
    for (int limit : hold.limits()) {
      long excess = excessOn(account, limit, hold, charged);
      if (excess > 0) {
        // What is free here does fit, even if it was freed after the proof.
        long room =
            Math.max(
                room(account, limit, hold.decidedAtMs(), commit.proof()),
                account.peek(limit, hold.decidedAtMs()).free());
        if (room < excess) {
          charged =
              charged.capped(
                  account.plan().limit(limit).meter(),
                  amountOn(account, limit, hold.cost()) + room);
        }
      }
    }
    return charged;
  }

  static long excessOn(Account account, int limit, Hold hold, Cost charged) {
    return Math.max(0, amountOn(account, limit, charged) - amountOn(account, limit, hold.cost()));
  }

  static long amountOn(Account account, int limit, Cost cost) {
    return cost.on(account.plan().limit(limit).meter());
  }

  private static long room(Account account, int limit, long timeMs, Proof proof) {
    return account.isShared() || proof.equals(Proof.WITHHELD)
        ? proof.room(account.plan(), account.budgetAt(limit, timeMs))
        : account.peek(limit, timeMs).free();
  }
}
