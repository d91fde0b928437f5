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
final class Books {
  static final String ROLLOVER_KEY = "rollover";

  /** In the order of paying. */
  final List<Source> sources = new ArrayList<>();

  /** In the order in which they were last current. */
  final List<Tab> tabs = new ArrayList<>();

  long lastSerial;
  long spanNumber;

  /** Only during one event. */
  private @Nullable Parts pinnedParts;

  Source add(Source.Kind kind, String key, long expiresAtMs) {
    Source source = new Source(++lastSerial, kind, key, expiresAtMs);
    sources.add(-Collections.binarySearch(sources, source) - 1, source);
    return source;
  }

  /** It has a family of its own, and is not yet among the tabs. */
  Tab newTab(Terms terms, long firstSpan, @Nullable Source sharedSize) {
    Source size = sharedSize == null ? add(Source.Kind.SIZE, "", Answer.NEVER) : sharedSize;
    Tab tab = new Tab(terms.key(), terms.period().startMs(), terms.soft(), firstSpan, size);
    tab.family = ++lastSerial;
    return tab;
  }

  /** The balance that sizes roll over into, which is added if there is none. */
  Source rollover() {
    return findSource(it -> it.kind == Source.Kind.ROLLOVER && it.isLive())
        .orElseGet(() -> add(Source.Kind.ROLLOVER, ROLLOVER_KEY, Answer.NEVER));
  }

  /** The balance, which counts what holds may still spend of it. */
  long rolledOver() {
    return findSource(it -> it.kind == Source.Kind.ROLLOVER && it.isLive())
        .map(it -> spare(it) + pledges().of(it))
        .orElse(0L);
  }

  /** What the current period's work has taken off that balance. */
  long rolloverUsedByCurrent() {
    Tab current = current();
    if (current == null) {
      return 0;
    }
    Source balance = rollover();
    return openParts().of(balance)
        + current.sum(span -> span.parts.of(balance) - pledges(span).of(balance));
  }

  /** The source of the room that refunds of expired credit give that tab. */
  Source refundedRoom(Tab tab) {
    Source room =
        findSource(it -> it.kind == Source.Kind.REFUNDED && tab.maySpend(it))
            .orElseGet(() -> add(Source.Kind.REFUNDED, "", Answer.NEVER));
    room.family = tab.family;
    return room;
  }

  Optional<Source> findSource(Predicate<Source> wanted) {
    return sources.stream().filter(wanted).findFirst();
  }

  Optional<Source> findGrant(String key) {
    return findSource(
        it -> !key.isEmpty() && it.key.equals(key) && it.kind != Source.Kind.ROLLOVER);
  }

  /** The current one is found at once. */
  Optional<Tab> findTab(@Nullable CounterKey key) {
    for (Tab tab : tabs.reversed()) {
      if (tab.key.equals(key)) {
        return Optional.of(tab);
      }
    }
    return Optional.empty();
  }

  @Nullable Tab current() {
    return tabs.isEmpty() || !tabs.getLast().isCurrent() ? null : tabs.getLast();
  }

  boolean isOpen(Span span) {
    return span.tab.isCurrent() && span.equals(span.tab.spans.getLast());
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

  /** Up to that much of what is spare and the tab may take. */
  Parts room(Tab tab, long most) {
    Parts room = new Parts();
    walkRoom(tab, payersOf(tab), most, _ -> true, room::add);
    return room;
  }

  /** How much the tab may take of those sources. */
  long roomIn(Tab tab, Predicate<Source> wanted) {
    return walkRoom(tab, payersOf(tab), Long.MAX_VALUE, wanted, (_, _) -> {});
  }

  /** The same of its size alone, for a tab that is not current. */
  long roomInSize(Tab tab) {
    var payers = tab.reach.sources().headSet(tab.size, true);
    return walkRoom(tab, payers, Long.MAX_VALUE, tab.size::equals, (_, _) -> {});
  }

  private Iterable<Source> payersOf(Tab tab) {
    return tab.isCurrent() ? sources : tab.reach.sources();
  }

  private long walkRoom(
      Tab tab,
      Iterable<Source> payers,
      long most,
      Predicate<Source> wanted,
      ObjLongConsumer<Source> action) {
    OpenSpanDeal open = deal();
    long rest = Math.min(most, tab.headroom());
    long sum = 0;
    for (Iterator<Source> each = payers.iterator(); rest > 0 && each.hasNext(); ) {
      Source source = each.next();
      long spare = source.available() == 0 ? 0 : source.available() - open.partOf(source);
      long part = spare <= 0 ? 0 : Math.clamp(tab.mostOf(source), 0, Math.min(spare, rest));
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
    Parts paid = isOpen(span) ? openParts() : span.parts;
    return paid.last(span.paid() - span.used()).only(Source::isLive);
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
    return tabs.stream().flatMap(tab -> tab.totals.holding.stream());
  }

  Stream<Span> spans() {
    return tabs.stream().flatMap(tab -> tab.spans.stream());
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

  /** Closes the open span, if there is one, and opens another in the same tab. */
  void closeSpan(long nextSpan) {
    Tab current = current();
    // What it leaves is forgotten at once, and only a soft tab draws on it first.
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

  /** Closes the open span, if there is one, and notes what its tab leaves. */
  void leaveCurrent(long nextSpan) {
    leaveCurrent(nextSpan, true);
  }

  private void leaveCurrent(long nextSpan, boolean notesItsReach) {
    takeNumber(nextSpan);
    Tab tab = current();
    if (tab != null) {
      Span open = tab.spans.getLast();
      Parts dealt = openParts();
      unpinOpenSpan();
      if (notesItsReach) {
        addLeft(tab::maySpend, tab.reach);
      }
      tab.stage = Tab.Stage.REPLACED;
      open.addPaid(-open.paid());
      dealt.forEach(open::draw);
      if (tab.soft) {
        // Its holds needed no room until now, when a source may end or move on.
        pay(tab.spans, Span::unpaid, room(tab, Long.MAX_VALUE));
      }
    }
  }

  /** No tab may be current. */
  void makeCurrent(Tab tab) {
    tabs.remove(tab);
    tabs.add(tab);
    tab.stage = Tab.Stage.CURRENT;
    tab.reach.sources().clear();
    tab.readsItsReach = false;
    tab.awaitedHolds = 0;
    tab.spans.add(new Span(tab, spanNumber));
  }

  boolean isInUse(long number) {
    for (Tab tab : tabs) {
      if (!tab.spans.isEmpty()
          && tab.spans.getLast().number >= number
          && tab.spansOf(number).stream().anyMatch(it -> it.number == number && !it.isEmpty())) {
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
