package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.RecordPages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds one page of records in some files and tables, any of which may repeat a record. */
final class PageScan {
  /** Bounds the time of a page that wants few of the records it meets. */
  private static final int MAX_PASSED = 200_000;

  private static final Comparator<RecordPages.Found> ORDER =
      (one, other) -> {
        int order = one.position().compareTo(other.position());
        return order != 0 ? order : Long.compare(one.endedAtMs(), other.endedAtMs());
      };

  private final RecordPages.Query query;
  private final List<RecordFile> files;
  private final List<MemTable> tables;

  /** A table goes on growing, but its rows so far never change. */
  private final int[] tableSizes;

  private final List<BadBlock> badBlocks;
  private final List<RecordPages.Found> found = new ArrayList<>();
  private long foundBytes;

  /** Of the page. It only falls. */
  private Position last;

  /** On the decision thread. */
  PageScan(
      RecordPages.Query query,
      List<RecordFile> files,
      List<MemTable> tables,
      List<BadBlock> badBlocks) {
    this.query = query;
    this.files = files;
    this.tables = tables;
    this.badBlocks = badBlocks;
    tableSizes = tables.stream().mapToInt(MemTable::size).toArray();
    last = query.bounds().last();
  }

  RecordPages.Page run() {
    for (int i = 0; i < tables.size(); i++) {
      scan(tables.get(i), tableSizes[i]);
    }
    cutToAPage();
    scanFiles();
    cutToAPage();
    return new RecordPages.Page(found, last);
  }

  private void scan(MemTable table, int size) {
    Row row = new Row();
    for (int i = 0; i < size; i++) {
      if (isInTime(table.cell(i, MemTable.TIME))) {
        table.read(i, row);
        meet(row);
        if (isPage(found.size() / 2, foundBytes / 2)) {
          cutToAPage();
        }
      }
    }
  }

  private void scanFiles() {
    var rows = new OrderedRows(files, new Bounds(query.bounds().first(), last), badBlocks);
    int recordsBefore = found.size();
    long bytesBefore = foundBytes;
    Row row = rows.next();
    for (int passed = 0; row != null && row.compareTo(last) <= 0; passed++) {
      meet(row);
      if ((passed >= MAX_PASSED || isPage(found.size() - recordsBefore, foundBytes - bytesBefore))
          && isInBounds(row)) {
        last = row.position();
      }
      row = rows.next();
    }
  }

  private void meet(Row row) {
    if (isInTime(row.endedAtMs)
        && isInBounds(row)
        && row.payloadLength > 0
        && row.payload[row.payloadOffset] == query.firstByte()) {
      found.add(new RecordPages.Found(row.position(), row.endedAtMs, row.stored().payload()));
      foundBytes += row.payloadLength;
    }
  }

  private boolean isInTime(long endedAtMs) {
    return endedAtMs >= query.fromMs() && endedAtMs <= query.throughMs();
  }

  private boolean isInBounds(Row row) {
    return row.compareTo(last) <= 0 && row.compareTo(query.bounds().first()) >= 0;
  }

  private boolean isPage(int records, long bytes) {
    return records >= query.maxRecords() || bytes >= RecordPages.MAX_PAGE_BYTES;
  }

  /** Also sorts, and drops repeats. */
  private void cutToAPage() {
    found.sort(ORDER);
    int kept = 0;
    foundBytes = 0;
    for (int i = 0; i < found.size() && found.get(i).position().compareTo(last) <= 0; i++) {
      RecordPages.Found record = found.get(i);
      if (kept == 0 || ORDER.compare(found.get(kept - 1), record) != 0) {
        found.set(kept++, record);
        foundBytes += record.payload().length;
        if (isPage(kept, foundBytes)) {
          last = record.position();
        }
      }
    }
    found.subList(kept, found.size()).clear();
  }
}
