package io.tallyhall.bench.audit;

import io.tallyhall.api.Rules;
import io.tallyhall.bench.audit.LimitEvidence.Reading;
import io.tallyhall.bench.audit.Violation.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Holds one period of one limit to the promises that are about sums: P5, P7 and P8. */
final class PeriodJudge {
  /** Before every tick, with room to count back. */
  private static final long BEGINNING = Long.MIN_VALUE / 2;

  private final LimitEvidence limit;
  private final LimitEvidence.OfPeriod period;
  private final AuditSettings settings;
  private final Findings findings;
  private final Findings.Tally tally;
  private final Flow.Envelope admitted;
  private final Flow.Envelope used;
  private final Flow.Envelope freed;
  private final Flow.Envelope overage;
  private final Flow.Envelope usedOrOverage;
  private final SizeBounds size;

  PeriodJudge(LimitEvidence limit, long startMs, AuditSettings settings, Findings findings) {
    this.limit = limit;
    this.settings = settings;
    this.findings = findings;
    period = limit.period(startMs);
    tally = findings.tally(limit.label);
    admitted = period.admitted.envelope();
    used = period.used.envelope();
    freed = period.freed.envelope();
    overage = period.overage.envelope();
    usedOrOverage = period.usedOrOverage.envelope();
    size = new SizeBounds(limit, startMs, settings, this::mostTaken);
  }

  void judge(int seconds) {
    neverOverLimit();
    for (int i = 0; i < period.denials.size(); i += 3) {
      denial(
          period.denials.getLong(i), period.denials.getLong(i + 1), period.denials.getLong(i + 2));
    }
    for (int i = 0; i < period.fits.size(); i += 3) {
      fit(period.fits.getLong(i), period.fits.getLong(i + 1), period.fits.getLong(i + 2));
    }
    period.readings.forEach(this::reading);
    usedNeverFalls();
    if (!period.denials.isEmpty()) {
      countUnspent(seconds);
    }
  }

  /** What was used plus every hold that may have been open at some moment between the ticks. */
  private long mostTaken(long from, long to) {
    return admitted.atMost(to) + usedOrOverage.atMost(to) - freed.atLeast(from) + limit.inDoubt;
  }

  private long leastTaken(long from, long to) {
    return admitted.atLeast(from) - freed.atMost(to);
  }

  private void neverOverLimit() {
    for (long heard : admitted.lower().ticks()) {
      long taken = leastTaken(heard + 1, heard + 1);
      long most = size.most(heard, heard + 1);
      if (taken > most) {
        report(
            Promise.P5, heard, heard, "used + held was at least %d of %d".formatted(taken, most));
        return;
      }
    }
  }

  private void denial(long from, long to, long amount) {
    tally.denialsJudged++;
    long least = size.least(from, to);
    if (mostTaken(from, to) + amount <= least) {
      tally.wrongDenials++;
      report(
          Promise.P8,
          from,
          to,
          "denied %d with at most %d of %d taken".formatted(amount, mostTaken(from, to), least));
    }
    if (fittedThroughout(from, to, least - amount)) {
      tally.denialsThatAlwaysFitted++;
    }
  }

  /** The upper bound rises only where something was sent, so those ticks stand for all. */
  private boolean fittedThroughout(long from, long to, long room) {
    long[] rises = admitted.upper().ticks();
    boolean fitted = mostTaken(from, from) <= room;
    for (int i = admitted.upper().countThrough(from);
        fitted && i < rises.length && rises[i] <= to;
        i++) {
      fitted = mostTaken(rises[i], rises[i]) <= room;
    }
    return fitted;
  }

  private void fit(long from, long to, long amount) {
    if (leastTaken(from, to) + amount > size.most(from, to)) {
      report(Promise.P5, from, to, "a check allowed " + amount + ", which cannot have fitted");
    }
  }

