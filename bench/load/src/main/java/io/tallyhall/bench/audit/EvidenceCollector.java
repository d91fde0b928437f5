package io.tallyhall.bench.audit;

import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.bench.audit.FactLog.Kind;
import io.tallyhall.bench.audit.Violation.Promise;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Sorts one limit's facts into periods. A limit that was never near its size and was read only at
 * the end needs nothing but totals, so a first pass over the facts decides whether to keep times.
 */
final class EvidenceCollector {
  final LimitEvidence evidence = new LimitEvidence();

  private final Account.Limit limit;
  private final AuditSettings settings;
  private long room;
  private boolean timed;
  private Period period = new Period(0, 0);
  private LimitEvidence.OfPeriod current = new LimitEvidence.OfPeriod();

  EvidenceCollector(Account account, Account.Limit limit, AuditSettings settings) {
    this.limit = limit;
    this.settings = settings;
    evidence.workspace = account.workspace();
    evidence.label = account.label;
    evidence.name = limit.name();
    evidence.sizes.addAll(limit.sizes());
    evidence.grants.addAll(limit.grants());
    room = limit.sizes().stream().mapToLong(size -> size.amount).min().orElse(0);
    timed = account.shared;
  }

  void preview(Kind kind, long amount) {
    if (!timed && kind != Kind.COMMITTED && kind != Kind.FREED) {
      room -= amount;
      timed = room < 0 || kind == Kind.DENIED;
    }
  }

  void keepTimes() {
    timed = true;
  }

  void add(Kind kind, long amount, long decidedAtMs, long from, long to) {
    if (kind == Kind.IN_DOUBT) {
      evidence.doubt(amount);
      return;
    }
    enter(decidedAtMs);
    long first = settings.tickNoLaterThan(timed ? from : -AuditSettings.NEVER);
    long last =
        settings.tickNoEarlierThan(timed || to == AuditSettings.NEVER ? to : -AuditSettings.NEVER);
    switch (kind) {
      case CHARGED -> {
        current.admitted.add(amount, first, last);
        current.used.add(amount, first, last);
      }
      case RESERVED -> current.admitted.add(amount, first, last);
      case COMMITTED -> current.used.add(amount, first, last);
      case FREED -> current.freed.add(amount, first, last);
      case OVERAGE -> current.overage.add(amount, first, last);
      case USED_OR_OVERAGE -> current.usedOrOverage.add(amount, first, last);
      case DENIED -> probe(current.denials, first, last, amount);
      case FITTED -> {
        if (timed) {
          probe(current.fits, first, last, amount);
        }
      }
      case IN_DOUBT -> throw new AssertionError(kind);
    }
  }

  void add(HistoryRecorder.Read read, Findings findings) {
    LimitUsage usage = read.usage();
    enter(usage.periodStartMs());
    if (limit.spec().period() != PeriodKind.LIFETIME
        && !period.equals(new Period(usage.periodStartMs(), usage.periodEndMs()))) {
      findings.report(Promise.API, evidence.workspace, usage + " should span " + period);
    }
    if (usage.used() < 0 || usage.held() < 0 || usage.overage() < 0 || usage.remaining() < 0) {
      findings.report(Promise.P5, evidence.workspace, "a read gave " + usage);
    }
    current.readings.add(
        new LimitEvidence.Reading(
            settings.tickNoLaterThan(read.from()),
            settings.tickNoEarlierThan(read.to()),
            read.current() ? usage.limit() : -1,
            usage.used(),
            usage.held(),
            usage.overage(),
            usage.closed()));
  }

  private void enter(long epochMs) {
    if (!period.contains(epochMs)) {
      period = Period.containing(limit.spec(), epochMs);
      current = evidence.period(period.startMs());
    }
  }

  private static void probe(LongArrayList probes, long first, long last, long amount) {
    probes.add(first);
    probes.add(last);
    probes.add(amount);
  }
}
