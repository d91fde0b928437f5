package io.tallyhall.range.reference;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The grants and periods of all the whole workspace's limits that have had one name. */
final class Purse {
  private final List<Source> credits = new ArrayList<>();
  private final Map<String, Source> grants = new HashMap<>();

  /** In the order in which they were last current. */
  private final List<Period> periods = new ArrayList<>();

  private Source rollover = newBalance();
  private @Nullable Period current;
  private int spansMade;

  Span openSpan() {
    return requireNonNull(current).spans.getLast();
  }

  Period periodOf(Limit limit, long atMs) {
    long endMs = limit.endOfPeriod(atMs);
    for (Period period : periods) {
      if (period.limit.equals(limit) && period.endMs == endMs) {
        return period;
      }
    }
    periods.addFirst(new Period(limit, endMs, credits));
    return periods.getFirst();
  }

  /** Makes that limit's period the current one, with the limit's present size. */
  void enter(Limit limit, @Nullable Limit predecessor, long nowMs) {
    Period period = periodOf(limit, nowMs);
    if (!period.equals(current)) {
      leaveCurrent();
      current = period;
      period.reachEverything();
      periods.remove(period);
      periods.add(period);
      closeSpan();
    }
    if (predecessor != null) {
      share(periodOf(predecessor, nowMs), period);
    }
    if (limit.terms.size() < period.size.amount) {
      closeSpan();
    }
    period.size.resize(limit.terms.size());
    if (limit.terms.soft()) {
      period.yieldPledges(period.size, Math.max(0, -period.size.free));
    }
    balance();
  }

  void grant(String key, long amount, @Nullable Long expiresAtMs) {
    closeSpan();
    Source grant;
    if (expiresAtMs == null) {
      grant = new Source(Source.Kind.PLAIN_GRANT, key, Step.NEVER, spansMade);
      requireNonNull(current).plainGrants.add(grant);
    } else {
      grant = new Source(Source.Kind.CREDIT, key, expiresAtMs, spansMade);
      credits.add(grant);
    }
    grant.free = amount;
    grants.put(key, grant);
    balance();
  }

  String takeBack(String key) {
    Source grant = grants.get(key);
    if (grant == null) {
      return "not_found";
    }
    end(grant);
    balance();
    return "taken_back " + (grant.isExpired ? 0 : grant.free);
  }

  void takeBackAllCredit() {
    credits.forEach(this::end);
    rollover = newBalance();
    balance();
  }

  void expireCredit(long nowMs) {
    for (Source credit : credits) {
      if (credit.isLive() && credit.expiresAtMs == nowMs) {
        credit.isExpired = true;
        closeSpan();
      }
    }
    balance();
  }

  void endPeriods(long nowMs) {
    periods.forEach(period -> period.hasEnded = period.endMs <= nowMs);
    Period last = current;
    if (last != null && last.hasEnded) {
      leaveCurrent();
      if (last.limit.isLive) {
        last.size.balance = rollover;
        last.size.cap = last.limit.terms.rollover();
        enter(last.limit, null, nowMs);
      }
    }
    balance();
  }

  /** Keeps the open span from taking a grant that a refund has freed. */
  void keepFree(Source grant) {
    if (current != null
        && current.sources().contains(grant)
        && openSpan().parts.keySet().stream().anyMatch(grant::paysBefore)) {
      closeSpan();
    }
  }

  /** Lets free room go where it belongs, until nothing moves. */
  void balance() {
    List<Period> unsettled = periods.stream().filter(period -> !period.isFinal).toList();
    long moved;
    do {
      moved = 0;
      for (int i = 0; i < unsettled.size(); i++) {
        Period period = unsettled.get(i);
        moved += period.repay() + period.relieveBySize();
        Source into = period.size.balance;
        if (into != null
            && unsettled.stream().skip(i + 1L).noneMatch(it -> it.size.equals(period.size))) {
          moved += period.size.rollOver(into, left(into));
        }
      }
      moved += dealOpenSpanAgain();
    } while (moved > 0);
    Set<Job> openHolds = new HashSet<>();
    unsettled.forEach(it -> it.spans.forEach(span -> openHolds.addAll(span.holds.keySet())));
    unsettled.forEach(period -> period.turnFinalUnlessWaiting(openHolds));
  }

  void read(String name, Figures figures) {
    for (Period period : periods) {
      long overage = period.total(Span::overage);
      figures.bill(
          period.limit.row(name, period.endMs),
          period.billed - overage,
          overage,
          period.refunded,
          period.total(Span::held),
          period.isFinal);
    }
    if (current != null && current.limit.isLive) {
      figures.remaining(name, current.room());
      current.sources().stream()
          .filter(source -> source.kind.compareTo(Source.Kind.PLAIN_GRANT) >= 0)
          .forEach(grant -> figures.left(name, grant.key, left(grant)));
    }
  }

  /** The open span is only a total, so it always has the first sources that are free. */
  private long dealOpenSpanAgain() {
    long moved = 0;
    if (current != null) {
      for (Source source : current.sources()) {
        moved += current.relieve(source, source.free, spansMade);
      }
    }
    return moved;
  }

  /** A limit that comes back brings what its former size had paid. */
  private static void share(Period from, Period to) {
    for (Span span : to.spans) {
      if (!to.size.equals(from.size) && span.part(to.size) > 0) {
        from.size.free -= span.part(to.size);
        span.parts.put(from.size, span.parts.remove(to.size));
      }
    }
    to.size = from.size;
    if (from.endMs == to.endMs) {
      to.plainGrants.addAll(from.plainGrants);
      to.refundedRoom = from.refundedRoom;
    }
  }

  private void end(Source grant) {
    if (grant.isLive()) {

      closeSpan();
    }
    grant.isTakenBack = true;
  }

  private long left(Source grant) {
    return grant.free
        + periods.stream().mapToLong(period -> period.total(span -> span.pledged(grant))).sum();
  }

  private void leaveCurrent() {
    if (current != null) {
      current.noteWhatIsLeft();
    }
    current = null;
  }

  private void closeSpan() {
    if (current != null) {
      current.spans.add(new Span(this, current, ++spansMade));
    }
  }

  private Source newBalance() {
    credits.add(new Source(Source.Kind.CREDIT, "rollover", Step.NEVER, 0));
    return credits.getLast();
  }
}
