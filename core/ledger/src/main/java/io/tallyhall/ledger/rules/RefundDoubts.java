package io.tallyhall.ledger.rules;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import java.util.List;

/** After very many changes, a workspace no longer knows which limits an old key has met. */
public final class RefundDoubts {
  private RefundDoubts() {}

  /** Whether {@link Refunds#limitsOf} would have to guess. */
  public static boolean existFor(Account account, Position key, Cost cost, long billedAtMs) {
    long obeyedMs = account.obeyedAt(key, billedAtMs);
    for (int i = 0; i < cost.size(); i++) {
      int meter = cost.meter(i);
      List<Limit> limits =
          account.limitSet().remembered().stream().filter(it -> it.meter() == meter).toList();
      if (liesInAJoinedPause(limits, obeyedMs)
          || (limits.size() > 1
              && limits.stream().anyMatch(it -> account.mayHaveDroppedALag(it, billedAtMs)))) {
        return true;
      }
    }
    return false;
  }

  /** If only one limit can have stood then, the work met that one. */
  private static boolean liesInAJoinedPause(List<Limit> limits, long timeMs) {
    return limits.stream().anyMatch(it -> it.spec().keepsWork() && it.pauses().mayHide(timeMs))
        && limits.stream().filter(it -> it.wasLiveAt(timeMs) || it.pauses().mayHide(timeMs)).count()
            > 1;
  }
}
