package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.table.SortedRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ranges that this node leads, by position and by id. */
final class LedRanges {
  private final Map<Long, RangeLeader> byRange = new HashMap<>();
  private final TreeMap<Position, RangeLeader> byFirstPosition = new TreeMap<>();

  /** The same in flat arrays, which a search reads faster; null after a change. */
  private @Nullable SortedRun<RangeLeader> index;

  void add(RangeLeader leader) {
    byFirstPosition.put(leader.first(), leader);
    byRange.put(leader.range(), leader);
    index = null;
  }

  void remove(RangeLeader leader) {
    byFirstPosition.remove(leader.first(), leader);
    byRange.remove(leader.range());
    index = null;
  }

  int count() {
    return byRange.size();
  }

  @Nullable RangeLeader of(long range) {
    return byRange.get(range);
  }

  @Nullable RangeLeader at(Position position) {
    if (byFirstPosition.isEmpty()) {
      return null;
    } else if (index == null) {
      index = SortedRun.copyOf(byFirstPosition);
    }
    RangeLeader nearest = index.value(index.floor(position));
    return nearest.pipeline().owns(position) ? nearest : null;
  }

  List<RangeLeader> ofWorkspace(Position home) {
    List<RangeLeader> leaders =
        new ArrayList<>(byFirstPosition.subMap(home, false, home.lastOfWorkspace(), true).values());
    RangeLeader atHome = at(home);
    if (atHome != null) {
      leaders.add(atHome);
    }
    return leaders;
  }
}
