package io.tallyhall.storage.records;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A start puts every record since the checkpoint again, though most are in files. A store with
 * little room leaves those out as it files the tables, or it could come back full. Others spare the
 * reads.
 */
final class ReplayedTables {
  /** More than a start replays, unless a checkpoint was overdue. */
  private static final int ROOM_FOR_TABLES = 64;

  /** What one table is compared with. It must be ended. */
  record Sifting(UnaryOperator<MemTable> inWorker, Runnable end) {
    static final Sifting NONE = new Sifting(UnaryOperator.identity(), () -> {});
  }

  private final Catalog catalog;
  private final Predicate<Footprint> fits;

  ReplayedTables(Catalog catalog, Predicate<Footprint> fits) {
    this.catalog = catalog;
    this.fits = fits;
  }

  boolean areSifted(Footprint ofOne) {
    return !catalog.files().isEmpty() && !fits.test(ofOne.times(ROOM_FOR_TABLES));
  }

  Sifting begin(MemTableSorter sorter) {
    List<RecordFile> files =
        catalog.files().stream().filter(file -> file.beingDropped.isEmpty()).toList();
    catalog.retain(files);
    var known = new KnownRecords();
    // An export since a mark from the replay must have the records that are left out.
    long mark = catalog.mark();
    for (RecordFile file : files) {
      known.add(file, catalog.unsoundBlocks(file));
      file.mark = mark;
    }
    return new Sifting(table -> without(known, table, sorter), () -> catalog.release(files));
  }

  private static MemTable without(KnownRecords known, MemTable table, MemTableSorter sorter) {
    int[] order = sorter.sort(table);
    MemTable lacking = table.emptyTwin();
    Row row = new Row();
    for (int i = 0; i < table.size(); i++) {
      table.read(order[i], row);
      if (!known.has(row)) {
        lacking.put(row.position(), row.endedAtMs, row.stored().payload(), row.payloadLength);
      }
    }
    return lacking;
  }
}
