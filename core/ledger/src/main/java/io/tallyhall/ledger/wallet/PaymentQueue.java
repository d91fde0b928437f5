package io.tallyhall.ledger.wallet;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * What live sources have paid in some spans, the last source first. One hold may free thousands of
 * grants, and with this each relieves those spans without a visit of them all.
 */
final class PaymentQueue {
  private record Payment(Source payer, int span) {}

  private final List<Span> spans;
  private final Queue<Payment> payments =
      new PriorityQueue<>(
          Comparator.comparing(Payment::payer).reversed().thenComparingInt(Payment::span));

  /** Nothing else may change those spans while it is in use. */
  PaymentQueue(List<Span> spans) {
    this.spans = spans;
    for (int i = 0; i < spans.size(); i++) {
      Parts parts = spans.get(i).parts;
      for (Source payer : parts.sources()) {
        if (payer.isLive() && parts.of(payer) > 0) {
          payments.add(new Payment(payer, i));
        }
      }
    }
  }

  /** As a {@link Relief} does, for a live source that all the spans could have used. */
  void relieveBy(Source source, long amount) {
    long rest = amount;
    while (rest > 0 && !payments.isEmpty() && payments.element().payer.paysAfter(source)) {
      Payment last = payments.element();
      Span span = spans.get(last.span);
      long part = Math.min(rest, span.parts.of(last.payer));
      if (part == span.parts.of(last.payer)) {
        payments.remove();
      }
      if (span.parts.of(source) == 0) {
        payments.add(new Payment(source, last.span));
      }
      span.giveBack(last.payer, part);
      span.draw(source, part);
      rest -= part;
    }
  }
}
