package io.tallyhall.ledger.wallet;

import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Deals the open span's total to the sources, only as far as it is asked about them. */
final class OpenSpanDeal {
  private final Iterator<Source> payers;
  private final @Nullable PeriodSpending current;
  private final @Nullable Parts pinned;

  /** What the sources before {@link #next} leave. */
  private long undealt;

  private @Nullable Source next;

  OpenSpanDeal(Sources sources, @Nullable PeriodSpending current, @Nullable Parts pinned) {
    this.current = current;
    this.pinned = pinned;
    undealt = current == null ? 0 : current.spans.getLast().paid();
    payers = current == null ? Collections.emptyIterator() : sources.payersOf(current).iterator();
    advance();
  }

  /** Sources must be named in the order of paying, and any may be left out. */
  long partOf(Source wanted) {
    if (pinned != null) {
      return pinned.of(wanted);
    }
    // No other size pays for the open span, and nothing pays before its own.
    while (undealt > 0 && !wanted.isSize() && next != null && wanted.paysAfter(next)) {
      undealt -= mostOf(next);
      advance();
    }
    return mostOf(wanted);
  }

  private void advance() {
    next = payers.hasNext() ? payers.next() : null;
  }

  private long mostOf(Source source) {
    return undealt <= 0 || current == null || !current.maySpend(source)
        ? 0
        : Math.min(undealt, source.available());
  }
}
