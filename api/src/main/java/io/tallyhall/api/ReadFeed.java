package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * The next rows of one range; answered by a {@link FeedPage}.
 *
 * @param cursor null to begin with the oldest rows that are kept
 */
public record ReadFeed(FeedSelection selection, @Nullable FeedCursor cursor, int max)
    implements Request.LineItemRead {
  public static final int MAX_ROWS = 10_000;
  public static final int DEFAULT_ROWS = 5_000;

  public ReadFeed {
    Rules.checkRange("page_size", max, 1, MAX_ROWS, "");
  }

  /** {@code cursor} is an earlier page's, or null. */
  public static ReadFeed of(FeedSelection selection, @Nullable String cursor, int max) {
    return new ReadFeed(
        selection, cursor == null ? null : FeedCursor.parse(cursor, selection), max);
  }

  @Override
  public Position position() {
    return cursor == null ? selection.bounds().first() : cursor.next();
  }
}
