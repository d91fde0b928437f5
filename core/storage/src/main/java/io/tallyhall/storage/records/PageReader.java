package io.tallyhall.storage.records;

import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.RecordPages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gives each {@link PageScan} the tables and files of one instant, and runs it in a worker. */
final class PageReader implements RecordPages {
  private static final int MAX_AT_ONCE = 32;

  private final Workers workers;
  private final Catalog catalog;
  private final RecentRecords recent;
  private int reading;

  PageReader(Workers workers, Catalog catalog, RecentRecords recent) {
    this.workers = workers;
    this.catalog = catalog;
    this.recent = recent;
  }

  @Override
  public void read(RecordPages.Query query, Consumer<RecordPages.Page> done, Runnable unavailable) {
    if (reading == MAX_AT_ONCE || catalog.isLost(query.bounds())) {
      unavailable.run();
      return;
    }
    List<RecordFile> files =
        catalog.files().stream().filter(file -> mayHave(file.summary, query)).toList();
    List<MemTable> tables = recent.tables();
    List<BadBlock> badBlocks = new ArrayList<>();
    PageScan scan = new PageScan(query, files, tables, badBlocks);
    long damage = catalog.damageCount();
    reading++;
    catalog.retain(files);
    tables.forEach(table -> table.readers++);
    workers.submit(
        Workers.Lane.FEED,
        scan::run,
        page -> {
          reading--;
          tables.forEach(table -> table.readers--);
          catalog.report(badBlocks);
          catalog.release(files);
          if (badBlocks.isEmpty() || catalog.damageCount() == damage) {
            done.accept(page);
          } else {
            unavailable.run();
          }
        },
        DiskFailures::stopUnlessFull);
  }

  private static boolean mayHave(FileSummary file, RecordPages.Query query) {
    return file.newestMs() >= query.fromMs()
        && file.windowMs() <= query.throughMs()
        && file.bounds().overlaps(query.bounds());
  }
}
