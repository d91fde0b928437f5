package io.tallyhall.api;

import java.util.List;

/**
 * Rows in no order, possibly none.
 *
 * @param completeThroughMs every row that was made before this has now been given
 * @param hasMore false if the reader should wait a moment before it goes on
 */
public record FeedPage(
    List<FeedRow> rows, String nextCursor, long completeThroughMs, boolean hasMore)
    implements Answer.LineItems {}
