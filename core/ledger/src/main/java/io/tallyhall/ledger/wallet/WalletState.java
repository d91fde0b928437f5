package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A wallet's state, and what follows from it once the open span is dealt. */
final class WalletState {
  static final String ROLLOVER_KEY = "rollover";

  final Sources sources = new Sources();

  /** In the order in which they were last current. */
  final List<PeriodSpending> periods = new ArrayList<>();

  long lastSerial;
  long spanNumber;

  /** From its first change under cluster format 9. */
  boolean usesFormat9;

  /** {@link #lastSerial} as of the last fold, from that format. */
  long foldedAtSerial;

  /** Counts the sources that end. It stays 0 until a {@link LateUse} needs their order. */
  long endings;

  /** What paid for a key with a lower number may have been folded away. From cluster format 9. */
  long foldedBelow;

  /** For the next period that is current at its end; null until it keeps {@link Receipts}. */
  @Nullable Receipt nextReceipt;

  /** What the open span keeps during one event: see {@link #pinOpenSpan}. */
  private @Nullable Parts pinnedParts;

  Source add(Source.Kind kind, String key, long expiresAtMs) {
    return sources.add(++lastSerial, kind, key, expiresAtMs);
  }

  /** No span may have a part of them. */
  void drop(Set<Source> dropped) {
    sources.removeAll(dropped);
    periods.forEach(period -> period.reach.sources().removeIf(dropped::contains));
  }

  void forgetPeriods(Predicate<PeriodSpending> forgotten) {
    periods.stream().filter(forgotten).forEach(it -> it.spans.dropBetween(0, it.spans.size()));
    periods.removeIf(forgotten);
  }

  /** Any span that could use it must be closed. */
  void end(Source source) {
    end(source, spanNumber);
  }

  void end(Source source, long untilSpan) {
    source.ending = endings == 0 ? 0 : ++endings;
    source.endAt(untilSpan);
  }

  /** The new period shares no plain grants with another, and is not yet among {@link #periods}. */
  PeriodSpending newPeriod(Terms terms, long firstSpan, @Nullable Source sharedSize) {
    Source size = sharedSize == null ? add(Source.Kind.SIZE, "", Answer.NEVER) : sharedSize;
    PeriodSpending period =
        new PeriodSpending(terms.key(), terms.period().startMs(), terms.soft(), firstSpan, size);
    period.family = ++lastSerial;
    return period;
  }

  /** The balance that sizes roll over into, which is added if there is none. */
  Source rollover() {
    Source balance = sources.rollover();
    return balance != null ? balance : add(Source.Kind.ROLLOVER, ROLLOVER_KEY, Answer.NEVER);
  }

  /** What is left of the rollover balance, including what is pledged to holds. */
  long rolledOver() {
    Source balance = sources.rollover();
    return balance == null ? 0 : spare(balance) + pledges().of(balance);
  }

  /** What the current period's work has taken off that balance. */
  long rolloverUsedByCurrent() {
    PeriodSpending current = current();
    if (current == null) {
      return 0;
    }
    Source balance = rollover();
    return openParts().of(balance)
        + balance.spans.stream()
            .filter(span -> span.period.equals(current))
            .mapToLong(span -> span.parts.of(balance) - pledges(span).of(balance))
            .sum()
        - pledges(current.spans.getLast()).of(balance);
  }

  /** The source of the room that refunds of expired credit give that period. */
  Source refundedRoom(PeriodSpending period) {
    Source room =
        findRefundedRoom(period).orElseGet(() -> add(Source.Kind.REFUNDED, "", Answer.NEVER));
    room.setFamily(period.family);
    return room;
  }

  Optional<Source> findRefundedRoom(PeriodSpending period) {
    return sources.ofKind(Source.Kind.REFUNDED).filter(period::maySpend).findFirst();
  }

  Optional<Source> findSource(Predicate<Source> wanted) {
    return sources.stream().filter(wanted).findFirst();
  }

  Optional<Source> findGrant(String key) {
    return Optional.ofNullable(sources.grant(key));
  }

