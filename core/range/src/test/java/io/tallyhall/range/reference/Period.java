package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One period of one limit: a row of the invoice, and the sources that it can reach. */
final class Period {
  final Limit limit;
  final long endMs;
  final List<Span> spans = new ArrayList<>();
  final Set<Source> plainGrants = new HashSet<>();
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

  void noteWhatIsLeft() {
    Map<Source, Long> left = new HashMap<>();
    sources().forEach(source -> left.put(source, source.spare()));
    reach = left;
  }

  void reachEverything() {
    reach = null;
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

  /** Pays overage, the oldest first, and then pledges room to soft holds. Returns how much. */
  long repay() {
    long paid = pay(Span::overage);
    if (limit.terms.soft() && total(Span::overage) > 0) {
      long wanted = total(Span::overage);
      for (Source source : sources().reversed()) {
        wanted -= yieldPledges(source, wanted);
      }
      paid += pay(Span::overage);
    }
    return paid + pay(Span::debt);
  }

  long yieldPledges(Source source, long wanted) {
    long yielded = 0;
    for (Span span : spans.reversed()) {
      long amount = Math.min(wanted - yielded, span.pledged(source));
      span.giveBack(source, amount);
      yielded += amount;
    }
    return yielded;
  }

  long relieveBySize() {
    return relieve(size, size.free, 0);
  }

  /** The source takes over what later live ones have paid, from that span on. Returns how much. */
  long relieve(Source source, long most, int firstSpan) {
    long budget = Math.min(most, available(source));
    if (budget <= 0) {
      return 0;
    }
    long moved = 0;
    for (Source later : sources().reversed()) {
      for (Span span : spans.reversed()) {
        if (source.paysBefore(later) && span.number >= Math.max(firstSpan, source.firstSpan)) {
          long amount = span.draw(source, Math.min(budget - moved, span.part(later)));
          span.giveBack(later, amount);
          moved += amount;
        }
      }
    }
    return moved;
  }

  void turnFinalUnlessWaiting(Set<Job> openHolds) {
    if (hasEnded && spans.stream().allMatch(span -> span.holds.isEmpty())) {
      if (awaited == null) {
        awaited = new HashSet<>(openHolds);
      }
      awaited.retainAll(openHolds);
      isFinal =
          awaited.isEmpty()
              || total(Span::overage) == 0
              || sources().stream().allMatch(source -> noted(source) == 0);
    }
  }

  long total(ToLongFunction<Span> figure) {
    return spans.stream().mapToLong(figure).sum();
  }

  private long pay(ToLongFunction<Span> owed) {
    long paid = 0;
    for (Span span : spans) {
      if (owed.applyAsLong(span) > 0) {
        for (Source source : sources()) {
          paid += span.draw(source, owed.applyAsLong(span));
        }
      }
    }
    return paid;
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
