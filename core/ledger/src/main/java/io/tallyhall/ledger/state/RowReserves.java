package io.tallyhall.ledger.state;

import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.subjects.RowSizes;
import io.tallyhall.ledger.table.SegmentedTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * By how much each workspace's rows may still grow under its limits; see {@link RowSizes}. No
 * command's outcome depends on it, and no image has it.
 */
final class RowReserves {
  private static final int TALLY_BYTES = 96;

  /** A row without its name and counters. */
  static final int HEAD_BYTES = 38;

  private static final class Tally {
    long subjects;
    long members;
    long nameBytes;
    long heapBytes;
    RowSizes sizes = RowSizes.NONE;

    /** Of the limit set that the sizes are from. */
    long version = -1;

    long reservedBytes() {
      long full = (subjects + members) * HEAD_BYTES + nameBytes + sizes.bytesOf(subjects, members);
      return Math.max(0, SegmentedTable.heapBytesOfRows(full) - heapBytes);
    }
  }

  private final Long2ObjectMap<Tally> byWorkspace = new Long2ObjectOpenHashMap<>(0);
  private long reservedBytes;

  long heapBytes() {
    return (long) byWorkspace.size() * TALLY_BYTES;
  }

  long reservedBytes() {
    return reservedBytes;
  }

  long reservedBytesOf(Position position) {
    Tally tally = byWorkspace.get(position.workspace());
    return tally == null ? 0 : tally.reservedBytes();
  }

  long countOf(Position position, Per level) {
    Tally tally = byWorkspace.get(position.workspace());
    if (tally == null) {
      return 0;
    }
    return level == Per.SUBJECT ? tally.subjects : tally.members;
  }

  RowSizes sizesOf(Position position, LimitSet limitSet) {
    Tally tally = byWorkspace.get(position.workspace());
    return tally != null && tally.version == limitSet.version()
        ? tally.sizes
        : RowSizes.of(limitSet);
  }

  /** A row has changed from one size in the heap to another. Either is 0 if there is no row. */
  void count(
      Position row, Per level, int nameBytes, int before, int after, @Nullable LimitSet limitSet) {
    Tally tally = byWorkspace.computeIfAbsent(row.workspace(), (long _) -> new Tally());
    reservedBytes -= tally.reservedBytes();
    int rows = Integer.signum(after) - Integer.signum(before);
    tally.subjects += level == Per.SUBJECT ? rows : 0;
    tally.members += level == Per.SUBJECT ? 0 : rows;
    tally.nameBytes += (long) rows * nameBytes;
    tally.heapBytes += after - before;
    if (tally.subjects + tally.members == 0) {
      byWorkspace.remove(row.workspace());
      return;
    }
    reservedBytes += tally.reservedBytes();
    if (limitSet != null) {
      follow(tally, limitSet);
    }
  }

  void follow(Position position, LimitSet limitSet) {
    Tally tally = byWorkspace.get(position.workspace());
    if (tally != null) {
      follow(tally, limitSet);
    }
  }

  private void follow(Tally tally, LimitSet limitSet) {
    if (tally.version != limitSet.version()) {
      reservedBytes -= tally.reservedBytes();
      tally.sizes = RowSizes.of(limitSet);
      tally.version = limitSet.version();
      reservedBytes += tally.reservedBytes();
    }
  }

  /** For a row that a split has moved. */
  void move(RowReserves to, Position row, Per level, int nameBytes, int bytes) {
    if (!to.byWorkspace.containsKey(row.workspace())) {
      Tally own = byWorkspace.get(row.workspace());
      var copy = new Tally();
      copy.sizes = own.sizes;
      copy.version = own.version;
      to.byWorkspace.put(row.workspace(), copy);
    }
    count(row, level, nameBytes, bytes, 0, null);
    to.count(row, level, nameBytes, 0, bytes, null);
  }
}
