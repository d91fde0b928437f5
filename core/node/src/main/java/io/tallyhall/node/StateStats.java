package io.tallyhall.node;

import io.tallyhall.ledger.budget.Footprint;
import io.tallyhall.range.RangeMachine;
import io.tallyhall.range.RangeService;
import io.tallyhall.range.leader.MemoryGuard;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.replication.local.StateMemory;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * What callers have made one node keep in its heap, as a leader or as a follower.
 *
 * @param items how many there are of each kind
 * @param refusals calls that this node's leaders refused for memory, by what they would have added
 */
public record StateStats(
    long usedBytes, long budgetBytes, Map<String, Long> items, Map<String, Long> refusals) {
  private static final String SETTING = "setting";

  /** A lane's budget is the node's less what the others use, and each lane has all the settings. */
  StateStats plus(StateStats lane) {
    Map<String, Long> allItems = sum(items, lane.items);
    allItems.put(SETTING, items.getOrDefault(SETTING, 0L));
    return new StateStats(
        usedBytes + lane.usedBytes,
        budgetBytes + lane.usedBytes,
        allItems,
        sum(refusals, lane.refusals));
  }

  private static Map<String, Long> sum(Map<String, Long> some, Map<String, Long> more) {
    Map<String, Long> all = new LinkedHashMap<>(some);
    more.forEach((kind, count) -> all.merge(kind, count, Long::sum));
    return all;
  }

  static StateStats of(ReplicaHost host, RangeService ranges, long settings) {
    Footprint sum = Footprint.NONE;
    long holds = 0;
    for (StateMachine machine : host.machines()) {
      if (machine instanceof RangeMachine range) {
        sum = sum.plus(range.accountsFootprint());
        holds += range.openHolds();
      }
    }
    Map<String, Long> items = new LinkedHashMap<>();
    items.put("workspace", sum.accounts());
    items.put("limit", sum.limits());
    items.put("period", sum.periods());
    items.put("grant", sum.grants());
    items.put("change", sum.changes());
    items.put("hold", holds);
    items.put(SETTING, settings);
    Map<String, Long> refusals = new LinkedHashMap<>();
    for (Map.Entry<MemoryGuard.Growth, Long> refused : ranges.refusals().entrySet()) {
      refusals.put(refused.getKey().name().toLowerCase(Locale.ROOT), refused.getValue());
    }
    StateMemory.Use use = host.memory().use();
    return new StateStats(use.usedBytes(), use.budgetBytes(), items, refusals);
  }
}
