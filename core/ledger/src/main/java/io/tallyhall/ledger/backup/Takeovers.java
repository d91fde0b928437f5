package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.GrantMove;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.Spending;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The PUTs made again that took the usage of a limit with another calendar off their first period.
 */
final class Takeovers {
  /** By PUT, in order, what the replaced limit was. */
  private final Map<ChangeLine, LimitSpec> replaced = new LinkedHashMap<>();

  private final Map<ChangeLine, TimedChange> timed = new HashMap<>();
  private final Map<ChangeLine, Long> amounts = new HashMap<>();

  void add(ChangeLine put, LimitSpec old) {
    replaced.put(put, old);
  }

  void noteMade(TimedChange put) {
    if (replaced.containsKey(put.line())) {
      timed.put(put.line(), put);
    }
  }

  /** Null if that PUT replaced nothing that it goes on from. */
  @Nullable LimitSpec predecessorOf(ChangeLine put) {
    return replaced.get(put);
  }

  /** Null if that PUT took over nothing. */
  @Nullable Long amountOf(TimedChange put) {
    return amounts.get(put.line());
  }

  /** Once all work and holds are noted, and before any period's limit is worked out. */
  void settle(MergedBudgets budgets, Doubts doubts) {
    Map<MergedBudget, Long> takenOver = new HashMap<>();
    replaced.keySet().stream()
        .sorted(
            Comparator.comparingLong(
                line -> timed.containsKey(line) ? timed.get(line).version() : 0))
        .forEach(
            line -> {
              LimitSpec oldSpec = requireNonNull(replaced.get(line));
              var put = (Request.PutLimit) line.request();
              TimedChange change = timed.get(line);
              Limit old = budgets.limitSet().find(put.name(), oldSpec);
              Limit next = budgets.limitSet().find(put.name(), put.spec());
              if (change == null || old == null || next == null || !next.spec().isPooled()) {
                return;
              }
              MergedBudget from = budgets.periods().at(old.id(), change.atMs());
              MergedBudget to = budgets.periods().at(next.id(), change.atMs());
              long fromBefore =
                  takenOver.getOrDefault(from, budgets.homes().adjustmentsOf(from).takenOver());
              long toBefore =
                  takenOver.getOrDefault(to, budgets.homes().adjustmentsOf(to).takenOver());
              long least =
                  Adjustments.takenOver(
                      ofSize(
                          budgets,
                          from,
                          change,
                          fromBefore,
                          from.lessRefundsBy(change, leastTaken(budgets, from, change))),
                      fromBefore,
                      ofSize(
                          budgets,
                          to,
                          change,
                          toBefore,
                          to.lessRefundsBy(change, mostTaken(budgets, to, change))),
                      toBefore);
              long most =
                  Adjustments.takenOver(
                      ofSize(
                          budgets,
                          from,
                          change,
                          fromBefore,
                          from.lessRefundsBy(change, mostTaken(budgets, from, change))),
                      fromBefore,
                      ofSize(
                          budgets,
                          to,
                          change,
                          toBefore,
                          to.lessRefundsBy(change, leastTaken(budgets, to, change))),
                      toBefore);
              long ofGrants = moveGrants(budgets, from, to, change, doubts);
              // With credit, the limit that was read does not say how much of it was the size.
              Long read = budgets.mayHaveCredit(put.name()) ? null : line.periodLimit();
              if (read != null && (read > to.mostTakenAt(change) || read == 0)) {
                least = Math.clamp(put.size() + ofGrants - read, least, most);
              } else if (least < Math.min(most, put.size())) {
                doubts.add(
                    to.limit,
                    to.period,
                    "the usage just after %s, which took over what was used and held"
                        .formatted(line.place()));
              }
              takenOver.put(to, least);
              amounts.put(line, least);
            });
  }

  /** Returns how much of the plain grants moves along. In doubt, it is the least. */
  private static long moveGrants(
      MergedBudgets budgets,
      MergedBudget from,
      MergedBudget to,
      TimedChange change,
      Doubts doubts) {
    if (budgets.changeRule() == ChangeRule.FORMAT_6 || !from.period.hasBoundsOf(to.period)) {
      return 0;
    }
    Pool pool = budgets.poolBefore(from, change);
    Map<String, Long> left = grantsLeft(pool, from, mostTaken(budgets, from, change));
    if (!left.equals(grantsLeft(pool, from, leastTaken(budgets, from, change)))) {
      doubts.add(
          to.limit,
          to.period,
          "how much of the period's grants was spent at " + change.line().place());
    }
    Map<String, Long> leaving = new HashMap<>(left);
    leaving.replaceAll((_, amount) -> -amount);
    budgets.moveGrants(from, change, leaving);
    budgets.moveGrants(to, change, left);
    return left.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Map<String, Long> grantsLeft(Pool pool, MergedBudget budget, long taken) {
    return GrantMove.unspent(new Spending(pool, budget.period, taken));
  }

  /** What fitted beyond the size was paid by grants. Format 6 counted plain ones with the size. */
  private static long ofSize(
      MergedBudgets budgets, MergedBudget budget, TimedChange change, long takenOver, long taken) {
    if (budgets.changeRule() != ChangeRule.FORMAT_6) {
      Pool then = budgets.poolBefore(budget, change);
      long ofGrants = budgets.mayHaveCredit(change.line().name()) ? taken : then.granted();
      return taken
          - Math.clamp(taken - Math.max(0, then.size() - takenOver), 0, Math.max(0, ofGrants));
    }
    if (!budgets.mayHaveCredit(budgets.limitSet().limit(budget.limit).name())) {
      return taken;
    }
    Pool pool = budgets.poolWithoutNewCredit(budget);
    return Math.min(taken, pool.with(Adjustments.NONE.takingOver(takenOver)).capFor(pool.size()));
  }

  private static long leastTaken(MergedBudgets budgets, MergedBudget budget, TimedChange change) {
    return budget.isSoft()
        ? Math.min(budget.leastTakenAt(change), budgets.poolWithoutNewCredit(budget).cap())
        : budget.leastFittedAt(change);
  }

  private static long mostTaken(MergedBudgets budgets, MergedBudget budget, TimedChange change) {
    return budget.isSoft()
            && !budget.mayHaveHeldAt(change)
            && budgets.grantsMadeAgainIn(budget).isEmpty()
        ? Math.min(budget.mostTakenAt(change), budgets.poolWithoutNewCredit(budget).cap())
        : budget.mostTakenAt(change);
  }
}
