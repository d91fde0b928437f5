package io.tallyhall.ledger.wallet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets a source that has come free pay in place of live ones that come after it, the last first.
 *
 * @param spans those in which it may do so, if they could have used it
 */
record Relief(Source source, long amount, List<Span> spans) {
  /** A part that may be relieved, and how many spans before it could not use the source. */
  private record Payment(Source payer, Span span, int unableBefore) {}

  /** What it frees goes on to relieve others. */
  void apply() {
    if (amount > 0) {
      List<Span> unable = new ArrayList<>();
      applyInOrder(takeOver(unable), unable, Relief::applyAsAChain);
    }
  }

  /** For each of the sources that one hold has freed. */
  static void applyAll(Parts freed, List<Span> spans) {
    List<Relief> reliefs = new ArrayList<>();
    freed.forEach((source, amount) -> reliefs.add(new Relief(source, amount, spans)));
    applyInOrder(reliefs, spans, Relief::apply);
  }

  /** Each has all those spans, or the last of them. */
  private static void applyInOrder(List<Relief> reliefs, List<Span> all, Consumer<Relief> alone) {
    PaymentQueue shared = null;
    for (Relief relief : reliefs) {
      if (relief.spans.isEmpty()) {
        continue;
      }
      if (reliefs.size() > 1 && relief.spans.size() == all.size() && relief.isOfUseToAll()) {
        shared = shared == null ? new PaymentQueue(all) : shared;
        shared.relieveBy(relief.source, relief.amount);
      } else {
        shared = null;
        alone.accept(relief);
      }
    }
  }

  private boolean isOfUseToAll() {
    return source.isLive() && source.fromSpan <= spans.getFirst().number;
  }

  /** It may be too long for the stack. */
  private void applyAsAChain() {
    Deque<Relief> waiting = new ArrayDeque<>(List.of(this));
    while (!waiting.isEmpty()) {
      waiting.pop().takeOver(new ArrayList<>()).reversed().forEach(waiting::push);
    }
  }

  /** Adds the spans that could not use the source to {@code unable}. */
  private List<Relief> takeOver(List<Span> unable) {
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
      long most = Math.min(rest, payment.span.mayTakeOf(source));
      long part = Math.min(most, payment.span.parts.of(payment.payer));
      if (part == 0) {
        continue;
      }
      payment.span.giveBack(payment.payer, part);
      payment.span.draw(source, part);
      rest -= part;
      freed.add(
          new Relief(payment.payer, part, unable.subList(payment.unableBefore, unable.size())));
    }
    return freed;
  }
}
