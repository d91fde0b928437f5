package io.tallyhall.ledger.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deals the open span's total to the sources, only as far as it is asked about them. */
final class OpenSpanDeal {
  private final List<Source> sources;
  private final @Nullable PeriodSpending current;
  private final @Nullable Parts pinned;

  /** What the sources before {@link #next} leave. */
  private long undealt;

  private int next;

  OpenSpanDeal(List<Source> sources, @Nullable PeriodSpending current, @Nullable Parts pinned) {
    this.sources = sources;
    this.current = current;
    this.pinned = pinned;
    undealt = current == null ? 0 : current.spans.getLast().paid();
  }

  /** Whether the sources after the last one that it was asked about have no part. */
  boolean isDone() {
    return undealt <= 0;
  }

  /** Sources must be named in the order of paying, and any may be left out. */
  long partOf(Source wanted) {
    if (pinned != null) {
      return pinned.of(wanted);
    }
    // No other size pays for the open span, and nothing pays before its own.
    while (!isDone() && !wanted.isSize() && wanted.paysAfter(sources.get(next))) {
      undealt -= mostOf(sources.get(next++));
    }
    return mostOf(wanted);
  }

  private long mostOf(Source source) {
    return isDone() || current == null || !current.maySpend(source)
        ? 0
        : Math.min(undealt, source.available());
  }
}
