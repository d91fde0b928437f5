package io.tallyhall.audit.limits;

import io.tallyhall.api.Rules;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.limits.PeriodEvidence.Reading;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** P7 for one period of one limit: a read shows what keys explain, and figures do not go back. */
final class UsageRules {
  /** Before every tick, with room to count back. */
  private static final long BEGINNING = Long.MIN_VALUE / 2;

  private final PeriodBounds period;
  private final PeriodReporter reporter;
  private final long endOfTime;

  UsageRules(PeriodBounds period, AuditSettings settings, PeriodReporter reporter) {
    this.period = period;
    this.reporter = reporter;
    endOfTime = settings.tick(AuditSettings.NEVER);
  }

  void check() {
    for (Reading read : period.evidence.readings) {
      reporter.tally().readsJudged++;
      if (period.limit.sliding) {
        explainWindow(read);
      } else if (period.limit.soft) {
        explainSoft(read);
      } else {
        explain(read);
      }
    }
    if (!period.limit.sliding) {
      neverFalls("used", Reading::used);
      neverFalls("used + overage", read -> read.used() + read.overage());
    }
    limitFallsOnlyByCuts();
  }

  /** Reports the first figure that is out of bounds, since one error shows in several. */
  private void explain(Reading read) {
    long from = read.from();
    long to = read.to();
    long known = read.closed() ? endOfTime : from;
    long taken = read.used() + read.held();
    long work = read.used() + read.overage();
    long all = taken + read.overage();
    long leastAll = period.leastTaken(from, to) + period.leastShortfall(from);
    // A final period has no holds, so only work can lie beyond its limit.
    long beyond = Math.max(0, (read.closed() ? work : period.mostTaken(from, to)) - read.limit());
    boolean saturated = work >= Rules.MAX_AMOUNT;
    boolean _ =
        atLeast(read, Promise.P7, "used", read.used(), period.leastUsed(known))
            && atMost(read, Promise.P1, "used + overage", work, period.mostWork(to))
            && atLeast(read, Promise.P7, "used + held", taken, period.leastTaken(from, to))
            && atMost(read, Promise.P8, "used + held + overage", all, period.mostTaken(from, to))
            && atMost(read, Promise.P8, "held", read.held(), period.mostHeld(from, to))
            && (!read.sizeApplies() || hasASizeThatWasPut(read))
            && atMost(read, Promise.P1, "overage", read.overage(), period.mostOverage(to))
            && (saturated
                || atLeast(read, Promise.P7, "used + overage", work, period.leastWork(known)))
            && (saturated || atLeast(read, Promise.P7, "used + held + overage", all, leastAll))
            && atMost(read, Promise.P8, "overage, given the room,", read.overage(), beyond);
  }

  /** No answer tells usage from overage, so the limit alone divides the work. */
  private void explainSoft(Reading read) {
    long from = read.from();
    long to = read.to();
    long work = read.used() + read.overage();
    long leastWork = Math.min(Rules.MAX_AMOUNT, period.leastWork(read.closed() ? endOfTime : from));
    boolean _ =
        atLeast(read, Promise.P7, "used + overage", work, leastWork)
            && atMost(read, Promise.P1, "used + overage", work, period.mostWork(to))
            && atLeast(
                read,
                Promise.P7,
                "used + held + overage",
                work + read.held(),
                Math.min(Rules.MAX_AMOUNT, period.leastTaken(from, to)))
            && atMost(read, Promise.P8, "held", read.held(), period.mostHeld(from, to))
            && atLeast(read, Promise.P8, "used", read.used(), Math.min(work, read.limit()))
            && (!read.sizeApplies()
                || (hasASizeThatWasPut(read)
                    && atLeast(
                        read,
                        Promise.P7,
                        "used, after a cut,",
                        read.used(),
                        leastUsedBeforeCuts(from))));
  }

  private long leastUsedBeforeCuts(long through) {
    return period.size.cuts.stream()
        .mapToLong(cut -> cut.first() - 1)
        .filter(tick -> tick < through)
        .map(tick -> Math.min(period.leastWork(tick), period.size.least(tick, tick)))
        .max()
        .orElse(0);
  }

