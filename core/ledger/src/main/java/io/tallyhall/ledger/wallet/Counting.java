package io.tallyhall.ledger.wallet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.stream.Stream;

/** Adds work and holds to their spans, and takes refunds and unused holds off them. */
record Counting(Books books, long nextSpan) {
  void count(Tab tab, long keysSpan, Usage change) {
    Span span = tab.spansOf(keysSpan).getFirst();
    if (tab.isFinal()
        || span.holds() + change.holds() < 0
        || (!books.isOpen(span) && (span.holds() == 0 || change.holds() > 0))) {
      throw new AssertionError("span %d of %s cannot take %s".formatted(keysSpan, tab.key, change));
    }
    if (change.held() > 0) {
      pledge(span, change.held());
    } else if (!books.isOpen(span)) {
      books.pinOpenSpan();
    }
    span.add(change);
    long returned = books.isOpen(span) ? 0 : Math.clamp(-change.held(), 0, tab.takenForHolds);
    tab.takenForHolds -= returned;
    tab.size.left += returned;
    long unused = tab.soft ? -span.unpaid() : -change.held() - change.work();
    if (unused > 0) {
      release(span, unused);
    }
    for (Tab waiting : books.tabs) {
      if (waiting.awaitedHolds > 0 && Math.max(keysSpan, tab.firstSpan) < waiting.awaitedBelow) {
        waiting.awaitedHolds += change.holds();
      }
    }
    boolean endsItsLastHold = !tab.isCurrent() && tab.holds() == 0;
    if (endsItsLastHold) {
      tab.awaitedHolds = books.tabs.stream().mapToLong(Tab::holds).sum();
    }
    new Settlement(books).run();
    if (endsItsLastHold && tab.awaitedHolds > 0) {
      // A new number tells later holds from those that it waits for, and closes no span.
      books.takeNumber(nextSpan);
      tab.awaitedBelow = nextSpan;
    }
    span.add(Usage.ofWork(-tab.excessDebt()));
  }

  private void pledge(Span span, long amount) {
    Tab tab = span.tab;
    if (tab.soft && books.isOpen(span)) {
      return;
    }
    new Settlement(books).callBackSize(tab, amount);
    Parts room = books.room(tab, amount);
    if (!tab.soft && room.sum() < amount) {
      throw new AssertionError("holding %d of %d in %s".formatted(amount, room.sum(), tab.key));
    }
    books.pay(List.of(span), _ -> amount, room);
  }

  private void release(Span span, long amount) {
    if (books.isOpen(span)) {
      span.addPaid(-amount);
      return;
    }
    Parts freed = span.parts.last(amount);
    freed.forEach(span::giveBack);
    List<Span> all = span.tab.spans;
    List<Span> later = all.subList(all.indexOf(span) + 1, all.size());
    Map<Source, Long> leftBefore = new LinkedHashMap<>();
    freed.only(Source::isTakenBack).forEach((it, part) -> leftBefore.put(it, it.left - part));
    Relief.applyAll(freed.only(source -> !source.isSize()), later);
    leftBefore.forEach((grant, before) -> grant.takenBack += grant.left - before);
  }

  void refund(Tab tab, long keysSpan, long amount) {
    long rest = amount;
    // A restore may have counted a key's work in a span beside its own.
    for (Span span :
        Stream.concat(tab.spansOf(keysSpan).stream(), tab.spans.reversed().stream())
            .distinct()
            .toList()) {
      if (rest == 0) {
        break;
      }
      long ofDebt = Math.min(rest, span.debt());
      long ofUsed = Math.min(rest - ofDebt, span.used());
      long refunded = Math.min(ofDebt, tab.headroom()) + ofUsed;
      if (books.isOpen(span)) {
        books.unpinOpenSpan();
        span.addPaid(-ofUsed);
      } else {
        refundClosed(span, ofUsed);
      }
      span.add(Usage.ofWork(-refunded));
      tab.refunded += refunded;
      rest -= ofDebt + ofUsed;
    }
    new Settlement(books).run();
  }

  private void refundClosed(Span span, long amount) {
    books.pinOpenSpan();
    // Any of the span's keys may be the one that a taken-back grant did not pay for.
    Parts freed = span.parts.only(source -> !source.isTakenBack()).last(amount);
    Parts lost = span.parts.only(Source::isTakenBack).last(amount - freed.sum());
    // A span that was folded too soon has forgotten which ended source paid.
    long forgotten = amount - freed.sum() - lost.sum();
    long expired = freed.only(Source::hasExpired).sum() + forgotten;
    Parts regained = freed.only(source -> source.isLive() && !source.isSize());
    if (expired > 0) {
      regained.add(books.refundedRoom(span.tab), expired);
    }
    keepFromOpenSpan(regained);
    freed.forEach(span::giveBack);
    lost.forEach(span::giveBack);
    span.addPaid(-forgotten);
    if (expired > 0) {
      Source room = books.refundedRoom(span.tab);
      room.resize(room.amount + expired);
      span.tab.noteSpare(room, expired);
    }
  }

  /** A refunded grant must not pay for work that has fitted, or a chargeback would miss it. */
  private void keepFromOpenSpan(Parts regained) {
    Tab current = books.current();
    NavigableSet<Source> drawn = books.openParts().sources();
    if (current != null
        && regained.sources().stream()
            .anyMatch(it -> current.maySpend(it) && drawn.higher(it) != null)) {
      books.closeSpan(nextSpan);
    }
  }
}
