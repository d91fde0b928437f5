package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.table.FrozenTable;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A part whose items lie encoded in one table, each until its leader sees to it when it is due. */
public abstract class TablePart<P extends TablePart<P>> implements LedgerPart<P> {
  final SegmentedTable table;
  final ByteWriter scratch = new ByteWriter();
  private final ImageItem item;

  TablePart(ImageItem item, SegmentedTable table) {
    this.item = item;
    this.table = table;
  }

  public final int size() {
    return table.size();
  }

  /** No item is due earlier. {@link Long#MAX_VALUE} stands for never. */
  public final long soonestDueMs() {
    return table.soonest();
  }

  /** Visits the items that are due by {@code timeMs}, for as long as the visitor returns true. */
  public final void scanDue(long timeMs, Predicate<Position> visitor) {
    table.scanDue(timeMs, visitor);
  }

  @Override
  public long heapBytes() {
    return size() == 0 ? 0 : table.heapBytes();
  }

  final long heapBytesOf(Position position) {
    return table.heapBytesWithin(Bounds.ofWorkspace(position));
  }

  @Override
  public final Consumer<ImageWriter> freeze() {
    FrozenTable frozen = table.freeze();
    return image -> frozen.read(value -> value.copyRestTo(image.begin(item)));
  }
}
