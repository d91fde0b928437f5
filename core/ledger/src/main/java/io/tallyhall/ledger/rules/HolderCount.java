package io.tallyhall.ledger.rules;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Count;
import io.tallyhall.ledger.budget.Count.Holding;
import io.tallyhall.ledger.budget.Recount;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Reads what one holder has for a recount. It visits all the workspace's holds in the range. */
public record HolderCount(LedgerState ledger, Account account) {
  /**
   * @param limitsOfHome how many home has
   * @param cuts see {@link Recount#cuts}
   */
  public Count take(int limitsOfHome, List<Long> cuts) {
    List<Limit> limits = account.limitSet().limits();
    List<Count.Total> totals = new ArrayList<>();
    for (int limit = 0; !account.isHome() && limit < limits.size(); limit++) {
      for (Allotment share : account.periods(limit).all()) {
        if (!share.counters().equals(BudgetCounters.ZERO)) {
          totals.add(new Count.Total(limit, share.period(), share.counters()));
        }
      }
    }
    return new Count(
        account.limitSet().version(),
        limits.subList(Math.min(limitsOfHome, limits.size()), limits.size()),
        account.absorbed().count(),
        ledger.timeMs(),
        totals,
        holdings(new TreeSet<>(cuts)));
  }

  /** It falls with every hold that ends, and so names the state that a count was taken of. */
  public long openHolds() {
    long[] holds = {0};
    forEachHold(_ -> holds[0]++);
    return holds[0];
  }

  List<Holding> holdings(NavigableSet<Long> cuts) {
    Map<Budget, Holding> holdings = new TreeMap<>(Count.ORDER);
    forEachHold(
        hold -> holdingsOf(hold, cuts).forEach(it -> holdings.merge(it.key(), it, Holding::plus)));
    return List.copyOf(holdings.values());
  }

  /** One for each of its limits. */
  List<Holding> holdingsOf(Hold hold, NavigableSet<Long> cuts) {
    long atMs = hold.decidedAtMs();
    long cutMs = Objects.requireNonNullElse(cuts.floor(atMs), Long.MIN_VALUE);
    List<Holding> holdings = new ArrayList<>();
    for (int i = 0; i < hold.limits().length; i++) {
      int limit = hold.limits()[i];
      long amount =
          account.limitSet().limit(limit).spec().isPooled()
              ? account.limitSet().amountOn(limit, hold.cost())
              : 0;
      long stretch = Math.max(cutMs, hold.periods().get(i).startMs());
      holdings.add(new Holding(limit, stretch, atMs, atMs, amount, 1));
    }
    return holdings;
  }

  void forEachHold(Consumer<Hold> visitor) {
    ledger
        .holds()
        .scan(
            account.first(),
            hold -> {
              boolean isOfTheHash = hold.position().workspace() == account.slot().workspace();
              if (isOfTheHash && hold.rank() == account.rank()) {
                visitor.accept(hold);
              }
              return isOfTheHash;
            });
  }
}
