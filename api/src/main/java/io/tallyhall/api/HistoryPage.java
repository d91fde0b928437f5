package io.tallyhall.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Itemised usage by hour or day.
 *
 * @param sinceMs the start of the oldest hour or day that is kept
 * @param next the first position of the workspace's next range, whose rows are to be added
 * @param merges how many of its ranges the workspace had merged, as far as this range knows
 */
public record HistoryPage(List<Row> rows, long sinceMs, @Nullable Position next, long merges)
    implements Answer.LineItems {
  public record Row(long startMs, Labels labels, Map<String, Long> amounts) {}
}
