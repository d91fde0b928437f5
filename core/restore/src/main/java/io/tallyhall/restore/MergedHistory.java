package io.tallyhall.restore;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.LabelTotals;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * A workspace's usage by hour and day: that of all its holders, and of its callers' logged work.
 */
final class MergedHistory {
  /** Keeps an item under about 64 KiB. */
  private static final int CELLS_PER_ITEM = 100;

  private final String workspace;
  private final LabelTotals totals = new LabelTotals(Position.MIN);

  MergedHistory(String workspace) {
    this.workspace = workspace;
  }

  void add(LabelTotals holder) {
    holder.cells().forEach(totals::add);
  }

  /** For a record that no image counts. */
  void add(RestoreItem.OfRecord made, long nowMs) {
    LineItem item = Details.itemOf(made.details());
    Cost work = made.record().billed();
    if (item != null && work != null) {
      totals.add(item, work, made.record().decidedAtMs(), nowMs);
    }
  }

  void addItemsTo(List<RestoreItem> items) {
    totals.cells().stream()
        .gather(Gatherers.windowFixed(CELLS_PER_ITEM))
        .forEach(cells -> items.add(new RestoreItem.OfHistory(workspace, cells)));
  }
}
