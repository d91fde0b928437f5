package io.tallyhall.ledger.backup;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.budget.Standing;
import io.tallyhall.ledger.limits.Period;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** What one workspace is billed and has left, so that two merges can be compared. */
final class Bills {
  /** A limit's id and its first period's start may depend on the time of its PUT. */
  private record Row(String name, LimitSpec spec, long endMs) {}

  private record Figures(Standing standing, long usedByParties) {}

  private final Map<Row, Figures> figures = new LinkedHashMap<>();
  private final Map<Row, Period> periods = new LinkedHashMap<>();
  private final Map<String, Map<String, Long>> balances = new TreeMap<>();

  void note(MergedBudgets budgets, SoleLedger ledger) {
    for (MergedBudget budget : budgets.periods().readable()) {
      LimitSpec spec = budgets.limitSet().limit(budget.limit).spec();
      Standing standing = budget.standingIn(ledger);
      if (spec.windowMs() == 0 && (standing.work() > 0 || budget.usedByParties != 0)) {
        var row = new Row(budget.name, spec, budget.period.endMs());
        figures.put(row, new Figures(standing, budget.usedByParties));
        periods.put(row, budget.period);
      }
      balances.computeIfAbsent(budget.name, ledger::balances);
    }
    balances.values().removeIf(Map::isEmpty);
  }

  /** Gives the limit's name and the period. Both must have been merged up to {@code endMs}. */
  void forEachDifference(Bills other, long endMs, BiConsumer<String, Period> action) {
    differing(figures, other.figures)
        .forEach(row -> action.accept(row.name, periods.getOrDefault(row, other.periods.get(row))));
    differing(balances, other.balances)
        .forEach(name -> action.accept(name, new Period(endMs, Doubts.FROM_THEN_ON)));
  }

  private static <K, V> Stream<K> differing(Map<K, V> one, Map<K, V> other) {
    return Stream.concat(one.keySet().stream(), other.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(one.get(key), other.get(key)));
  }
}