  /** Searches from the end, where the current period is. */
  Optional<PeriodSpending> findPeriod(@Nullable CounterKey key) {
    for (PeriodSpending period : periods.reversed()) {
      if (period.key.equals(key)) {
        return Optional.of(period);
      }
    }
    return Optional.empty();
  }

  @Nullable PeriodSpending current() {
    return periods.isEmpty() || !periods.getLast().isCurrent() ? null : periods.getLast();
  }

  boolean isOpen(Span span) {
    return span.period.isCurrent() && span.equals(span.period.spans.getLast());
  }

  /** What the open span would take of each source if it closed now. */
  Parts openParts() {
    if (pinnedParts != null) {
      return pinnedParts;
    }
    PeriodSpending current = current();
    return current == null ? new Parts() : dealTo(current, current.spans.getLast().paid());
  }

  /** What an open span of that much would take. */
  Parts dealTo(PeriodSpending current, long amount) {
    Parts dealt = new Parts();
    long rest = amount;
    for (var each = sources.payersOf(current).iterator(); rest > 0 && each.hasNext(); ) {
      Source source = each.next();
      long part = Math.min(rest, source.available());
      dealt.add(source, part);
      rest -= part;
    }
    return dealt;
  }

  OpenSpanDeal deal() {
    return new OpenSpanDeal(sources, current(), pinnedParts);
  }

  /** What it has that is neither spent nor pledged. */
  long spare(Source wanted) {
    return wanted.available() - deal().partOf(wanted);
  }

  /** Up to that much of what is spare and the period may take. */
  Parts room(PeriodSpending period, long most) {
    Parts room = new Parts();
    walkRoom(period, payersOf(period), most, _ -> true, room::add);
    return room;
  }

  /** How much the period may take of those sources. */
  long roomIn(PeriodSpending period, Predicate<Source> wanted) {
    return walkRoom(period, payersOf(period), Long.MAX_VALUE, wanted, (_, _) -> {});
  }

  /** The same for all sources. */
  long roomIn(PeriodSpending period) {
    if (!period.isCurrent() || pinnedParts != null) {
      return roomIn(period, _ -> true);
    }
    long dealt = Math.max(0, period.spans.getLast().paid());
    long spare = period.size.available() + sources.grantedTo(period) - dealt;
    return Math.max(0, Math.min(spare, period.headroom()));
  }

  /**
   * What a growth adds to the reach of a replaced hard limit: all that its successor has left
   * beyond that. From cluster format 9. A period with overage gets none, or that would be paid too.
   */
  Parts lentForGrowth(PeriodSpending period) {
    Parts lent = new Parts();
    PeriodSpending heir = current();
    if (usesFormat9
        && heir != null
        && !period.isCurrent()
        && !(period.soft && heir.soft)
        && period.size.equals(heir.size)
        && period.debt() == 0) {
      room(heir, Long.MAX_VALUE)
          .forEach(
              (source, spare) -> lent.add(source, Math.max(0, spare - period.reach.of(source))));
    }
    return lent;
  }

  /** How much a period that is not current may take of its own size. */
  long roomInSize(PeriodSpending period) {
    var payers = period.reach.sources().headSet(period.size, true);
    return walkRoom(period, payers, Long.MAX_VALUE, period.size::equals, (_, _) -> {});
  }

  private Iterable<Source> payersOf(PeriodSpending period) {
    return period.isCurrent() ? sources.payersOf(period) : period.reach.sources();
  }

  private long walkRoom(
      PeriodSpending period,
      Iterable<Source> payers,
      long most,
      Predicate<Source> wanted,
      ObjLongConsumer<Source> action) {
    OpenSpanDeal open = deal();
    long rest = Math.min(most, period.headroom());
    long sum = 0;
    for (Iterator<Source> each = payers.iterator(); rest > 0 && each.hasNext(); ) {
      Source source = each.next();
      long spare = source.available() == 0 ? 0 : source.available() - open.partOf(source);
      long part = spare <= 0 ? 0 : Math.clamp(period.mostOf(source), 0, Math.min(spare, rest));
      rest -= part;
      if (part > 0 && wanted.test(source)) {
        action.accept(source, part);
        sum += part;
      }
    }
    return sum;
  }

