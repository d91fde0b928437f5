package io.tallyhall.restore;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.command.Hold;
import java.util.ArrayList;
import java.util.List;

/** The holders of one workspace whose usage a restore has counted so far, in order of position. */
final class CountedHolders {
  private final List<Account> holders = new ArrayList<>();

  void add(Account holder) {
    holders.add(holder);
  }

  /**
   * A split leaves usage with the parent. So the hold was not committed before it was handed over
   * if its holder and all that split from that have billed nothing since the older image.
   */
  boolean mayHaveBilledSince(Account older, Hold hold) {
    List<Account> heirs =
        holders.stream().dropWhile(it -> !it.holder().equals(older.holder())).toList();
    boolean merged =
        heirs.isEmpty() || heirs.getFirst().absorbed().count() != older.absorbed().count();
    for (int i = 0; i < hold.limits().length; i++) {
      int limit = hold.limits()[i];
      long timeMs = hold.periods().get(i).middleMs();
      long work = heirs.stream().mapToLong(it -> workOf(it, limit, timeMs)).sum();
      // A subject's counters go with its keys.
      LimitSpec spec = older.limitSet().limit(limit).spec();
      if (spec.isPooled() && spec.keepsWork() && (merged || work != workOf(older, limit, timeMs))) {
        return true;
      }
    }
    return false;
  }

  private static long workOf(Account holder, int limit, long timeMs) {
    if (limit >= holder.limitSet().limits().size() || !holder.hasPeriod(limit, timeMs)) {
      return 0;
    }
    BudgetCounters counters = holder.peek(limit, timeMs).counters();
    return counters.used() + counters.overage();
  }
}
