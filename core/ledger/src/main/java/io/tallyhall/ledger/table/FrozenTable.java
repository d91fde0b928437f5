package io.tallyhall.ledger.table;

import io.tallyhall.api.bytes.ByteReader;
import java.util.List;
import java.util.function.Consumer;

/**
 * A {@link SegmentedTable} at one instant. Reading it gives the rows back to the table, so it can
 * be read only once. If it is never read, each segment is rewritten when it has run out of rows.
 */
public final class FrozenTable {
  private final List<TableSegment.View> segments;
  private boolean read;

  FrozenTable(List<TableSegment.View> segments) {
    this.segments = segments;
  }

  /** Visits every value in order, on any one thread. A value is valid only during its visit. */
  public void read(Consumer<ByteReader> visitor) {
    if (read) {
      throw new AssertionError("a frozen table was read twice, and its rows may have been reused");
    }
    read = true;
    segments.forEach(segment -> segment.read(visitor));
  }
}
