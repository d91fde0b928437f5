package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * The next rows of one range; answered by a {@link FeedPage}.
 *
 * @param cursor null to begin with the oldest rows that are kept
 * @param through the last position wanted, if that is not the selection's
 */
public record ReadFeed(
    FeedSelection selection, @Nullable FeedCursor cursor, int max, @Nullable Position through)
    implements Request.LineItemRead {
  public static final int MAX_ROWS = 10_000;
  public static final int DEFAULT_ROWS = 5_000;

  public ReadFeed {
    Rules.checkRange("page_size", max, 1, MAX_ROWS);
    Rules.check(
        through == null
            || (cursor != null
                && cursor.next().compareTo(through) <= 0
                && selection.bounds().contains(through)),
        "through must lie between the cursor and the end of its part");
  }

  public ReadFeed upTo(@Nullable Position last) {
    return new ReadFeed(selection, cursor, max, last);
  }

  public Position last() {
    return through == null ? selection.bounds().last() : through;
  }

  /** {@code cursor} is an earlier page's, or null. */
  public static ReadFeed of(FeedSelection selection, @Nullable String cursor, int max) {
    return new ReadFeed(
        selection, cursor == null ? null : FeedCursor.parse(cursor, selection), max, null);
  }

  @Override
  public Position position() {
    return cursor == null ? selection.bounds().first() : cursor.next();
  }
}
