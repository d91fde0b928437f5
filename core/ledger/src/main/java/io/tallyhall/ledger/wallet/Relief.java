package io.tallyhall.ledger.wallet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Lets a source that has come free pay in place of live ones that come after it, the last first.
 *
 * @param spans those in which it may do so, if they could have used it
 */
record Relief(Source source, long amount, List<Span> spans) {
  /** A part that may be relieved, and how many spans before it could not use the source. */
  private record Payment(Source payer, Span span, int unableBefore) {}

  /** What it frees goes on to relieve others, in a chain that may be too long for the stack. */
  void apply() {
    Deque<Relief> waiting = new ArrayDeque<>(List.of(this));
    while (amount > 0 && !waiting.isEmpty()) {
      waiting.pop().takeOver().reversed().forEach(waiting::push);
    }
  }

  private List<Relief> takeOver() {
    List<Span> unable = new ArrayList<>();
    List<Payment> payments = new ArrayList<>();
    for (Span span : spans) {
      if (!span.couldUse(source)) {
        unable.add(span);
        continue;
      }
      for (Source later : span.parts.sources().tailSet(source, false)) {
        if (later.isLive() && span.parts.of(later) > 0) {
          payments.add(new Payment(later, span, unable.size()));
        }
      }
    }
    payments.sort(Comparator.comparing(Payment::payer).reversed());
    List<Relief> freed = new ArrayList<>();
    long rest = amount;
    for (int i = 0; rest > 0 && i < payments.size(); i++) {
      Payment payment = payments.get(i);
      long part = Math.min(rest, payment.span.parts.of(payment.payer));
      payment.span.giveBack(payment.payer, part);
      payment.span.draw(source, part);
      rest -= part;
      freed.add(
          new Relief(payment.payer, part, unable.subList(payment.unableBefore, unable.size())));
    }
    return freed;
  }
}
