package io.tallyhall.ledger.wallet;

import org.jspecify.annotations.Nullable;

/** Deals the open span's total to the sources, which must be shown to it in the order of paying. */
final class OpenSpanDeal {
  private final @Nullable Tab current;
  private final @Nullable Parts pinned;
  private long undealt;

  OpenSpanDeal(@Nullable Tab current, @Nullable Parts pinned) {
    this.current = current;
    this.pinned = pinned;
    undealt = current == null || pinned != null ? 0 : current.spans.getLast().paid();
  }

  /** From then on, sources may be left out. */
  boolean isDone() {
    return undealt <= 0;
  }

  long takeOf(Source source) {
    if (pinned != null) {
      return pinned.of(source);
    } else if (isDone() || current == null || !current.maySpend(source)) {
      return 0;
    }
    long part = Math.min(undealt, source.available());
    undealt -= part;
    return part;
  }
}
