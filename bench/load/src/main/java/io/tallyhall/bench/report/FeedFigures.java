package io.tallyhall.bench.report;

import java.util.Locale;

/**
 * How the readers of the feed fared.
 *
 * @param lagMeanMs from {@code complete_through} to the present, after the warm-up
 * @param rereadRowsPerS of one reader, which reads all its rows again once the load is over
 */
public record FeedFigures(long rows, long lagMeanMs, long lagMaxMs, long rereadRowsPerS) {
  public static final FeedFigures NONE = new FeedFigures(0, 0, 0, 0);

  /** The worse lags, and the speed of the reader with more rows. */
  FeedFigures and(FeedFigures other) {
    return new FeedFigures(
        rows + other.rows,
        Math.max(lagMeanMs, other.lagMeanMs),
        Math.max(lagMaxMs, other.lagMaxMs),
        rows > other.rows ? rereadRowsPerS : other.rereadRowsPerS);
  }

  String describe() {
    return String.format(
        Locale.ROOT,
        "feed: %,d rows, lag %,d ms on average and %,d at most; read again at %,d rows/s",
        rows,
        lagMeanMs,
        lagMaxMs,
        rereadRowsPerS);
  }
}
