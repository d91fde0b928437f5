package io.tallyhall.ledger.wallet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/** Adds work and holds to their spans, and takes refunds and unused holds off them. */
record Counting(WalletState state, long nextSpan) {
  static boolean takes(WalletState state, PeriodSpending period, long keysSpan, long holds) {
    List<Span> spans = period.spansOf(keysSpan);
    if (period.isFinal() || spans.isEmpty()) {
      return false;
    }
    Span span = spans.getFirst();
    return span.holds() + holds >= 0 && (state.isOpen(span) || (span.holds() != 0 && holds <= 0));
  }

  void count(PeriodSpending period, long keysSpan, long hold, Usage change) {
    if (!takes(state, period, keysSpan, change.holds())) {
      throw new AssertionError(
          "span %d of %s cannot take %s".formatted(keysSpan, period.key, change));
    }
    Span span = period.spansOf(keysSpan).getFirst();
    boolean mayBeLate =
        hold != Wallet.NO_HOLD && !state.isOpen(span) && period.pledgesEndedGrants();
    if (change.held() > 0) {
      pledge(span, change.held());
    } else if (!state.isOpen(span)) {
      state.pinOpenSpan();
    }
    span.add(change);
    if (mayBeLate || span.late() != null) {
      span.changeLate(late -> note(late, span, hold, change, mayBeLate));
    }
    long returned = state.isOpen(span) ? 0 : Math.clamp(-change.held(), 0, period.takenForHolds);
    period.takenForHolds -= returned;
    period.size.addLeft(returned);
    long unused =
        period.soft
            ? Math.max(-span.unpaid(), span.endedBeyond(0, true, span.paid()).sum())
            : -change.held() - change.work();
    if (unused > 0) {
      release(span, unused);
    }
    for (PeriodSpending waiting : state.periods) {
      if (waiting.awaitedHolds > 0 && Math.max(keysSpan, period.firstSpan) < waiting.awaitedBelow) {
        waiting.awaitedHolds += change.holds();
      }
    }
    boolean endsItsLastHold = !period.isCurrent() && period.holds() == 0;
    if (endsItsLastHold) {
      period.awaitedHolds = state.periods.stream().mapToLong(PeriodSpending::holds).sum();
    }
    new Settlement(state).run();
    if (endsItsLastHold && period.awaitedHolds > 0) {
      // A new number tells later holds from those that it waits for, and closes no span.
      state.takeNumber(nextSpan);
      period.awaitedBelow = nextSpan;
    }
    span.add(Usage.ofWork(-period.excessDebt()));
  }

  private void note(LateUse late, Span span, long hold, Usage change, boolean isLate) {
    long more = change.work() + change.held();
    if (change.holds() < 0) {
      late.end(hold, -change.held(), change.work());
    }
    if (isLate && more > 0) {
      state.usesFormat9 = true;
      state.endings = Math.max(1, state.endings);
      if (change.holds() < 0) {
        late.addWork(state.endings, more);
      } else {
        late.grow(hold, state.endings, more);
      }
    }
    if (span.holds() == 0) {
      late.forgetHolds();
    }
  }

  private void pledge(Span span, long amount) {
    PeriodSpending period = span.period;
    if (period.soft && state.isOpen(span)) {
      return;
    }
    state.lentForGrowth(period).forEach(period::noteSpare);
    new Settlement(state).callBackSize(period, amount);
    Parts room = state.room(period, amount);
    if (!period.soft && room.sum() < amount) {
      throw new AssertionError("holding %d of %d in %s".formatted(amount, room.sum(), period.key));
    }
    state.pay(span, amount, room);
  }

  private void release(Span span, long amount) {
    if (state.isOpen(span)) {
      span.addPaid(-amount);
      return;
    }
    Parts freed = span.surplus(amount, true);
    freed.forEach(span::giveBack);
    Map<Source, Long> leftBefore = new LinkedHashMap<>();
    freed
        .only(it -> it.isTakenBack() && !it.expiredFirst)
        .forEach((it, part) -> leftBefore.put(it, it.left() - part));
    freed
        .only(source -> !source.isSize())
        .forEach((grant, part) -> Relief.apply(grant, part, span.period, span.slot + 1));
    leftBefore.forEach((grant, before) -> grant.takenBack += grant.left() - before);
  }

  void refund(PeriodSpending period, long keysSpan, long amount) {
    List<Span> own = period.spansOf(keysSpan);
    int spansBefore = period.spans.size();
    long rest = refund(own, amount);
    if (rest > 0) {
      // A restore may have counted a key's work in a span beside its own.
      refund(
          period.spans.subList(0, spansBefore).reversed().stream()
              .filter(span -> !own.contains(span))
              .toList(),
          rest);
    }
    new Settlement(state).run();
  }

  /** Returns what they do not have. */
  private long refund(List<Span> spans, long amount) {
    long rest = amount;
    for (Span span : spans) {
      if (rest == 0) {
        break;
      }
      PeriodSpending period = span.period;
      long ofDebt = Math.min(rest, span.debt());
      long ofUsed = Math.min(rest - ofDebt, span.used());
      long refunded = Math.min(ofDebt, period.headroom()) + ofUsed;
      if (state.isOpen(span)) {
        state.unpinOpenSpan();
        span.addPaid(-ofUsed);
      } else {
        refundClosed(span, ofUsed, refunded);
      }
      span.add(Usage.ofWork(-refunded));
      period.refunded += refunded;
      rest -= ofDebt + ofUsed;
    }
    return rest;
  }

  private void refundClosed(Span span, long amount, long work) {
    state.pinOpenSpan();
    Parts freed = span.endedBeyond(work, true, amount);
    Parts rest = span.parts.minus(freed);
    // Any of the span's keys may be the one that a taken-back grant did not pay for.
    rest.only(source -> !source.isTakenBack()).last(amount - freed.sum()).forEach(freed::add);
    rest.only(Source::isTakenBack).last(amount - freed.sum()).forEach(freed::add);
    // Before cluster format 9, a span could be folded too soon, and forget which source paid.
    long forgotten = amount - freed.sum();
    long expired = freed.only(Source::hasExpired).sum() + forgotten;
    Parts regained = freed.only(source -> source.isLive() && !source.isSize());
    if (expired > 0) {
      regained.add(state.refundedRoom(span.period), expired);
    }
    keepFromOpenSpan(regained);
    freed.forEach(span::giveBack);
    span.addPaid(-forgotten);
    span.period.receipt.foldedCredit -= forgotten;
    if (expired > 0) {
      Source room = state.refundedRoom(span.period);
      room.resize(room.amount + expired);
      span.period.noteSpare(room, expired);
    }
  }

  /** A refunded grant must not pay for work that has fitted, or a chargeback would miss it. */
  private void keepFromOpenSpan(Parts regained) {
    PeriodSpending current = state.current();
    NavigableSet<Source> drawn = state.openParts().sources();
    if (current != null
        && regained.sources().stream()
            .anyMatch(it -> current.maySpend(it) && drawn.higher(it) != null)) {
      state.closeSpan(nextSpan);
    }
  }
}
