package io.tallyhall.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds up usage by its start and labels. A sum stops at {@link Rules#MAX_AMOUNT}. */
public final class HistorySum {
  private static final int ROW_BYTES = 190;
  private static final int AMOUNT_BYTES = 15;
  private static final int LABELS_BYTES = 600;

  private static final Comparator<HistoryPage.Row> ORDER =
      Comparator.comparingLong(HistoryPage.Row::startMs)
          .thenComparing(HistoryPage.Row::labels, Labels.ORDER);

  private final TreeMap<Long, Map<Labels, MeterSums>> byStart = new TreeMap<>();

  /** Each range's answer brings its own copies. */
  private final Map<Labels, Labels> known = new HashMap<>();

  private final long mostBytes;

  /** It has only the rows after the first of these, and up to the second. Null is no bound. */
  private final HistoryPage.@Nullable Row after;

  private HistoryPage.@Nullable Row through;

  private long heapBytes;
  private long sinceMs;
  private long merges;

  public HistorySum() {
    this(Long.MAX_VALUE);
  }

  /** Beyond that much heap, it leaves the last rows of the pages to the {@link #rest}. */
  public HistorySum(long mostBytes) {
    this(mostBytes, null);
  }

  private HistorySum(long mostBytes, HistoryPage.@Nullable Row after) {
    this.mostBytes = mostBytes;
    this.after = after;
  }

  /** Null if it has left out no row. Otherwise all ranges must be read again for that sum. */
  public @Nullable HistorySum rest() {
    return through == null ? null : new HistorySum(mostBytes, through);
  }

  /** The most that a page takes, and that it adds to a sum. */
  public static long heapBytesOf(HistoryPage page) {
    Set<Labels> labels = new HashSet<>();
    long bytes = 0;
    for (HistoryPage.Row row : page.rows()) {
      bytes += ROW_BYTES + (long) AMOUNT_BYTES * row.amounts().size();
      bytes += labels.add(row.labels()) ? LABELS_BYTES : 0;
    }
    return bytes;
  }

  /** An estimate, with the {@link #total}. */
  public long heapBytes() {
    return heapBytes + (long) LABELS_BYTES * known.size();
  }

  public void add(long startMs, Labels labels, String meter, long amount) {
    MeterSums sums =
        byStart
            .computeIfAbsent(startMs, absent -> new LinkedHashMap<>())
            .computeIfAbsent(known.computeIfAbsent(labels, it -> it), absent -> new MeterSums());
    heapBytes += sums.isEmpty() ? ROW_BYTES : 0;
    heapBytes += sums.add(meter, amount) ? AMOUNT_BYTES : 0;
  }

  /** Adds the answer to a read, and returns the next read, or null if the sum is whole. */
  public @Nullable ReadHistory add(ReadHistory read, HistoryPage page) {
    Position home = read.position().firstOfWorkspace();
    if (read.position().equals(home)) {
      clear();
      merges = page.merges();
    } else if (page.merges() > merges) {
      // Usage has moved to home since that was read.
      return read.from(home);
    }
    // Ranges are read in turn, so a later one may have dropped an hour that an earlier one gave.

    sinceMs = Math.max(sinceMs, page.sinceMs());
    for (HistoryPage.Row row : page.rows()) {
      if ((after == null || ORDER.compare(after, row) < 0)
          && (through == null || ORDER.compare(row, through) <= 0)) {
        add(row);
        if (heapBytes() > mostBytes) {
          dropLastRows();
        }
      }
    }
    Position next = page.next();
    return next == null ? null : read.from(next);
  }

  private void add(HistoryPage.Row row) {
    row.amounts().forEach((meter, amount) -> add(row.startMs(), row.labels(), meter, amount));
  }

  /** It keeps a quarter of its room free, so that this is seldom needed. */
  private void dropLastRows() {
    List<HistoryPage.Row> rows = total().rows();
    clear();
    for (int i = 0; i < rows.size() && (i == 0 || heapBytes() < mostBytes / 4 * 3); i++) {
      through = rows.get(i);
      add(through);
    }
  }

  private void clear() {
    byStart.clear();
    known.clear();
    heapBytes = 0;
  }

  /** The {@link #total}, unless the read asks for a row for each subject or member. */
  public Answer answerTo(ReadHistory read) {
    HistoryPage total = total();
    for (String name : List.of("subject", "member")) {
      // A label may have either name.
      if (read.group().contains(name)
          && after == null
          && through == null
          && !total.rows().isEmpty()
          && total.rows().stream()
              .map(row -> row.labels().toMap().get(name))
              .allMatch(value -> value == null || value.equals(ReadHistory.OTHER))) {
        return new Answer.Refused(
            Status.INVALID,
            "group names labels, and no row has one called %s; send the %s as a label too, or add up the feed"
                .formatted(name, name));
      }
    }
    return total;
  }

  /** Oldest first, and then by labels. */
  public HistoryPage total() {
    List<HistoryPage.Row> rows = new ArrayList<>();
    byStart
        .tailMap(sinceMs)
        .forEach(
            (startMs, byLabels) ->
                byLabels.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(Labels.ORDER))
                    .forEach(
                        each ->
                            rows.add(
                                new HistoryPage.Row(startMs, each.getKey(), each.getValue()))));
    return new HistoryPage(rows, sinceMs, null, 0);
  }
}
