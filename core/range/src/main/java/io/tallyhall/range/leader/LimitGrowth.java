package io.tallyhall.range.leader;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Footprint;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.subjects.RowSizes;
import io.tallyhall.ledger.table.SegmentedTable;
import io.tallyhall.replication.PartyRows;
import java.util.ArrayList;
import java.util.List;

/**
 * What a change of limits adds to a workspace's heap, at once or when its time comes.
 *
 * @param added the new limits, with those of the change that waits afterwards
 * @param waiting those that are reserved already
 */
record LimitGrowth(
    List<PlanLimit> added, List<PlanLimit> waiting, RowSizes rowsBefore, RowSizes rowsAfter) {
  static LimitGrowth of(Transition change) {
    Transition later = Transition.ofWaiting(change.before(), change.settings());
    List<PlanLimit> added = new ArrayList<>(change.comingLimits());
    added.addAll(later.comingLimits());
    List<PlanLimit> after = change.limitsAfter();
    return new LimitGrowth(
        added,
        Footprint.waitingLimits(change.before()),
        RowSizes.of(change.before()),
        RowSizes.of(after).orMore(RowSizes.of(later.appliedTo(after))));
  }

  boolean isNone() {
    return bytesInEachRange(false) + bytesAtHome() == 0
        && rowsBefore.orMore(rowsAfter).equals(rowsBefore);
  }

  long bytesInEachRange(boolean shared) {
    return Math.max(0, Footprint.limitBytes(added, shared) - Footprint.limitBytes(waiting, shared));
  }

  long bytesAtHome() {
    return Math.max(0, Footprint.homeBytes(added) - Footprint.homeBytes(waiting));
  }

  long bytesOf(PartyRows rows) {
    long more =
        rowsAfter.bytesOf(rows.subjects(), rows.members())
            - rowsBefore.bytesOf(rows.subjects(), rows.members());
    return SegmentedTable.heapBytesOfRows(Math.max(0, more));
  }
}
