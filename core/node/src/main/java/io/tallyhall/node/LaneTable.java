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

  private record Replica(int lane, long term, Part part) {}

  private static final Comparator<Replica> BY_CLAIM =
      Comparator.comparingLong(Replica::term).thenComparing(Replica::part);

  /** By first position, which a range keeps for life. Two only during a move between lanes. */
  private final Map<Position, List<Replica>> replicas = new HashMap<>();

  private final SortedMap<Position, Integer> chosen = new TreeMap<>(Map.of(Position.MIN, 0));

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
    put(lane, view, new Replica(lane, view.term(), part));
  }

  void dropped(int lane, ReplicaView last) {
    put(lane, last, null);
  }

  private synchronized void put(int lane, ReplicaView view, @Nullable Replica replica) {
    Bounds bounds = view.bounds();
    if (bounds == null || view.group() == Groups.DIRECTORY) {
      return;
    }
    List<Replica> here = replicas.computeIfAbsent(bounds.first(), _ -> new ArrayList<>(1));
    here.removeIf(other -> other.lane() == lane);
    if (replica != null) {
      here.add(replica);
    }
    if (here.isEmpty()) {
      replicas.remove(bounds.first());
      return;
    }
    Integer best = Collections.max(here, BY_CLAIM).lane();
    if (!best.equals(chosen.put(bounds.first(), best))) {
      index = null;
    }
  }

  private synchronized SortedRun<Integer> reindex() {
    SortedRun<Integer> run = index == null ? SortedRun.copyOf(chosen) : index;
    index = run;
    return run;
  }
}
