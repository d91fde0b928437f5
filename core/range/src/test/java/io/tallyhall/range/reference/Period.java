package io.tallyhall.range.reference;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One period of one limit: a row of the invoice, and the sources that it can reach. */
final class Period {

  final Limit limit;
  final long endMs;
  final List<Span> spans = new ArrayList<>();

  /** Its plain grants and refunded room, which successors with the same bounds share. */
  Set<Source> grants = new HashSet<>();

  Size size = new Size();
  final Source refundedRoom = new Source(Source.Kind.REFUNDED, "refunded", Step.NEVER, 0);
  long billed;
  long refunded;
  boolean hasEnded;
  boolean isFinal;

  /**
   * The credit that has expired since the period before it ended, if it ended as the current one.
   */
  @Nullable List<Source> expiries;

  long creditExpired;
  long creditLeft;

  private final List<Source> credits;

  /** Plain grants of a successor, which its holds have grown into. */
  private final Set<Source> borrowed = new HashSet<>();

  /** What it left of each source. It is null while the period is current. */
  private @Nullable Map<Source, Long> reach;

  /** The holds that were open when its own last one ended. */
  private @Nullable Set<Job> awaited;

  Period(Limit limit, long endMs, List<Source> credits) {
    this.limit = limit;
    this.endMs = endMs;
    this.credits = credits;
    grants.add(refundedRoom);
  }

  /** The live ones, in the order in which they pay. */
  List<Source> sources() {
    List<Source> sources = new ArrayList<>(List.of(size));
    sources.addAll(grants);
    borrowed.stream().filter(it -> !grants.contains(it)).forEach(sources::add);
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
    borrowed.clear();
    awaited = null;
  }

  /**
   * Unless both are soft, a replaced limit's holds grow into all that the one which shares its size
   * has left.
   */
  Map<Source, Long> lentBy(@Nullable Period heir) {
    Map<Source, Long> lent = new HashMap<>();
    if (heir != null
        && !equals(heir)
        && heir.size.equals(size)
        && !(limit.terms.soft() && heir.limit.terms.soft())
        && total(Span::overage) == 0) {
      heir.sources().forEach(it -> lent.put(it, Math.max(0, heir.available(it) - noted(it))));
    }
    return lent;
  }

  void borrowFrom(@Nullable Period heir) {
    Map<Source, Long> lent = lentBy(heir);
    lent.forEach((source, amount) -> requireNonNull(reach).merge(source, amount, Long::sum));
    lent.keySet().stream()
        .filter(it -> it.kind == Source.Kind.PLAIN_GRANT || it.kind == Source.Kind.REFUNDED)
        .forEach(borrowed::add);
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

  /** All that a soft limit holds counts against it, also what has no pledge. */
  long remaining() {
    return Math.max(0, room() - total(Span::debt));
  }

  /** A soft limit's cut stops at what is used, so its holds keep nothing of a size that is gone. */
  void yieldToCut() {
    if (isCurrent() && size.free < 0 && total(span -> span.pledged(size)) > 0) {
      yieldPledges(Long.MAX_VALUE);
    }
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

  /** Free size takes over what live grants have paid, last source first. */
  void relieveBySize() {
    beforeOpenSpan(
        () -> {
          for (Source grant : sources().reversed()) {
            spans.forEach(span -> span.replace(grant, size, Math.min(size.free, noted(size))));
          }
        });
  }

  /** Room pays overage, the oldest first, and then the pledges of soft holds do. */
  void repay() {
    pay(Span::overage);
    yieldPledges(total(Span::overage));
    pay(Span::overage);
  }

  void yieldPledges(long wanted) {
    if (wanted == 0 || !limit.terms.soft()) {
      return;
    }
    long left = wanted;
    for (Source source : sources().reversed()) {
      for (Span span : spans.reversed()) {
        long amount = Math.min(left, span.pledged(source));
        span.giveBack(source, amount);

        left -= amount;
      }
    }
  }

  /** Each grant that a hold has freed takes over in later closed spans, which may free others. */
  void passOn(Map<Source, Long> unused, Span from) {
    List<Source> grants = new ArrayList<>(unused.keySet());
    grants.remove(size);
    grants.sort(Source.PAYING_ORDER);
    grants.forEach(grant -> passOn(grant, unused.get(grant), from));
  }

  private void passOn(Source grant, long freed, Span from) {
    long left = freed;
    for (Source later : freed > 0 ? sources().reversed() : List.<Source>of()) {
      for (Span span : spans.subList(spans.indexOf(from) + 1, spans.size())) {
        long amount = span.isOpen() ? 0 : span.replace(later, grant, left);
        left -= amount;
        passOn(later, amount, span);
      }
    }
    grant.removed += grant.isTakenBack && !grant.isExpired ? left : 0;
  }

  void pledgeToSoftHolds() {
    pay(Span::debt);
  }

  void turnFinalUnlessWaiting(Set<Job> openHolds, List<Period> all) {
    if (!isCurrent() && spans.stream().allMatch(span -> span.holds.isEmpty())) {
      if (awaited == null) {
        awaited = new HashSet<>(openHolds);
      }
      awaited.retainAll(openHolds);
      boolean sizeMayPay =
          (size.free >= 0 && size.hasRolledOver())
              || all.stream()
                  .filter(it -> it.size.equals(size))
                  .anyMatch(
                      it ->
                          !it.hasEnded
                              || it.spans.stream().anyMatch(span -> !span.holds.isEmpty()));
      boolean mayCallBack =
          total(Span::overage) > 0
              && sources().stream()
                  .filter(source -> sizeMayPay || !source.equals(size))
                  .anyMatch(source -> noted(source) > 0);
      isFinal = hasEnded && (awaited.isEmpty() || !mayCallBack);
    }
  }

  long paidBy(Predicate<Source> wanted) {
    return total(
        span ->
            span.parts.keySet().stream()
                .filter(wanted)
                .mapToLong(source -> span.part(source) - span.pledged(source))
                .sum());
  }

  long total(ToLongFunction<Span> figure) {
    return spans.stream().mapToLong(figure).sum();
  }

  /** The open span is only a total, so it gets the first sources that the closed ones leave. */
  private void beforeOpenSpan(Runnable takeOver) {
    long undealt = isCurrent() ? spans.getLast().giveAllBack() : 0;
    takeOver.run();
    if (undealt > 0) {
      spans.getLast().draw(undealt);
    }
  }

  private void pay(ToLongFunction<Span> owed) {
    spans.forEach(span -> span.draw(owed.applyAsLong(span)));
  }

  private long available(Source source) {
    // Only a period that is no longer current calls its size back from the balance.
    long spare = reach == null && source.equals(size) ? Math.max(0, size.free) : source.spare();
    return Math.min(spare, noted(source));
  }

  private long noted(Source source) {
    return reach == null ? Long.MAX_VALUE : reach.getOrDefault(source, 0L);
  }

  private void note(Source source, long amount) {
    if (expiries != null
        && source.isBought()
        && !source.isTakenBack
        && source.expiresAtMs > endMs) {
      creditLeft += amount;
    }
    if (reach != null) {
      reach.merge(source, amount, Long::sum);
    }
  }
}
