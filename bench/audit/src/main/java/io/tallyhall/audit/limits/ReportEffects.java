package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.HoldState;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.Reports;
import io.tallyhall.audit.keys.Reports.Shown;
import io.tallyhall.audit.limits.FactLog.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The facts that one meter of a reported key leaves: its hold and growth, the work that was billed
 * with the hold's end, and each later bill. Answers show only totals, so where one was lost the
 * bounds between those bills are widened.
 */
record ReportEffects(
    BudgetEffects effects,
    AuditedWorkspace workspace,
    KeyOutcome key,
    Reports reports,
    String meter,
    long heldAtMs) {
  /** Limits that may have applied between two instants. */
  private record Applying(List<AuditedLimit> limits, long from, long to) {
    boolean surely(AuditedLimit limit) {
      return BudgetEffects.surelyApplied(limit, limits, from, to);
    }
  }

  void note() {
    long least = reports.leastCommitted().get(meter);
    long most = reports.mostCommitted().get(meter);
    noteHold(least, most);
    long billed = most;
    long unplaced = most - least;
    long billedAtMs = heldAtMs;
    for (Shown bill : reports.shown) {
      Long addedAtMs = bill.addedAtMs();
      if (addedAtMs != null && addedAtMs != 0) {
        long total = bill.totals().get(meter);
        noteLate(billed - unplaced, billed, total, billedAtMs, addedAtMs);
        billed = total;
        unplaced = 0;
        billedAtMs = addedAtMs;
      }
    }
    long inDoubt = reports.mostAsked(reports::isInDoubt).get(meter) - (billed - unplaced);
    if (key.ending != HoldState.RELEASED && !wasRuledOut(billed - unplaced)) {
      for (AuditedLimit limit : applying(-NEVER, NEVER).limits) {
        effects.note(Kind.IN_DOUBT, workspace, limit, true, inDoubt, 0, -NEVER, NEVER);
      }
    }
  }

  /** Whether an answer after every attempt in doubt showed that no more than this was billed. */
  private boolean wasRuledOut(long billed) {
    long doubtEnds =
        key.attempts.stream()
            .filter(reports::isInDoubt)
            .mapToLong(Exchange::end)
            .reduce(0, Math::max);
    return key.settings.singleDelivery()
        && reports.shown.stream()
            .anyMatch(
                it ->
                    it.billed()
                        && it.attempt().start() > doubtEnds
                        && it.totals().get(meter) <= billed);
  }

  /** Between {@code least} and {@code most} was billed with its end. */
  private void noteHold(long least, long most) {
    Applying applying = applying(key.askedAt, key.decisionSeenAt);
    requireSome(applying);
    long reserved = requireNonNull(key.admission).amounts().get(meter);
    long size = reports.sureSize(NEVER).get(meter);
    long mostSize = reports.mostSize().get(meter);
    long within = Math.min(least, size);
    long endsFrom = key.surelyOpenUntil();
    long endedBy = key.possiblyOpenUntil();
    for (AuditedLimit limit : applying.limits) {
      boolean sure = applying.surely(limit);
      note(Kind.RESERVED, limit, sure, reserved, key.askedAt, key.decisionSeenAt);
      long heldBy = noteGrowth(limit, sure, reserved);
      note(Kind.COMMITTED, limit, sure, within, endsFrom, endedBy);
      // Lower bounds count the hold only once it was seen, so they free it no sooner either.
      note(Kind.FREED, limit, sure, size - within, Math.max(endsFrom, heldBy), endedBy);
      note(Kind.RESERVED, limit, false, mostSize - size, growsFrom(size), growsFrom(size));
      note(Kind.FREED, limit, false, mostSize - size, endsFrom, endedBy);
      note(Kind.USED_OR_OVERAGE, limit, false, most - least, endsFrom, key.endingSeenAt);
    }
    // What a growth in doubt may have covered needed no room when the hold ended.
    long covered = Math.max(within, Math.min(least, mostSize));
    for (AuditedLimit limit : applying.limits) {
      note(
          Kind.USED_OR_OVERAGE,
          limit,
          applying.surely(limit),
          covered - within,
          endsFrom,
          key.endingSeenAt);
    }
    noteWork(applying, covered, least, heldAtMs, endsFrom, key.endingSeenAt);
  }

  /** Returns when the hold was known to have its final size. */
  private long noteGrowth(AuditedLimit limit, boolean sure, long reserved) {
    long size = reserved;
    long seenAt = key.decisionSeenAt;
    while (size < reports.sureSize(NEVER).get(meter)) {
      long before = size;
      Exchange next =
          key.attempts.stream()
              .filter(it -> Reports.hasGrown(it) && it.decide().growTo().get(meter) > before)
              .min(Comparator.comparingLong(Exchange::end))
              .orElseThrow();
      size = next.decide().growTo().get(meter);
      seenAt = Math.max(seenAt, next.end());
      note(Kind.RESERVED, limit, sure, size - before, growsFrom(before), next.end());
    }
    return seenAt;
  }

  private long growsFrom(long size) {
    return firstStart(it -> reports.mayHaveGrown(it) && it.decide().growTo().get(meter) > size);
  }

  /**
   * The totals rose to {@code total} after the hold, from {@code most}, or from as little as {@code
   * least}. The last of that was billed at {@code lastMs}, and none before {@code firstMs}.
   */
  private void noteLate(long least, long most, long total, long firstMs, long lastMs) {
    if (total <= least) {
      return;
    }
    Predicate<Exchange> raises = it -> reports.askedBy(it).get(meter) > least;
    long from =
        Math.max(
            firstStart(it -> reports.mayHaveCounted(it) && raises.test(it)), key.surelyOpenUntil());
    long to =
        reports.shown.stream()
            .filter(it -> it.billed() && it.totals().get(meter) >= total)
            .mapToLong(it -> it.attempt().end())
            .reduce(NEVER, Math::min);
    boolean hidden = firstStart(it -> reports.isInDoubt(it) && raises.test(it)) <= to;
    long earliestMs =
        hidden ? Math.clamp(earliestStampMs(from), Math.min(firstMs, lastMs), lastMs) : lastMs;
    Applying applying = applying(from, to);
    if (total > most) {
      requireSome(applying);
    }
    if (applying.limits.stream().allMatch(it -> it.periodAt(lastMs).contains(earliestMs))) {
      noteWork(applying, most, total, lastMs, from, to);
      applying.limits.forEach(limit -> noteMaybe(limit, most - least, lastMs, from, to));
      return;
    }
    for (AuditedLimit limit : applying.limits) {
      long startMs = limit.periodAt(lastMs).startMs();
      if (earliestMs < startMs && !limit.periodAt(startMs - 1).contains(earliestMs)) {
        effects.note(Kind.IN_DOUBT, workspace, limit, true, total - least, 0, -NEVER, NEVER);
      } else {
        noteMaybe(limit, total - least, lastMs, from, to);
        noteMaybe(limit, earliestMs < startMs ? total - least : 0, earliestMs, from, to);
      }
    }
  }

  private long earliestStampMs(long instant) {
    return key.settings.comparesStamps() ? (instant - key.settings.stampErrorNanos()) / MILLI : 0;
  }

  /** The work that took the billed totals from {@code first} to {@code last}. */
  private void noteWork(Applying applying, long first, long last, long atMs, long from, long to) {
    if (last <= first) {
      return;
    }
    long mostShort = Math.min(last - first, mostShortfall(last) - leastShortfall(first));
    long leastShort = Math.max(0, leastShortfall(last) - mostShortfall(first));
    boolean exact = leastShort == mostShort && applying.limits.size() == 1;
    for (AuditedLimit limit : applying.limits) {
      boolean sure = applying.surely(limit);
      effects.note(Kind.CHARGED, workspace, limit, sure, last - first - mostShort, atMs, from, to);
      effects.note(
          exact ? Kind.OVERAGE : Kind.USED_OR_OVERAGE,
          workspace,
          limit,
          sure,
          mostShort,
          atMs,
          from,
          to);
      effects.note(Kind.FELL_SHORT, workspace, limit, true, exact ? mostShort : 0, atMs, from, to);
    }
  }

  /** Of the first {@code billed} of the key's work. */
  private long leastShortfall(long billed) {
    long least = 0;
    for (Shown each : reports.shown) {
      if (each.shortfall() != null) {
        long later = Math.max(0, each.totals().get(meter) - billed);
        least = Math.max(least, each.shortfall().get(meter) - later);
      }
    }
    return least;
  }

  private long mostShortfall(long billed) {
    long covered =
        Math.min(reports.leastCommitted().get(meter), reports.sureSize(NEVER).get(meter));
    long most = Math.max(0, billed - covered);
    for (Shown each : reports.shown) {
      if (each.shortfall() != null) {
        long since = Math.max(0, billed - each.totals().get(meter));
        most = Math.min(most, each.shortfall().get(meter) + since);
      }
    }
    return most;
  }

  private Applying applying(long from, long to) {
    return new Applying(
        workspace.limits.stream()
            .filter(it -> it.spec().meter().equals(meter) && it.changes().mayExist(from, to))
            .toList(),
        from,
        to);
  }

  private void requireSome(Applying applying) {
    if (applying.limits.isEmpty()) {
      effects.report(Promise.P5, workspace, "billed on " + meter + ", which no limit caps" + key);
    }
  }

  private long firstStart(Predicate<Exchange> kind) {
    return key.attempts.stream().filter(kind).mapToLong(Exchange::start).reduce(NEVER, Math::min);
  }

  private void note(Kind kind, AuditedLimit limit, boolean sure, long amount, long from, long to) {
    effects.note(kind, workspace, limit, sure, amount, heldAtMs, from, to);
  }

  private void noteMaybe(AuditedLimit limit, long amount, long atMs, long from, long to) {
    effects.note(Kind.USED_OR_OVERAGE, workspace, limit, false, amount, atMs, from, to);
  }
}
