package io.tallyhall.range.reference;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Looks at one wallet after everything that happens, and says which alerts are due. */
final class Watcher {
  private static final class Watch {
    final Thresholds thresholds = new Thresholds();
    Alerting alerting = Alerting.NONE;
    long limit;
    final Set<Period> replaced = new HashSet<>();
    long takenOver;
    long refundedBefore;
    boolean isHandedOn;
    long liveUntilMs;
    boolean isAllowed;
    boolean isTold;
  }

  private final Map<Period, Watch> watches = new HashMap<>();
  private final Set<List<Object>> lowFundings = new HashSet<>();
  private String latestGrant = "";
  private long size = -1;
  private int resizes;

  void noteGrant(String key) {
    latestGrant = key;
  }

  /** A limit that goes on in the same period also counts what the old one had used and held. */
  void noteSuccession(Period from, Period to) {
    if (!from.equals(to) && from.endMs == to.endMs) {
      Watch old = watchOf(from);
      Watch next = watchOf(to);
      next.thresholds.goOnFrom(old.thresholds);
      next.takenOver = Math.max(0, takenOver(old) - to.total(Span::paid)) + from.total(Span::paid);
      next.replaced.addAll(old.replaced);
      next.replaced.add(from);
      next.replaced.remove(to);
      next.refundedBefore = refunded(next.replaced);
      next.isHandedOn = false;
      old.isHandedOn = true;
    }
  }

  /** The period is the current one of a live limit, and time passes until then. */
  void noteLive(Period period, long untilMs) {
    watchOf(period).liveUntilMs = untilMs;
  }

  /** Credit has ended, and a change follows at the same instant. */
  void noteLimit(Period current) {
    watchOf(current).limit =
        current.total(Span::paid) + current.room() + takenOver(watchOf(current));
  }

  void look(List<Period> periods, boolean isSplit, DueAlerts due) {
    for (Period period : periods) {
      Watch watch = watchOf(period);
      if (watch.isTold) {
        continue;
      }
      String name = period.limit.terms.name();
      boolean runs = period.isCurrent() && period.limit.isLive;
      long takenOver = takenOver(watch);
      long limit = period.total(Span::paid) + period.room() + takenOver;
      if (!period.hasEnded) {
        watch.alerting = period.limit.terms.alerting();
      }
      // Credit that moves on lowers no threshold.
      watch.limit = runs ? limit : Math.max(watch.limit, period.total(Span::paid));
      if (!watch.isHandedOn || period.limit.isLive) {
        long work = period.total(Span::work) + takenOver;
        for (int percent : watch.thresholds.look(work, watch.limit, watch.alerting.at())) {
          var kind = new DueAlerts.Kind("threshold", name, period.endMs, percent);
          if (isSplit) {
            // A census may not see the moment in which it was not reached.
            due.addOnce(kind);
          } else {
            due.add(kind);
          }
        }
      }
      if (runs) {
        lookAtBalance(period, periods, due);
      }
      if (period.isFinal && watch.alerting.isOn()) {
        tellAsFinal(period, watch, due);
      }
    }
  }

  /** A read has no empty row of a deleted limit, unless that was still live at the period's end. */
  private static void tellAsFinal(Period period, Watch watch, DueAlerts due) {
    var kind = new DueAlerts.Kind("final", period.limit.terms.name(), period.endMs, 0);
    if (period.billed + period.refunded > 0
        || watch.liveUntilMs == period.endMs
        || (period.limit.isLive && watch.liveUntilMs > 0)) {
      watch.isTold = true;
      due.add(kind);
    } else if (!watch.isAllowed
        && (period.limit.isLive || period.creditLeft + period.creditExpired > 0)) {
      // Its limit was live only between two calls, which take no time here.
      watch.isAllowed = true;
      due.allow(kind);
    }
  }

  /** Once for each funding. Holds count as unspent, except where their credit has ended. */
  private void lookAtBalance(Period period, List<Period> periods, DueAlerts due) {
    Terms terms = period.limit.terms;
    resizes += terms.size() == size ? 0 : 1;
    size = terms.size();
    long balance = period.total(Span::paid) + period.room() - period.total(Span::work);
    for (Span span : period.spans) {
      balance -=
          span.parts.keySet().stream().filter(it -> !it.isLive()).mapToLong(span::pledged).sum();
    }
    for (Period other : periods) {
      for (Source source : other.equals(period) ? List.<Source>of() : period.sources()) {
        balance += other.total(span -> span.pledged(source));
      }
    }
    if (Math.max(0, balance) < terms.alerting().below()) {
      var kind = new DueAlerts.Kind("low_balance", terms.name(), 0, 0);
      List<Object> funding = List.of(latestGrant, resizes, size > 0 ? period.endMs : 0);
      if (lowFundings.add(funding)) {
        due.add(kind);
      }
    }
  }

  private static long takenOver(Watch watch) {
    return Math.max(0, watch.takenOver - (refunded(watch.replaced) - watch.refundedBefore));
  }

  private static long refunded(Set<Period> periods) {
    return periods.stream().mapToLong(it -> it.billed - it.total(Span::work)).sum();
  }

  private Watch watchOf(Period period) {
    return watches.computeIfAbsent(period, _ -> new Watch());
  }
}
