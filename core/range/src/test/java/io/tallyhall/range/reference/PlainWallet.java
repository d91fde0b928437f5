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
final class PlainWallet {
  private final List<Source> credits = new ArrayList<>();
  private final Map<String, Source> grants = new HashMap<>();

  /** In the order in which they were last current. */
  private final List<Period> periods = new ArrayList<>();

  private final Watcher watcher = new Watcher();
  private Source rollover = newBalance();
  private @Nullable Period current;
  private int spansMade;

  /** How many grants have ended. */
  int endings;

  private List<Source> untoldExpiries = new ArrayList<>();

  @Nullable Period current() {
    return current;
  }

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
      period.spans.add(new Span(this, period, ++spansMade));
    } else if (period.size.isCutIntoBy(limit.terms.size())) {
      closeSpan();
    }
    if (predecessor != null && !periodOf(predecessor, nowMs).spans.isEmpty()) {
      watcher.noteSuccession(periodOf(predecessor, nowMs), period);
      share(periodOf(predecessor, nowMs), period);
    }
    boolean isCut = limit.terms.size() < period.size.amount;
    period.size.stopRolling();
    period.size.resize(limit.terms.size());
    if (isCut) {
      period.yieldPledges(Long.MAX_VALUE);
    }
    balance();
  }

  boolean spendsSizeOf(Period period, Limit limit) {
    return periods.stream().anyMatch(it -> it.limit.equals(limit) && it.size.equals(period.size));
  }

  void grant(String key, long amount, @Nullable Long expiresAtMs) {
    closeSpan();
    Source grant;
    if (expiresAtMs == null) {
      grant = new Source(Source.Kind.PLAIN_GRANT, key, Step.NEVER, spansMade);
      requireNonNull(current).grants.add(grant);
    } else {
      grant = new Source(Source.Kind.CREDIT, key, expiresAtMs, spansMade);
      credits.add(grant);
    }
    grant.free = amount;
    grants.put(key, grant);
    watcher.noteGrant(key);
    balance();
  }

  String takeBack(String key) {
    Source grant = grants.get(key);
    if (grant == null) {
      return "not_found";
    }
    takeBack(grant);
    balance();
    return "taken_back " + grant.removed;
  }

  void takeBackAllCredit() {
    credits.stream().filter(Source::isLive).forEach(this::takeBack);
    rollover = newBalance();
    balance();
  }

  void expireCredit(long nowMs) {
    for (Source credit : credits) {
      if (credit.isLive() && credit.expiresAtMs == nowMs) {
        if (current != null && openSpan().needsOnlyTheSize()) {
          credit.lastSpan = openSpan().number - 1;
          credit.ending = ++endings;
        } else {
          end(credit);
        }
        credit.isExpired = true;
        untoldExpiries.add(credit);
      }
    }
    balance();
  }

  void endPeriods(long nowMs) {
    periods.forEach(period -> period.hasEnded = period.endMs <= nowMs);
    Period last = current;
    if (last != null && last.hasEnded) {
      leaveCurrent();
      last.expiries = untoldExpiries;
      untoldExpiries = new ArrayList<>();
      last.creditLeft =
          credits.stream()
              .filter(it -> it.isBought() && it.isLive())
              .mapToLong(it -> left(it) - last.total(span -> span.pledged(it)))
              .sum();
      if (last.limit.isLive) {
        last.size.startRolling(rollover, last.limit.terms.rollover(), left(rollover));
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
    List<Long> before;
    do {
      before = standing(unsettled);
      for (int i = 0; i < unsettled.size(); i++) {
        Size size = unsettled.get(i).size;
        unsettled.get(i).yieldToCut();
        unsettled.get(i).relieveBySize();
        unsettled.subList(0, i + 1).forEach(Period::repay);
        if (size.balance != null
            && size.balance.isLive()
            && unsettled.stream().skip(i + 1L).noneMatch(it -> it.size.equals(size))) {
          size.rollOver(size.balance, left(size.balance) + usedInThisPeriod(size.balance));
        }
      }
    } while (!standing(unsettled).equals(before));
    Set<Job> openHolds = new HashSet<>();
    unsettled.forEach(it -> it.spans.forEach(span -> openHolds.addAll(span.holds.keySet())));
    unsettled.forEach(period -> period.turnFinalUnlessWaiting(openHolds, unsettled));
    unsettled.stream().filter(period -> period.isFinal).forEach(this::noteExpired);
  }

  private void noteExpired(Period period) {
    if (period.expiries != null) {
      long spentAgain =
          periods.stream()
              .mapToLong(
                  it ->
                      it.paidBy(
                          room ->
                              room.kind == Source.Kind.REFUNDED && period.grants.contains(room)))
              .sum();
      long unspent = period.expiries.stream().mapToLong(this::left).sum();
      period.creditExpired = Math.max(0, unspent - spentAgain);
    }
  }

  void lookForAlerts(boolean isSplit, DueAlerts due) {
    watcher.look(periods, isSplit, due);
  }

  void noteLimit() {
    if (current != null && current.limit.isLive) {
      watcher.noteLimit(current);
    }
  }

  /** Before what is due at that instant. */
  void noteLive(long untilMs) {
    if (current != null && current.limit.isLive) {
      watcher.noteLive(current, untilMs);
    }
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
      if (period.isFinal || (period.endMs == Step.NEVER && !period.limit.isLive)) {
        long grants = period.paidBy(it -> it.kind == Source.Kind.PLAIN_GRANT);
        long credit = period.paidBy(it -> it.isBought() || it.kind == Source.Kind.REFUNDED);
        figures.payers(
            period.limit.row(name, period.endMs),
            period.paidBy(_ -> true) - grants - credit,
            grants,
            credit,
            period.creditExpired,
            period.creditLeft);
      }
    }
    if (current != null && current.limit.isLive) {
      figures.remaining(name, current.remaining());
      current.sources().stream()
          .filter(source -> source.kind.compareTo(Source.Kind.PLAIN_GRANT) >= 0)
          .forEach(grant -> figures.left(name, grant.key, left(grant)));
    }
  }

  private static List<Long> standing(List<Period> some) {
    List<Long> figures = new ArrayList<>();
    for (Period period : some) {
      figures.add(period.total(Span::overage));
      period.sources().forEach(source -> figures.add(source.free));
    }
    return figures;
  }

  /** A limit that comes back brings what its former size had paid. */
  private static void share(Period from, Period to) {
    if (!to.size.equals(from.size)) {

      for (Span span : to.spans) {
        span.giveBack(from.size, -span.part(to.size));
        span.parts.remove(to.size);
      }
    }
    to.size = from.size;
    if (from.endMs == to.endMs) {
      from.grants.addAll(to.grants);
      to.grants = from.grants;
    }
  }

  /** The end of a grant that final periods have used up changes nothing. */
  private void end(Source grant) {
    grant.lastSpan = spansMade;
    if (grant.free > 0
        || periods.stream().anyMatch(it -> !it.isFinal && it.total(span -> span.part(grant)) > 0)) {
      closeSpan();
    }
    grant.ending = ++endings;
  }

  private void takeBack(Source grant) {
    if (grant.isLive()) {
      end(grant);
      grant.removed = grant.free;
    }
    grant.isTakenBack = true;
  }

  private long left(Source grant) {
    return grant.free
        + periods.stream().mapToLong(period -> period.total(span -> span.pledged(grant))).sum();
  }

  private long usedInThisPeriod(Source grant) {
    return current == null ? 0 : current.total(span -> span.part(grant) - span.pledged(grant));
  }

  private void leaveCurrent() {
    if (current != null) {
      current.pledgeToSoftHolds();
      current.noteWhatIsLeft();
    }
    current = null;
  }

  private void closeSpan() {
    if (current != null) {
      current.pledgeToSoftHolds();
      current.spans.add(new Span(this, current, ++spansMade));
    }
  }

  private Source newBalance() {
    credits.add(new Source(Source.Kind.CREDIT, "rollover", Step.NEVER, 0));
    return credits.getLast();
  }
}