  /** What the span's holds would give back to live sources if they were released. */
  Parts pledges(Span span) {
    return pledged(span).only(Source::isLive);
  }

  /** The same with those that have ended. */
  Parts pledged(Span span) {
    return isOpen(span) ? openParts().last(span.paid() - span.used()) : span.pledged();
  }

  Parts pledges() {
    return pledges(holdingSpans());
  }

  Parts pledges(Stream<Span> spans) {
    Parts all = new Parts();
    spans.filter(span -> span.holds() > 0).forEach(span -> pledges(span).forEach(all::add));
    return all;
  }

  Stream<Span> holdingSpans() {
    return periods.stream().flatMap(period -> period.totals.holding.stream());
  }

  Stream<Span> spans() {
    return periods.stream().flatMap(period -> period.spans.stream());
  }

  /** Gives each span what it lacks, in their order, for as long as the room lasts. */
  void pay(PeriodSpending period, ToLongFunction<Span> lack, Parts room) {
    NavigableSet<Span> lacking = period.totals.lacking;
    Span span = lacking.isEmpty() ? null : lacking.first();
    for (; span != null && !room.sources().isEmpty(); span = lacking.higher(span)) {
      pay(span, lack.applyAsLong(span), room);
    }
  }

  /** Takes up to that much out of the room. */
  void pay(Span span, long amount, Parts room) {
    Parts dealt = room.first(amount);
    dealt.forEach((source, part) -> room.add(source, -part));
    dealt.sources().stream().filter(it -> room.of(it) == 0).forEach(room.sources()::remove);
    if (isOpen(span)) {
      span.addPaid(dealt.sum());
    } else {
      dealt.forEach(span::draw);
    }
  }

  /** Closes the open span, if there is one, and opens another in the same period. */
  void closeSpan(long nextSpan) {
    PeriodSpending current = current();
    // What it leaves is forgotten at once, and only a soft period draws on it first.
    leaveCurrent(nextSpan, current != null && current.soft);
    if (current != null) {
      makeCurrent(current);
    }
  }

  /** Before room comes free. Older periods have it first, so the open span keeps what it has. */
  void pinOpenSpan() {
    pinnedParts = openParts();
  }

  boolean isOpenSpanPinned() {
    return pinnedParts != null;
  }

  void unpinOpenSpan() {
    pinnedParts = null;
  }

  /** Closes the open span, if there is one, and notes what its period leaves. */
  void leaveCurrent(long nextSpan) {
    leaveCurrent(nextSpan, true);
  }

  private void leaveCurrent(long nextSpan, boolean notesItsReach) {
    takeNumber(nextSpan);
    PeriodSpending period = current();
    if (period != null) {
      Span open = period.spans.getLast();
      Parts dealt = openParts();
      unpinOpenSpan();
      if (notesItsReach) {
        sources.payersOf(period).forEach(it -> period.reach.add(it, it.available()));
      }
      period.stage = PeriodSpending.Stage.REPLACED;
      open.addPaid(-open.paid());
      dealt.forEach(open::draw);
      if (period.soft) {
        // Its holds needed no room until now, when a source may end or move on.
        pay(period, Span::unpaid, room(period, Long.MAX_VALUE));
      }
    }
  }

  /** No period may be current. */
  void makeCurrent(PeriodSpending period) {
    periods.remove(period);
    periods.add(period);
    period.stage = PeriodSpending.Stage.CURRENT;
    period.reach.sources().clear();
    period.readsItsReach = false;
    period.awaitedHolds = 0;
    period.addSpan(spanNumber);
  }

  boolean isInUse(long number) {
    for (PeriodSpending period : periods) {
      if (!period.spans.isEmpty()
          && period.spans.getLast().number >= number
          && period.spansOf(number).stream().anyMatch(it -> it.number == number && !it.isEmpty())) {
        return true;
      }
    }
    return false;
  }

  void takeNumber(long nextSpan) {
    if (nextSpan < spanNumber || isInUse(nextSpan)) {
      throw new AssertionError("span number %d is in use, at %d".formatted(nextSpan, spanNumber));
    }
    spanNumber = nextSpan;
  }
}