  private void explainWindow(Reading read) {
    long from = read.from();
    long to = read.to();
    long taken = read.used() + read.held();
    boolean _ =
        atLeast(read, Promise.P7, "in_window + held", taken, period.leastTaken(from, to))
            && atMost(read, Promise.P8, "in_window + held", taken, period.mostTaken(from, to))
            && atMost(read, Promise.P8, "held", read.held(), period.mostHeld(from, to))
            && (!read.sizeApplies() || hasASizeThatWasPut(read));
  }

  private boolean hasASizeThatWasPut(Reading read) {
    long from = read.from();
    long to = read.to();
    long most = Math.max(period.size.most(from, to), mostKeptFromCuts(read));
    return atLeast(read, Promise.P2, "limit", read.limit(), period.leastLimit(from, to))
        && atMost(read, Promise.P2, "limit", read.limit(), most);
  }

  /** A cut takes nothing that is used or held. */
  private long mostKeptFromCuts(Reading read) {
    if (period.size.cuts.stream().allMatch(cut -> cut.first() > read.to())) {
      return 0;
    }
    long taken = read.closed() ? read.used() : period.mostTaken(read.from(), read.to());
    long withGrants =
        Math.min(
            taken + period.size.mostGranted(read.to()),
            period.mostAdmitted(read.from(), read.to()));
    return Math.min(Math.max(taken, withGrants), period.size.most(BEGINNING, read.to()));
  }

  private void limitFallsOnlyByCuts() {
    List<SizeBounds.Cut> cuts = new ArrayList<>(period.size.cuts);
    cuts.sort(Comparator.comparingLong(SizeBounds.Cut::first));
    ToLongFunction<Reading> landed =
        read -> read.limit() > mostKeptFromCuts(read) ? read.limit() : 0;
    long uncutFrom = BEGINNING;
    for (SizeBounds.Cut cut : cuts) {
      neverFalls(Promise.P2, "limit", Reading::limit, landed, uncutFrom, cut.first());
      uncutFrom = Math.max(uncutFrom, cut.heard());
    }
    neverFalls(Promise.P2, "limit", Reading::limit, landed, uncutFrom, endOfTime);
  }

  private void neverFalls(String what, ToLongFunction<Reading> figure) {
    neverFalls(Promise.P7, what, figure, figure, BEGINNING, endOfTime);
  }

  /** Compares each read that lies wholly between two ticks with the earlier ones' {@code floor}. */
  private void neverFalls(
      Promise promise,
      String what,
      ToLongFunction<Reading> figure,
      ToLongFunction<Reading> floor,
      long after,
      long before) {
    List<Reading> reads =
        period.evidence.readings.stream()
            .filter(read -> after < read.from() && read.to() < before)
            .toList();
    List<Reading> byEnd = sorted(reads, Reading::to);
    long highest = 0;
    int ended = 0;
    for (Reading read : sorted(reads, Reading::from)) {
      for (; ended < byEnd.size() && byEnd.get(ended).to() < read.from(); ended++) {
        highest = Math.max(highest, floor.applyAsLong(byEnd.get(ended)));
      }
      if (figure.applyAsLong(read) < highest) {
        reporter.report(
            promise,
            read.from(),
            read.to(),
            "%s fell from %d in %s".formatted(what, highest, read));
      }
    }
  }

  private boolean atLeast(Reading read, Promise promise, String what, long value, long least) {
    if (value < least) {
      reporter.report(
          promise,
          read.from(),
          read.to(),
          "%s must be at least %d in %s".formatted(what, least, read));
    }
    return value >= least;
  }

  private boolean atMost(Reading read, Promise promise, String what, long value, long most) {
    if (value > most) {
      reporter.report(
          promise,
          read.from(),
          read.to(),
          "%s can be at most %d in %s".formatted(what, most, read));
    }
    return value <= most;
  }

  private static List<Reading> sorted(List<Reading> reads, ToLongFunction<Reading> by) {
    return reads.stream().sorted(Comparator.comparingLong(by)).toList();
  }
}
