package io.tallyhall.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds up usage by its start and labels. A sum stops at {@link Rules#MAX_AMOUNT}. */
public final class HistorySum {
  private final TreeMap<Long, Map<Labels, Map<String, Long>>> byStart = new TreeMap<>();
  private long sinceMs;

  public void add(long startMs, Labels labels, String meter, long amount) {
    byStart
        .computeIfAbsent(startMs, absent -> new LinkedHashMap<>())
        .computeIfAbsent(labels, absent -> new TreeMap<>())
        .merge(meter, amount, (one, other) -> Math.min(one + other, Rules.MAX_AMOUNT));
  }

  /** Ranges are read in turn, so a later one may have dropped an hour that an earlier one gave. */
  public void add(HistoryPage page) {
    sinceMs = Math.max(sinceMs, page.sinceMs());
    for (HistoryPage.Row row : page.rows()) {
      row.amounts().forEach((meter, amount) -> add(row.startMs(), row.labels(), meter, amount));
    }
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
    return new HistoryPage(rows, sinceMs, null);
  }
}