  private void reading(Reading read) {
    tally.readsJudged++;
    long from = read.from();
    long to = read.to();
    long taken = read.used() + read.held();
    if (read.used() < used.atLeast(from)) {
      report(
          Promise.P7, from, to, read + " lacks usage: " + used.atLeast(from) + " was acknowledged");
    } else if (read.used() > used.atMost(to) + usedOrOverage.atMost(to) + limit.inDoubt) {
      report(Promise.P1, from, to, read + " has too much usage: keys explain " + used.atMost(to));
    } else if (taken < leastTaken(from, to)) {
      report(Promise.P7, from, to, read + " lacks holds: " + leastTaken(from, to) + " was taken");
    } else if (taken > mostTaken(from, to)) {
      report(Promise.P8, from, to, read + " strands budget: keys explain " + mostTaken(from, to));
    } else if (read.closed() && read.used() < used.atLeast(settings.tick(AuditSettings.NEVER))) {
      report(Promise.P7, from, to, read + " is final, but more was used later");
    } else if (read.limit() >= 0
        && (read.limit() < size.least(from, to) || read.limit() > size.most(from, to))) {
      report(Promise.P2, from, to, read + " has a limit that no change explains");
    } else {
      allWorkIsCounted(read);
    }
  }

  /** Whatever the limit's size, {@code used + overage} is all the work reported. */
  private void allWorkIsCounted(Reading read) {
    long known = read.closed() ? settings.tick(AuditSettings.NEVER) : read.from();
    long to = read.to();
    long least = overage.atLeast(known);
    long most = overage.atMost(to) + usedOrOverage.atMost(to) + limit.inDoubt;
    long work = read.used() + read.overage();
    if (read.overage() > most || work > used.atMost(to) + most) {
      report(Promise.P1, read.from(), to, read + " counts more work than keys explain");
    } else if (read.overage() < Rules.MAX_AMOUNT
        && (read.overage() < least
            || work < used.atLeast(known) + least + usedOrOverage.atLeast(known))) {
      report(Promise.P7, read.from(), to, read + " lacks work that was acknowledged");
    } else if (read.overage() > 0 && admitted.atMost(to) + most <= size.least(BEGINNING, to)) {
      report(Promise.P8, read.from(), to, read + " has overage, though all the work fitted");
    }
  }

  private void usedNeverFalls() {
    List<Reading> byStart = sorted(Reading::from);
    List<Reading> byEnd = sorted(Reading::to);
    long highest = 0;
    int ended = 0;
    for (Reading read : byStart) {
      for (; ended < byEnd.size() && byEnd.get(ended).to() < read.from(); ended++) {
        highest = Math.max(highest, byEnd.get(ended).used());
      }
      if (read.used() < highest) {
        report(
            Promise.P7, read.from(), read.to(), "used fell from " + highest + " to " + read.used());
      }
    }
  }

  private void countUnspent(int seconds) {
    if (!period.readings.isEmpty()) {
      Reading last = sorted(Reading::from).getLast();
      long finalSize = last.limit() >= 0 ? last.limit() : size.least(last.from(), last.to());
      tally.unspent += Math.max(0, finalSize - last.used() - last.held());
    }
    for (int second = 0; second < seconds; second++) {
      long tick = settings.tick(TimeUnit.SECONDS.toNanos(second + 1L));
      long taken = admitted.atLeast(tick) - freed.atLeast(tick);
      tally.addUnspent(second, Math.max(0, size.least(tick, tick) - taken));
    }
  }

  private List<Reading> sorted(ToLongFunction<Reading> by) {
    return period.readings.stream().sorted(Comparator.comparingLong(by)).toList();
  }

  private void report(Promise promise, long from, long to, String detail) {
    findings.report(
        promise,
        limit.workspace,
        "limit %s, between %d and %d ns: %s"
            .formatted(limit.name, from * settings.tickNanos(), to * settings.tickNanos(), detail));
  }
}
