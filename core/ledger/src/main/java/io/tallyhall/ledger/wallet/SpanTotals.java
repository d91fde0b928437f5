package io.tallyhall.ledger.wallet;

import java.util.LinkedHashSet;
import java.util.Set;

/** The sums of one period's spans. Each grant adds a span, so no call can afford to add them up. */
final class SpanTotals {
  /** The spans that have holds, in no useful order. */
  final Set<Span> holding = new LinkedHashSet<>(2);

  long work;
  long held;
  long holds;
  long paid;
  long used;

  void include(Span span) {
    add(span, 1);
    if (span.holds() > 0) {
      holding.add(span);
    }
  }

  void leaveOut(Span span) {
    add(span, -1);
    holding.remove(span);
  }

  private void add(Span span, int sign) {
    work += sign * span.work();
    held += sign * span.held();
    holds += sign * span.holds();
    paid += sign * span.paid();
    used += sign * span.used();
  }
}
