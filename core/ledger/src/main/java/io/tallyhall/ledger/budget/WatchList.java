package io.tallyhall.ledger.budget;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** Many watches, as of limits with a hold in each past minute. Each hold's end looks its own up. */
final class WatchList extends AbstractList<AlertWatch> implements RandomAccess {
  /** With fewer, a search is quick enough. */
  static final int LEAST_SIZE = 128;

  private final List<AlertWatch> watches;
  private final Map<Budget, AlertWatch> byBudget = new HashMap<>();

  WatchList(List<AlertWatch> watches) {
    this.watches = List.copyOf(watches);
  }

  @Nullable AlertWatch find(Budget budget) {
    if (byBudget.isEmpty()) {
      watches.forEach(watch -> byBudget.put(watch.budget(), watch));
    }
    return byBudget.get(budget);
  }

  @Override
  public AlertWatch get(int index) {
    return watches.get(index);
  }

  @Override
  public int size() {
    return watches.size();
  }
}
