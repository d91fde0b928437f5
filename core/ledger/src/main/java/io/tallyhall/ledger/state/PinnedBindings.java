package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bindings of keys whose holds may last long. A binding must be remembered for as long as its
 * key's decision, so it becomes a record, and its retention begins, only once the hold has ended.
 */
public final class PinnedBindings extends TablePart<PinnedBindings> {
  /** What one adds to {@link #heapBytes}. */
  public static final int BYTES_EACH = SegmentedTable.heapBytesFor(Position.BYTES + 2 * Long.BYTES);

  PinnedBindings() {
    this(new SegmentedTable());
  }

  private PinnedBindings(SegmentedTable table) {
    super(ImageItem.PINNED_BINDING, table);
  }

  public KeyRecord.@Nullable Bound get(Position key) {
    ByteReader value = table.get(key);
    if (value == null) {
      return null;
    }
    value.skip(Position.BYTES);
    return new KeyRecord.Bound(value.varint(), value.varint());
  }

  /** As records, for a restore. That pins anew those whose holds are still open. */
  public List<RestoreItem> within(Bounds bounds) {
    List<RestoreItem> items = new ArrayList<>();
    table.scan(
        bounds.first(),
        value -> {
          Position key = Position.read(value);
          var binding = new KeyRecord.Bound(value.varint(), value.varint());
          return bounds.contains(key)
              && items.add(new RestoreItem.OfRecord(key, binding.decidedAtMs(), binding));
        });
    return items;
  }

  /**
   * Pins the binding until its time, or stores its record if that has come. No pin is shortened.
   */
  public void bind(Position key, KeyRecord.Bound wanted, LedgerState ledger) {
    KeyRecord.Bound pinned = get(key);
    KeyRecord.Bound binding =
        pinned != null && pinned.decidedAtMs() > wanted.decidedAtMs() ? pinned : wanted;
    if (binding.decidedAtMs() > ledger.timeMs()) {
      put(key, binding);
      return;
    } else if (pinned != null) {
      table.remove(key);
    }
    store(key, binding, ledger);
  }

  public void unpin(Position key, LedgerState ledger) {
    KeyRecord.Bound pinned = get(key);
    if (pinned != null) {
      table.remove(key);
      store(key, pinned, ledger);
    }
  }

  private void store(Position key, KeyRecord.Bound binding, LedgerState ledger) {
    scratch.clear();
    binding.write(ledger.timeMs(), scratch);
    ledger.records().put(key, ledger.timeMs(), scratch.array(), scratch.size());
  }

  private void put(Position key, KeyRecord.Bound binding) {
    scratch.clear();
    key.write(scratch);
    table.put(
        key, scratch.varint(binding.decidedAtMs()).varint(binding.offset()), binding.decidedAtMs());
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    ByteReader in = image.get();
    put(Position.read(in), new KeyRecord.Bound(in.varint(), in.varint()));
  }

  @Override
  public PinnedBindings cut(LedgerState ledger, Bounds upper, long generation) {
    return new PinnedBindings(table.cutAt(upper.first()));
  }
}
