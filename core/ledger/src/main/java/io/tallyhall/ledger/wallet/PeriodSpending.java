package io.tallyhall.ledger.wallet;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.List;
import java.util.function.ToLongFunction;

/** What one period of one limit has spent. It is one row of an invoice. */
final class PeriodSpending {
  /** The order is part of the encoding. */
  enum Stage {
    /** Its last span is the open one. */
    CURRENT,
    /** Another limit has taken its place, but its period still runs. */
    REPLACED,
    OVER,
    FINAL
  }

  final CounterKey key;
  final long startMs;
  final boolean soft;

  /** The span number with which it began. A key with a lower one counts as having this. */
  final long firstSpan;

  final Spans spans = new Spans();
  final SpanTotals totals = new SpanTotals();

  /** Unless it is current: what it left of each source, which is all that it may still take. */
  final Parts reach = new Parts();

  Stage stage = Stage.REPLACED;
  Receipt receipt = new Receipt();

  /** A limit and its successor spend the same size. */
  Source size;

  /** Whether an {@link Opening} has shared its size, so that only its reach tells what it left. */
  boolean readsItsReach;

  /** What cluster format 6 took off the shared size for its soft holds that had no room. */
  long takenForHolds;

  /** Periods of one family have the same plain grants. */
  long family;

  long rollover;

  /** The refunds of its own work, which still reads as used. */
  long refunded;

  /** How many holds must end before it gives up calling credit back for its debt. */
  long awaitedHolds;

  /** The {@link #awaitedHolds} are those with a span number below this. */
  long awaitedBelow;

  PeriodSpending(CounterKey key, long startMs, boolean soft, long firstSpan, Source size) {
    this.key = key;
    this.startMs = startMs;
    this.soft = soft;
    this.firstSpan = firstSpan;
    this.size = size;
  }

  /**
   * Before cluster format 8 nothing bounded a soft limit's holds, so their sum may have wrapped.
   */
  static long bounded(long held) {
    return held < 0 ? Rules.MAX_AMOUNT : Math.min(held, Rules.MAX_AMOUNT);
  }

  boolean isCurrent() {
    return stage == Stage.CURRENT;
  }

  boolean isRunning() {
    return stage == Stage.CURRENT || stage == Stage.REPLACED;
  }

  boolean isFinal() {
    return stage == Stage.FINAL;
  }

  boolean maySpend(Source source) {
    return source.isSize() ? source.equals(size) : source.isCredit() || source.family() == family;
  }

  /** The most that it may take of that source, however much is spare. */
  long mostOf(Source source) {
    if (!isCurrent()) {
      return reach.of(source);
    }
    return maySpend(source) ? Long.MAX_VALUE : 0;
  }

  /** If not, the end of none of its holds can free an ended grant. */
  boolean pledgesEndedGrants() {
    return !totals.holdingEnded.isEmpty();
  }

  /** Whether it is a hard limit's, and its size alone pays for its open span. */
  boolean hasOnlyUsedItsSize() {
    return !soft && debt() == 0 && spans.getLast().paid() <= size.available();
  }

  boolean mayCallBack() {
    return debt() > 0 && reach.hasAny(Source::isLive);
  }

  /** Whether live grants have paid in place of a size that its successor had taken. */
  boolean waitsFor(Source shared) {
    Span last = reach.of(shared) > 0 ? spans.paidLast(0, Integer.MAX_VALUE) : null;
    return last != null && !requireNonNull(last.lastPayer()).isSize();
  }

  long debt() {
    return totals.work - totals.used;
  }

  /** What its debt has beyond its bound, which for a hard limit is that of its budget's. */
  long excessDebt() {
    return Math.max(0, debt() - (soft ? 1 : 2) * Rules.MAX_AMOUNT);
  }

  long holds() {
    return totals.holds;
  }

  /** The part of its limit that is used or pledged. */
  long taken() {
    return refunded + totals.paid;
  }

  /**
   * Unless it is current: what it has left of its own size and grants. A successor may have spent
   * that, but is counted only now and then, so this period's limit must not depend on it.
   */
  long unspent() {
    long own = size.amount - size.rolled - sum(span -> span.parts.of(size));
    long ofSize =
        readsItsReach
            ? reach.of(size)
            : Math.clamp(own, 0, Math.max(0, reach.of(size) - size.rolled));
    long ofGrants = reach.only(it -> it.isLive() && !it.isSize() && !it.isCredit()).sum();
    return Math.min(headroom(), ofSize + ofGrants);
  }

  /** No period's limit passes the greatest amount, whatever its sources have. */
  long headroom() {
    return Rules.MAX_AMOUNT - taken();
  }

  long sum(ToLongFunction<Span> figure) {
    return spans.stream().mapToLong(figure).sum();
  }

  Span addSpan(long number) {
    return spans.append(this, number);
  }

  void dropEmptySpans() {
    Span open = isCurrent() ? spans.getLast() : null;
    List.copyOf(totals.empty).stream().filter(span -> !span.equals(open)).forEach(spans::drop);
  }

  void noteSpare(Source source, long more) {
    if (!isCurrent()) {
      reach.add(source, more);
    }
  }

  /** After it has taken that much from a source. */
  void noteDrawn(Source source, long amount) {
    noteSpare(source, -amount);
    if (receipt.expiriesAfterMs != Receipt.NO_EXPIRIES
        && source.isBoughtCredit()
        && !source.isTakenBack()
        && source.expiresAtMs > key.periodEndMs()) {
      receipt.creditLeft -= amount;
    }
  }

  /** Where a key with that number lies, newest first. Only an {@link Opening} makes two. */
  List<Span> spansOf(long keysNumber) {
    int end = spans.countThrough(Math.max(keysNumber, firstSpan));
    int start = end;
    while (start > 0 && spans.get(start - 1).number == spans.get(end - 1).number) {
      start--;
    }
    return List.copyOf(spans.subList(start, end).reversed());
  }
}
