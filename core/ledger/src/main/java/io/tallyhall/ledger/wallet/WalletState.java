package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A wallet's state, and what follows from it once the open span is dealt. */
final class WalletState {
  static final String ROLLOVER_KEY = "rollover";

  /** In the order of paying. */
  final List<Source> sources = new ArrayList<>();

  /** In the order in which they were last current. */
  final List<PeriodSpending> periods = new ArrayList<>();

  long lastSerial;
  long spanNumber;

  /** Counts the sources that end. It stays 0 until a {@link LateUse} needs their order. */
  long endings;

  /** What paid for a key with a lower number may have been folded away. From cluster format 9. */
  long foldedBelow;

  /** For the next period that is current at its end; null until it keeps {@link Receipts}. */
  @Nullable Receipt nextReceipt;

  /** What the open span keeps during one event: see {@link #pinOpenSpan}. */
  private @Nullable Parts pinnedParts;

  Source add(Source.Kind kind, String key, long expiresAtMs) {
    Source source = new Source(++lastSerial, kind, key, expiresAtMs);
    sources.add(-Collections.binarySearch(sources, source) - 1, source);
    return source;
  }

  /** Any span that could use it must be closed. */
  void end(Source source) {
    source.untilSpan = spanNumber;
    source.ending = endings == 0 ? 0 : ++endings;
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
    return findSource(it -> it.kind == Source.Kind.ROLLOVER && it.isLive())
        .orElseGet(() -> add(Source.Kind.ROLLOVER, ROLLOVER_KEY, Answer.NEVER));
  }

  /** What is left of the rollover balance, including what is pledged to holds. */
  long rolledOver() {
    return findSource(it -> it.kind == Source.Kind.ROLLOVER && it.isLive())
        .map(it -> spare(it) + pledges().of(it))
        .orElse(0L);
  }

  /** What the current period's work has taken off that balance. */
  long rolloverUsedByCurrent() {
    PeriodSpending current = current();
    if (current == null) {
      return 0;
    }
    Source balance = rollover();
    return openParts().of(balance)
        + current.sum(span -> span.parts.of(balance) - pledges(span).of(balance));
  }

  /** The source of the room that refunds of expired credit give that period. */
  Source refundedRoom(PeriodSpending period) {
    Source room =
        findSource(it -> it.kind == Source.Kind.REFUNDED && period.maySpend(it))
            .orElseGet(() -> add(Source.Kind.REFUNDED, "", Answer.NEVER));
    room.family = period.family;
    return room;
  }

  Optional<Source> findSource(Predicate<Source> wanted) {
    return sources.stream().filter(wanted).findFirst();
  }

  Optional<Source> findGrant(String key) {
    return findSource(
        it -> !key.isEmpty() && it.key.equals(key) && it.kind != Source.Kind.ROLLOVER);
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
    Parts dealt = new Parts();
    OpenSpanDeal open = deal();
    for (int i = 0; i < sources.size() && !open.isDone(); i++) {
      if (sources.get(i).available() > 0) {
        dealt.add(sources.get(i), open.partOf(sources.get(i)));
      }
    }
    return dealt;
  }

  OpenSpanDeal deal() {
    return new OpenSpanDeal(sources, current(), pinnedParts);
  }

  /** What each live source has that is neither spent nor pledged. */
  Parts spare() {
    Parts spare = new Parts();
    addLeft(_ -> true, spare);
    openParts().forEach((source, part) -> spare.add(source, -part));
    return spare;
  }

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

  /** How much a period that is not current may take of its own size. */
  long roomInSize(PeriodSpending period) {
    var payers = period.reach.sources().headSet(period.size, true);
    return walkRoom(period, payers, Long.MAX_VALUE, period.size::equals, (_, _) -> {});
  }

  private Iterable<Source> payersOf(PeriodSpending period) {
    return period.isCurrent() ? sources : period.reach.sources();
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
  void pay(List<Span> spans, ToLongFunction<Span> lack, Parts room) {
    for (Span span : spans) {
      if (room.sources().isEmpty()) {
        return;
      } else if (lack.applyAsLong(span) <= 0) {
        continue;
      }
      Parts dealt = room.first(lack.applyAsLong(span));
      dealt.forEach((source, part) -> room.add(source, -part));
      dealt.sources().stream().filter(it -> room.of(it) == 0).forEach(room.sources()::remove);
      if (isOpen(span)) {
        span.addPaid(dealt.sum());
      } else {
        dealt.forEach(span::draw);
      }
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
        addLeft(period::maySpend, period.reach);
      }
      period.stage = PeriodSpending.Stage.REPLACED;
      open.addPaid(-open.paid());
      dealt.forEach(open::draw);
      if (period.soft) {
        // Its holds needed no room until now, when a source may end or move on.
        pay(period.spans, Span::unpaid, room(period, Long.MAX_VALUE));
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
    period.spans.add(new Span(period, spanNumber));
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

  /** {@link Answer#NEVER} if no credit will expire. */
  long creditEndsAtMs() {
    for (Source source : sources) {
      if (source.isCredit() && source.isLive()) {
        return source.expiresAtMs;
      }
    }
    return Answer.NEVER;
  }

  void takeNumber(long nextSpan) {
    if (nextSpan < spanNumber || isInUse(nextSpan)) {
      throw new AssertionError("span number %d is in use, at %d".formatted(nextSpan, spanNumber));
    }
    spanNumber = nextSpan;
  }

  private void addLeft(Predicate<Source> wanted, Parts left) {
    for (Source source : sources) {
      if (wanted.test(source)) {
        left.add(source, source.available());
      }
    }
  }
}
