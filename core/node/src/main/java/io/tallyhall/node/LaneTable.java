package io.tallyhall.node;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.table.SortedRun;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which of a node's lanes a request goes to: the one that leads its range or is about to, else one
 * with a replica, else the one that had a replica last or has the range before. Any lane answers
 * rightly, so a stale choice costs only a redirect. Any thread may use it.
 */
final class LaneTable {
  private enum Part {
    FOLLOWS,
    LEADS,
    IS_ABOUT_TO_LEAD
  }

  private record Replica(int lane, long group, Bounds bounds, long mergedAt, long term, Part part) {
    boolean hasAbsorbed(Replica other) {
      return mergedAt > other.mergedAt && bounds.contains(other.bounds.first());
    }
  }

  private static final Comparator<Replica> BY_CLAIM =
      Comparator.comparingLong(Replica::mergedAt)
          .thenComparingLong(Replica::term)
          .thenComparing(Replica::part);

  /**
   * By first position, which a range keeps for life. Two only during a move between lanes, or while
   * an absorbed one lingers.
   */
  private final Map<Position, List<Replica>> replicas = new HashMap<>();

  private final SortedMap<Position, Replica> chosen = new TreeMap<>();

  /** The same in flat arrays; null after a change. */
  private volatile @Nullable SortedRun<Integer> index;

  int laneOf(Position position) {
    SortedRun<Integer> run = index;
    if (run == null) {
      run = reindex();
    }
    return run.value(run.floor(position));
  }

  void changed(int lane, long self, ReplicaView view) {
    Part part =
        view.successor() == self
            ? Part.IS_ABOUT_TO_LEAD
            : view.leader() == self ? Part.LEADS : Part.FOLLOWS;
    put(lane, view, part);
  }

  void dropped(int lane, ReplicaView last) {
    put(lane, last, null);
  }

  private synchronized void put(int lane, ReplicaView view, @Nullable Part part) {
    Bounds bounds = view.bounds();
    if (bounds == null || view.group() == Groups.DIRECTORY) {
      return;
    }
    List<Replica> here = replicas.computeIfAbsent(bounds.first(), _ -> new ArrayList<>(1));
    here.removeIf(other -> other.lane() == lane && other.group() == view.group());
    if (part != null) {
      here.add(new Replica(lane, view.group(), bounds, view.mergedAt(), view.term(), part));
    }
    if (here.isEmpty()) {
      replicas.remove(bounds.first());
      return;
    }
    Replica best = Collections.max(here, BY_CLAIM);
    Replica before = chosen.put(bounds.first(), best);
    if (before == null || before.lane() != best.lane() || before.mergedAt() != best.mergedAt()) {
      index = null;
    }
  }

  private synchronized SortedRun<Integer> reindex() {
    SortedRun<Integer> run = index == null ? SortedRun.copyOf(lanesByFirst()) : index;
    index = run;
    return run;
  }

  /** Leaves out the ranges that are absorbed, and forgets those that have no replica here. */
  private SortedMap<Position, Integer> lanesByFirst() {
    SortedMap<Position, Integer> lanes = new TreeMap<>(Map.of(Position.MIN, 0));
    Replica before = null;
    for (Replica replica : List.copyOf(chosen.values())) {
      Position first = replica.bounds().first();
      if (before == null || !before.hasAbsorbed(replica)) {
        lanes.put(first, replica.lane());
        before = replica;
      } else if (!replicas.containsKey(first)) {
        chosen.remove(first);
      }
    }
    return lanes;
  }
}
