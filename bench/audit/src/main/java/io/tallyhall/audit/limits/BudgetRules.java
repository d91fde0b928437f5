package io.tallyhall.audit.limits;

import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/** P5 and P8 for one period of one limit: nothing is allowed beyond it, or denied within it. */
final class BudgetRules {
  private final PeriodBounds period;
  private final AuditSettings settings;
  private final PeriodReporter reporter;
  private final Findings.Tally tally;

  BudgetRules(PeriodBounds period, AuditSettings settings, PeriodReporter reporter) {
    this.period = period;
    this.settings = settings;
    this.reporter = reporter;
    tally = reporter.tally();
  }

  void check(int seconds) {
    if (period.limit.soft) {
      neverRefuses(period.evidence.denials);
      neverRefuses(period.evidence.shortfalls);
      return;
    }
    neverOverLimit();
    LongArrayList fits = period.evidence.fits;
    for (int i = 0; i < fits.size(); i += 3) {
      allowedCheck(fits.getLong(i), fits.getLong(i + 1), fits.getLong(i + 2));
    }
    LongArrayList denials = period.evidence.denials;
    LongArrayList shortfalls = period.evidence.shortfalls;
    for (int i = 0; i < shortfalls.size(); i += 3) {
      shortfall(shortfalls.getLong(i), shortfalls.getLong(i + 1), shortfalls.getLong(i + 2));
    }
    if (!denials.isEmpty() || !shortfalls.isEmpty()) {
      long[] asking = period.ticksOfAsking();
      for (int i = 0; i < denials.size(); i += 3) {
        denial(denials.getLong(i), denials.getLong(i + 1), denials.getLong(i + 2), asking);
      }
      countUnspent(seconds);
    }
  }

  private void neverRefuses(LongArrayList refusals) {
    for (int i = 0; i < refusals.size(); i += 3) {
      tally.wrongDenials++;
      reporter.report(
          Promise.P8,
          refusals.getLong(i),
          refusals.getLong(i + 1),
          "a soft limit refused " + refusals.getLong(i + 2));
    }
  }

  private void neverOverLimit() {
    for (long heard : period.ticksOfHearing()) {
      long taken = period.leastTaken(heard + 1, heard + 1);
      // Holds may outlast a cut, but the last admission had to fit beside them.
      long sent = period.lastAdmissionFrom(heard);
      long most = period.mostAdmitted(sent, heard + 1);
      if (taken > most) {
        reporter.report(
            Promise.P5, heard, heard, "used + held was at least %d of %d".formatted(taken, most));
        return;
      }
      long owed = period.leastShortfall(sent);
      if (owed > 0 && taken + owed > most) {
        reporter.report(
            Promise.P5, sent, heard, "%d was admitted beside a debt of %d".formatted(taken, owed));
        return;
      }
    }
  }

  private void allowedCheck(long from, long to, long amount) {
    long taken = period.leastTaken(from, to) + period.leastShortfall(from);
    if (amount > 0 && taken + amount > period.mostAdmitted(from, to)) {
      reporter.report(
          Promise.P5, from, to, "a check allowed " + amount + ", which cannot have fitted");
    }
  }

  private void shortfall(long from, long to, long amount) {
    tally.denialsJudged++;
    long least = period.leastLimit(from, to);
    long taken = period.mostTaken(from, to) - amount;
    if (taken < least) {
      tally.wrongDenials++;
      reporter.report(
          Promise.P8,
          from,
          to,
          "%d fell short with at most %d of %d taken".formatted(amount, taken, least));
    }
  }

  private void denial(long from, long to, long amount, long[] asking) {
    tally.denialsJudged++;
    long least = period.leastLimit(from, to);
    long taken = period.mostTaken(from, to);
    if (taken + amount <= least) {
      tally.wrongDenials++;
      reporter.report(
          Promise.P8,
          from,
          to,
          "denied %d with at most %d of %d taken".formatted(amount, taken, least));
    }
    if (fittedThroughout(from, to, least - amount, asking)) {
      tally.denialsThatAlwaysFitted++;
    }
  }

  /** The upper bound rises only where something was sent, so those ticks stand for all. */
  private boolean fittedThroughout(long from, long to, long room, long[] asking) {
    boolean fitted = period.mostTaken(from, from) <= room;
    int found = Arrays.binarySearch(asking, from);
    for (int i = found < 0 ? -found - 1 : found;
        fitted && i < asking.length && asking[i] <= to;
        i++) {
      fitted = period.mostTaken(asking[i], asking[i]) <= room;
    }
    return fitted;
  }

  private void countUnspent(int seconds) {
    period.evidence.readings.stream()
        .max(Comparator.comparingLong(PeriodEvidence.Reading::from))
        .ifPresent(last -> tally.unspent += Math.max(0, last.limit() - last.used() - last.held()));
    for (int second = 0; second < seconds; second++) {
      long tick = settings.tick(TimeUnit.SECONDS.toNanos(second + 1L));
      tally.addUnspent(
          second, Math.max(0, period.leastLimit(tick, tick) - period.knownTaken(tick)));
    }
  }
}
