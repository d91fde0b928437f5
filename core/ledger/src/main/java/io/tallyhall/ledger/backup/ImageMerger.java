package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.Version1;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges the images of a backup, which must be added in order of position. */
public final class ImageMerger {
  private static final Ledger.RecordSink NO_RECORDS = (_, _, _) -> {};

  /** No backup has an image of version 1. */
  private static final Version1 NO_CALENDAR = new Version1((_, _, _) -> null, () -> {});

  private final List<WorkspaceMerger> open = new ArrayList<>();
  private int endedHolds;

  /**
   * Takes the part of a range's image that lies within {@code used}. Returns the items of the
   * workspaces that end there, each one's account first.
   */
  public List<RestoreItem> add(Bounds bounds, List<byte[]> pieces, Bounds used) {
    return add(LedgerImage.restore(bounds, NO_RECORDS, NO_CALENDAR, pieces.iterator()), used);
  }

  /** The same for positions of which nothing is left. */
  public List<RestoreItem> addLost(Bounds bounds) {
    return add(new Ledger(bounds, NO_RECORDS), bounds);
  }

  private List<RestoreItem> add(Ledger image, Bounds used) {
    Map<String, WorkspaceMerger> byName = new LinkedHashMap<>();
    open.forEach(workspace -> byName.put(workspace.name(), workspace));
    Map<Position, WorkspaceMerger> bySlot = new HashMap<>();
    image
        .accounts()
        .scan(
            used.first(),
            account -> {
              boolean within = Bounds.ofWorkspace(account.slot()).overlaps(used);
              if (within && account.hasHadLimits()) {
                WorkspaceMerger workspace =
                    byName.computeIfAbsent(account.name(), WorkspaceMerger::new);
                // An image from before a split may be used twice, but its counters count once.
                workspace.add(account, used.contains(account.holder()), image.timeMs());
                bySlot.put(account.slot(), workspace);
              }
              return within;
            });
    image
        .holds()
        .scan(
            used.first(),
            hold -> {
              boolean within = used.contains(hold.position());
              if (within) {
                Position slot = new Position(hold.position().workspace(), 0, hold.rank());
                requireNonNull(bySlot.get(slot)).add(hold, image.timeMs());
              }
              return within;
            });
    open.clear();
    List<RestoreItem> items = new ArrayList<>();
    for (WorkspaceMerger workspace : byName.values()) {
      if (Position.home(workspace.name()).lastOfWorkspace().compareTo(used.last()) <= 0) {
        endedHolds += workspace.finish(items);
      } else {
        open.add(workspace);
      }
    }
    return items;
  }

  /** How many holds so far were ended, because later usage left them no room. */
  public int endedHolds() {
    return endedHolds;
  }
}
