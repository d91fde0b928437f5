package io.tallyhall.ledger.wallet;

import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The sums of one period's spans. Each grant adds a span, so no call can afford to add them up. */
final class SpanTotals {
  final NavigableSet<Span> holding = new TreeSet<>(Span.IN_PERIOD);

  /** Those of them in which a source that has ended has a part. */
  final NavigableSet<Span> holdingEnded = new TreeSet<>(Span.IN_PERIOD);

  /** Those with work or holds that nothing pays for. */
  final NavigableSet<Span> lacking = new TreeSet<>(Span.IN_PERIOD);

  final NavigableSet<Span> empty = new TreeSet<>(Span.IN_PERIOD);

  long work;
  long held;
  long holds;
  long paid;
  long used;
  long parts;
  long lateBytes;

  /** After each change of a span. */
  void include(Span span) {
    add(span, 1);
    if (!span.isDetached) {
      sort(span);
    }
  }

  /** Before it. */
  void leaveOut(Span span) {
    add(span, -1);
  }

  void remove(Span span) {
    add(span, -1);
    sort(span);
  }

  private void sort(Span span) {
    boolean stays = !span.isDetached;
    keepIf(stays && span.holds() > 0, span, holding);
    keepIf(stays && span.holds() > 0 && span.hasEndedParts(), span, holdingEnded);
    keepIf(stays && (span.debt() > 0 || span.unpaid() > 0), span, lacking);
    keepIf(stays && span.isEmpty(), span, empty);
  }

  private static void keepIf(boolean belongs, Span span, Set<Span> set) {
    if (belongs) {
      set.add(span);
    } else {
      set.remove(span);
    }
  }

  private void add(Span span, int sign) {
    work += sign * span.work();
    held += sign * span.held();
    holds += sign * span.holds();
    paid += sign * span.paid();
    used += sign * span.used();
    parts += (long) sign * span.parts.sources().size();
    lateBytes += sign * span.lateBytes();
  }
}
