package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.LabelTotals;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.table.PagedMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A range's itemised usage by hour and day. At a split it stays with the lowest holder. */
public final class Histories implements LedgerPart<Histories> {
  private final PagedMap<LabelTotals> bySlot;
  private Object token = new Object();
  private long heapBytes;

  /** The one edited last, which most often is the next too. */
  private @Nullable LabelTotals last;

  Histories() {
    this(new PagedMap<>(totals -> totals.slot));
  }

  private Histories(PagedMap<LabelTotals> bySlot) {
    this.bySlot = bySlot;
    bySlot.forEach(totals -> heapBytes += totals.heapBytes());
  }

  /** The account's totals as they are now, which any thread may read. */
  public LabelTotals snapshot(Account account) {
    LabelTotals totals = bySlot.get(account.slot());
    if (totals == null) {
      return new LabelTotals(account.slot());
    }
    totals.owner = null;
    return totals;
  }

  public long heapBytesOf(Account account) {
    LabelTotals totals = bySlot.get(account.slot());
    return totals == null ? 0 : totals.heapBytes();
  }

  public void count(
      Position key, LineItem item, Cost work, long decidedAtMs, long nowMs, boolean usesFormat8) {
    LabelTotals totals = edit(new Position(key.workspace(), 0, item.rank()));
    heapBytes -= totals.heapBytes();
    totals.add(item, work, decidedAtMs, nowMs, usesFormat8);
    heapBytes += totals.heapBytes();
  }

  /** For a workspace that has been purged. */
  public void dropAllOf(Account account) {
    heapBytes -= heapBytesOf(account);
    bySlot.remove(account.slot());
    last = null;
  }

  private LabelTotals edit(Position slot) {
    LabelTotals totals = last != null && last.slot.equals(slot) ? last : bySlot.get(slot);
    if (totals == null) {
      totals = new LabelTotals(slot);
      put(totals);
    } else if (!token.equals(totals.owner)) {
      totals = totals.copy();
      bySlot.put(totals);
    }
    totals.owner = token;
    last = totals;
    return totals;
  }

  private void put(LabelTotals totals) {
    bySlot.put(totals);
    heapBytes += totals.heapBytes();
  }

  @Override
  public Histories cut(LedgerState ledger, Bounds upper, long generation) {
    Position first = upper.first();
    Histories child =
        new Histories(
            bySlot.cutAt(first.equals(first.firstOfWorkspace()) ? first : first.lastOfWorkspace()));
    heapBytes -= child.heapBytes;
    last = null;
    return child;
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    token = new Object();
    PagedMap<LabelTotals> frozen = bySlot.freeze();
    return image ->
        frozen.scan(
            Position.MIN,
            totals -> {
              image.begin(totals.hasParts() ? ImageItem.HISTORY_WITH_PARTS : ImageItem.HISTORY);
              totals.write(image);
              return true;
            });
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    LabelTotals read = LabelTotals.read(image, item == ImageItem.HISTORY_WITH_PARTS);
    if (bySlot.get(read.slot) == null) {
      put(read);
      return;
    }
    LabelTotals totals = edit(read.slot);
    heapBytes -= totals.heapBytes();
    read.cells().forEach(cell -> totals.add(cell, image.into().usesFormat8()));
    heapBytes += totals.heapBytes();
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfHistory history) {
      restore(ledger.accounts().find(item.position(), history.workspace()), history.cells());
    }
  }

  private void restore(@Nullable Account account, List<LabelTotals.Cell> cells) {
    if (account != null) {
      LabelTotals totals = edit(account.slot());
      heapBytes -= totals.heapBytes();
      cells.stream()
          .filter(cell -> cell.meter() < account.limitSet().meters().size())
          .forEach(totals::put);
      heapBytes += totals.heapBytes();
    }
  }
}
