package io.tallyhall.replication.local;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.PartyRows;
import io.tallyhall.replication.Spread;
import io.tallyhall.replication.StateBudget;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.state.AppliedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts a workspace's ranges from the replicas here, and judges splits that would add some. */
final class WorkspaceRanges {
  /** The most that an operator may ask for. It bounds what a few narrow ranges suggest. */
  private static final int MOST_ESTIMATED = 1_024;

  /** A split that is logged and not yet applied, with the ranges that each workspace will have. */
  private record Proposed(Bounds parent, Map<Long, Integer> ranges, long bytes) {}

  private final ReplicaRegistry replicas;
  private final StateBudget budget;
  private final Map<Long, Proposed> proposed = new HashMap<>();

  WorkspaceRanges(ReplicaRegistry replicas, StateBudget budget) {
    this.replicas = replicas;
    this.budget = budget;
  }

  /** Ranges are about equally wide, so those here tell how many there are elsewhere. */
  Spread spread(long group, Position position) {
    Bounds workspace = Bounds.ofWorkspace(position);
    int here = 0;
    double width = 0;
    long copies = 0;
    long free = budget.freeBytes(group, 1);
    PartyRows rows = PartyRows.NONE;
    for (LocalReplica replica : replicas.all()) {
      Bounds bounds = replica.positions();
      AppliedState state = replica.state();
      if (bounds != null && state != null && bounds.overlaps(workspace)) {
        StateMachine machine = state.machine();
        here++;
        rows = rows.plus(machine.rowsOf(position));
        width += widthWithin(bounds, position);
        copies += Math.min(machine.copyBytes(position), machine.heapBytesOf(position));
        free = Math.min(free, budget.freeBytes(replica.group(), 1));
      }
    }
    int ranges = Math.max(here, (int) Math.min(MOST_ESTIMATED, Math.round(here / width)));
    forgetEndedSplits();
    for (Proposed split : proposed.values()) {
      ranges = Math.max(ranges, split.ranges().getOrDefault(position.workspace(), 0));
    }
    return new Spread(ranges, here, copies, free, rows);
  }

  /**
   * Null if the range's nodes lack room, or a workspace that is cut would pass its share. The
   * points may lie beyond the range, if they are to be cut next.
   */
  private @Nullable Proposed admit(LocalReplica parent, List<Position> points) {
    Bounds bounds = parent.positions();
    AppliedState state = parent.state();
    if (bounds == null || state == null) {
      return null;
    }
    forgetEndedSplits();
    long promised = proposed.values().stream().mapToLong(Proposed::bytes).sum();
    long bytes = points.stream().filter(bounds::contains).count() * Spread.REPLICA_BYTES;
    Map<Long, Integer> rangesAfter = new HashMap<>();
    Map<Position, List<Position>> cutsByHome =
        points.stream()
            .filter(point -> !point.equals(point.firstOfWorkspace()))
            .collect(Collectors.groupingBy(Position::firstOfWorkspace));
    for (Map.Entry<Position, List<Position>> cuts : cutsByHome.entrySet()) {
      Position home = cuts.getKey();
      long children = cuts.getValue().stream().filter(bounds::contains).count();
      Spread spread = spread(parent.group(), home);
      // A workspace's ranges carry equal loads, so their leaders all split them at about one time.
      double ifAllSplit = (children + 1) * Math.min(spread.ranges(), 1 / widthWithin(bounds, home));
      int ranges = Math.max(spread.ranges() + cuts.getValue().size(), (int) Math.round(ifAllSplit));
      long copy = state.machine().copyBytes(home);
      long taken = budget.workspaceBytes(parent.group(), home, state.machine().heapBytesOf(home));
      if (!StateBudget.fitsShare(
          taken, spread.bytesToCome(ranges, copy), spread.freeBytes() - promised)) {
        return null;
      }
      rangesAfter.put(home.workspace(), ranges);
      bytes += children * copy;
    }
    return promised + bytes <= budget.freeBytes(parent.group(), 1)
        ? new Proposed(bounds, rangesAfter, bytes)
        : null;
  }

  /** An order is repeated while its own split is under way, and must not count twice. */
  boolean fitsSplit(LocalReplica parent, List<Position> points) {
    return parent.reshaping().isUnderWay() || admit(parent, points) != null;
  }

  /** Proposes the split if it fits, and counts it until it is applied. */
  boolean split(LocalReplica parent, List<Position> points) {
    Proposed split = admit(parent, points);
    if (split == null || !parent.reshaping().proposeSplit(points)) {
      return false;
    }
    proposed.put(parent.group(), split);
    return true;
  }

  private void forgetEndedSplits() {
    proposed
        .entrySet()
        .removeIf(
            split -> {
              LocalReplica parent = replicas.get(split.getKey());
              return parent == null
                  || !parent.reshaping().isUnderWay()
                  || !split.getValue().parent().equals(parent.positions());
            });
  }

  /** The part of the workspace's keys that the range has, from 0 to 1. */
  private static double widthWithin(Bounds range, Position workspace) {
    long first = range.first().workspace() == workspace.workspace() ? range.first().keyHigh() : 0;
    long last = range.last().workspace() == workspace.workspace() ? range.last().keyHigh() : -1;
    return (((last - first) >>> 11) + 1) * 0x1p-53;
  }
}
