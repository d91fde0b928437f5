package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One period of one limit: a row of the invoice, and the sources that it can reach. */
final class Period {

  final Limit limit;
  final long endMs;
  final List<Span> spans = new ArrayList<>();
  Set<Source> plainGrants = new HashSet<>();
  Size size = new Size();
  Source refundedRoom = new Source(Source.Kind.REFUNDED, "refunded", Step.NEVER, 0);
  long billed;
  long refunded;
  boolean hasEnded;
  boolean isFinal;

  private final List<Source> credits;

  /** What it left of each source. It is null while the period is current. */
  private @Nullable Map<Source, Long> reach;

  /** The holds that were open when its own last one ended. */
  private @Nullable Set<Job> awaited;

  Period(Limit limit, long endMs, List<Source> credits) {
    this.limit = limit;
    this.endMs = endMs;
    this.credits = credits;
  }

  /** The live ones, in the order in which they pay. */
  List<Source> sources() {
    List<Source> sources = new ArrayList<>(List.of(size, refundedRoom));
    sources.addAll(plainGrants);
    sources.addAll(credits);
    sources.removeIf(source -> !source.isLive());
    sources.sort(Source.PAYING_ORDER);
    return sources;
  }

  boolean isCurrent() {
    return reach == null && !spans.isEmpty();
  }

  void noteWhatIsLeft() {
    Map<Source, Long> left = new HashMap<>();
    sources().forEach(source -> left.put(source, source.spare()));
    reach = left;
  }

  void reachEverything() {
    reach = null;
    awaited = null;
  }

  long room() {
    long calledBack = Math.max(0, available(size) - Math.max(0, size.free));
    long room = 0;
    for (Source source : sources()) {
      long spare = source.spare() - (source.equals(size.balance) ? calledBack : 0);
      room += Math.min(available(source), spare);
    }
    return room;
  }

  long take(Source source, long wanted) {
    long amount = Math.min(wanted, available(source));
    source.take(amount);
    note(source, -amount);
    return amount;
  }

  void giveBack(Source source, long amount) {
    source.free += amount;
    note(source, amount);
  }

  /**
   * Free size takes over from grants. Then room pays overage, and at last soft holds' pledges do.
   */
  void balance() {
    relieve(size, Long.MAX_VALUE, 0);
    pay(Span::overage);
    for (Span debtor : spans) {
      yieldPledges(debtor.overage(), debtor::add);
    }
  }

  void yieldPledges(long wanted, ObjLongConsumer<Source> taker) {
    if (wanted == 0 || !limit.terms.soft()) {
      return;
    }
    long left = wanted;
    for (Source source : sources().reversed()) {
      for (Span span : spans.reversed()) {
        long amount = Math.min(left, span.pledged(source));
        span.giveBack(source, amount);
        taker.accept(source, amount);
        left -= amount;
      }
    }
  }

  /** Each grant that a hold has freed takes over in the later spans, which may free another. */
  void passOn(Map<Source, Long> unused, int firstSpan) {
    TreeMap<Source, Long> freed = new TreeMap<>(Source.PAYING_ORDER);
    freed.putAll(unused);
    freed.remove(size);
    while (!freed.isEmpty()) {
      Source grant = freed.firstKey();
      long amount = freed.pollFirstEntry().getValue();
      long freeWithout = grant.free - amount;
      relieve(grant, amount, firstSpan)
          .forEach((later, part) -> freed.merge(later, part, Long::sum));
      grant.removed += grant.isTakenBack ? grant.free - freeWithout : 0;
    }
  }

  void pledgeToSoftHolds() {
    pay(Span::debt);
  }

  /**
   * The source takes over what later live ones have paid, from that span on. The open span is only
   * a total, so it gets the first sources that the closed ones leave.
   */
  private Map<Source, Long> relieve(Source source, long most, int firstSpan) {
    Map<Source, Long> freed = new HashMap<>();
    Span open = isCurrent() ? spans.getLast() : null;
    long undealt = open == null ? 0 : open.giveAllBack();
    long budget = most;
    for (Source later : sources().reversed()) {
      for (Span span : spans) {
        if (source.paysBefore(later) && span.number >= firstSpan && source.couldPayFor(span)) {
          long amount =
              Math.clamp(
                  Math.min(source.free, noted(source)), 0, Math.min(budget, span.part(later)));
          span.giveBack(later, amount);
          span.add(source, amount);
          budget -= amount;
          freed.merge(later, amount, Long::sum);
        }
      }
    }
    if (open != null) {
      open.draw(undealt);
    }
    return freed;
  }

  void turnFinalUnlessWaiting(Set<Job> openHolds) {
    if (!isCurrent() && spans.stream().allMatch(span -> span.holds.isEmpty())) {
      if (awaited == null) {
        awaited = new HashSet<>(openHolds);
      }
      awaited.retainAll(openHolds);
      boolean mayCallBack =
          total(Span::overage) > 0 && sources().stream().anyMatch(source -> noted(source) > 0);
      isFinal = hasEnded && (awaited.isEmpty() || !mayCallBack);
    }
  }

  long total(ToLongFunction<Span> figure) {
    return spans.stream().mapToLong(figure).sum();
  }

  private void pay(ToLongFunction<Span> owed) {
    spans.forEach(span -> span.draw(owed.applyAsLong(span)));
  }

  private long available(Source source) {
    return Math.min(source.spare(), noted(source));
  }

  private long noted(Source source) {
    return reach == null ? Long.MAX_VALUE : reach.getOrDefault(source, 0L);
  }

  private void note(Source source, long amount) {
    if (reach != null) {
      reach.merge(source, amount, Long::sum);
    }
  }
}
