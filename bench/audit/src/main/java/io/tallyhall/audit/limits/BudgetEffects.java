package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.Reports;
import io.tallyhall.audit.limits.FactLog.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Turns one thread's finished keys and checks into facts about the limits that applied to them. */
public final class BudgetEffects {
  /** Work that fell short on a meter with several limits. The answer does not say on which. */
  record Shortfall(
      AuditedWorkspace workspace,
      List<AuditedLimit> limits,
      long amount,
      long decidedAtMs,
      long askedAt,
      long decisionSeenAt,
      long from,
      long to) {}

  /** Work that came while a limit was being replaced, and so is on the old one or the new one. */
  record WorkUnderName(
      AuditedWorkspace workspace, String limitName, long amount, long decidedAtMs, long seenAt) {}

  /** An open hold was refused that much more of each limit. The answer does not say by which. */
  record RefusedGrowth(
      AuditedWorkspace workspace,
      List<AuditedLimit> limits,
      Amounts more,
      long heldAtMs,
      long from,
      long to) {}

  final FactLog facts = new FactLog();
  final List<Shortfall> shortfalls = new ArrayList<>();
  final List<RefusedGrowth> refusedGrowths = new ArrayList<>();
  final List<WorkUnderName> workUnderNames = new ArrayList<>();

  private final AuditSettings settings;
  private final Findings findings;

  /** The limits that may have applied to the meter at hand. Reused, to spare an allocation. */
  private final List<AuditedLimit> applying = new ArrayList<>();

  public BudgetEffects(AuditSettings settings, Findings findings) {
    this.settings = settings;
    this.findings = findings;
  }

  /** Notes what an allowed or denied key did, as far as that is known. */
  public void decided(AuditedWorkspace whole, KeyOutcome key) {
    AuditedWorkspace workspace = key.admission == null ? whole : whole.metBy(key.admission.party());
    if (key.decision == Status.ALLOWED && key.admission != null && key.decidedAtMs != null) {
      for (int i = 0; i < key.admission.amounts().size(); i++) {
        String meter = key.admission.amounts().meter(i);
        if (key.reports == null) {
          took(workspace, key, meter, key.decidedAtMs);
        } else {
          new ReportEffects(this, workspace, key, key.reports, meter, key.decidedAtMs).note();
        }
      }
      if (key.reports != null) {
        for (Exchange attempt : key.attempts) {
          if (Reports.isRefusedGrowth(attempt)) {
            refusedGrowth(workspace, key, key.reports, key.decidedAtMs, attempt);
          }
        }
      }
    } else if (key.decision == Status.DENIED) {
      for (Exchange attempt : key.attempts) {
        if (attempt.answer() instanceof Answer.Denied denied) {
          long from = Math.min(key.askedAt, attempt.start());
          denied(workspace, attempt.decide().amounts(), denied, from, key.decisionSeenAt);
          return;
        }
      }
    }
  }

  /** Widens the bounds by what a key's unanswered attempts may have done. */
  public void inDoubt(AuditedWorkspace whole, KeyOutcome key) {
    if (key.admission == null || key.askedAt == NEVER) {
      return;
    }
    AuditedWorkspace workspace = whole.metBy(key.admission.party());
    if (key.decidedAtMs == null) {
      anyPeriod(Kind.IN_DOUBT, workspace, key.admission.amounts(), 0, -NEVER);
    }
    if (key.reports != null) {
      Amounts most = key.reports.mostAsked(_ -> key.decidedAtMs == null);
      anyPeriod(Kind.IN_DOUBT, workspace, most, 0, -NEVER);
    } else if (key.commitAskedAt != NEVER) {
      anyPeriod(Kind.IN_DOUBT, workspace, key.reported(), 0, -NEVER);
    }
  }

  /** Notes usage that was acknowledged before the audit began. */
  public void spentBefore(
      AuditedWorkspace workspace, Amounts amounts, long decidedAtMs, long heardAt) {
    anyPeriod(Kind.CHARGED, workspace.metBy(Party.NONE), amounts, decidedAtMs, heardAt);
  }

  /** Notes the answer to a {@code check}. */
  public void checked(
      AuditedWorkspace workspace, Amounts amounts, Answer answer, long from, long to) {
    if (answer instanceof Answer.Denied denied) {
      denied(workspace, amounts, denied, from, to);
    } else if (answer instanceof Answer.Allowed allowed) {
      if (!settings.mayBeStampedBetween(allowed.decidedAtMs(), from, to)) {
        report(Promise.P9, workspace, allowed + " is not of when the check was made");
      }
      for (AuditedLimit limit : workspace.limits) {
        if (limit.changes().mustExist(from, to)) {
          long amount = amounts.get(limit.spec().meter());
          note(Kind.FITTED, workspace, limit, true, amount, allowed.decidedAtMs(), from, to);
        }
      }
    } else if (answer.status() == Status.NO_LIMIT) {
      noLimit(workspace, amounts, answer, from, to);
    }
  }

  public void noLimit(
      AuditedWorkspace workspace, Amounts amounts, Answer answer, long from, long to) {
    String named = ((Answer.Refused) answer).meter();
    for (String meter : named == null ? amounts.toMap().keySet() : Set.of(named)) {
      if (workspace.limits.stream()
          .noneMatch(
              limit ->
                  limit.spec().meter().equals(meter)
                      && workspace.nameMustExist(limit.name(), from, to))) {
        return;
      }
    }
    report(
        Promise.P2,
        workspace,
        "no_limit at %d ns for %s, all of which had limits".formatted(from, amounts));
  }

  /**
   * Whether a key that was allowed on these limits in that interval was surely charged to this one.
   */
  static boolean surelyApplied(
      AuditedLimit limit, List<AuditedLimit> applying, long from, long to) {
    return applying.size() == 1 || limit.changes().mustExist(from, to);
  }

  private void took(AuditedWorkspace workspace, KeyOutcome key, String meter, long atMs) {
    long asked = key.askedAt;
    long seen = key.decisionSeenAt;
    applying.clear();
    for (AuditedLimit limit : workspace.limits) {
      if (limit.spec().meter().equals(meter) && limit.changes().mayExist(asked, seen)) {
        applying.add(limit);
      }
    }
    if (applying.isEmpty()) {
      report(Promise.P5, workspace, "allowed on " + meter + ", which no limit caps" + key);
    }
    long amount = requireNonNull(key.admission).amounts().get(meter);
    long held = key.isHold() ? amount : 0;
    long work = key.isHold() && key.committed == null ? 0 : key.reported().get(meter);
    long used = key.committed == null ? work : key.committed.get(meter);
    long within = Math.min(used, held);
    long from = key.isHold() ? key.commitAskedAt : asked;
    long to = key.isHold() ? key.endingSeenAt : seen;
    for (int i = 0; i < applying.size(); i++) {
      AuditedLimit limit = applying.get(i);
      boolean sure = surelyApplied(limit, applying, asked, seen);
      note(Kind.RESERVED, workspace, limit, sure, held, atMs, asked, seen);
      note(Kind.COMMITTED, workspace, limit, sure, within, atMs, from, to);
      note(Kind.CHARGED, workspace, limit, sure, used - within, atMs, from, to);
      if (held > within) {
        // Lower bounds count the hold only once it was seen, so they free it no sooner either.
        long freedFrom = Math.max(key.surelyOpenUntil(), seen);
        note(
            Kind.FREED,
            workspace,
            limit,
            sure,
            held - within,
            atMs,
            freedFrom,
            key.possiblyOpenUntil());
        if (sure && settings.tickNanos() == 1) {
          note(Kind.HELD_UNTIL_FREED, workspace, limit, true, held - within, atMs, seen, freedFrom);
        }
      }
      if (work > used && applying.size() == 1) {
        note(Kind.OVERAGE, workspace, limit, true, work - used, atMs, from, to);
        note(Kind.FELL_SHORT, workspace, limit, true, work - used, atMs, from, to);
      } else {
        note(Kind.USED_OR_OVERAGE, workspace, limit, sure, work - used, atMs, from, to);
      }
      if (!sure && limit.spec().keepsWork() && isLastOfReplacement(workspace, limit, asked, seen)) {
        workUnderNames.add(new WorkUnderName(workspace, limit.name(), work, atMs, to));
      }
    }
    if (work > used && applying.size() > 1) {
      shortfalls.add(
          new Shortfall(
              workspace,
              applying.stream().filter(it -> !it.spec().isConcurrent()).toList(),
              work - used,
              atMs,
              asked,
              seen,
              from,
              to));
    }
  }

  private boolean isLastOfReplacement(
      AuditedWorkspace workspace, AuditedLimit limit, long from, long to) {
    List<AuditedLimit> namesakes = workspace.named(limit.name());
    return namesakes.getLast().index() == limit.index()
        && applying.containsAll(namesakes)
        && workspace.nameMustExist(limit.name(), from, to);
  }

  private void denied(
      AuditedWorkspace workspace, Amounts amounts, Answer.Denied denied, long from, long to) {
    AuditedLimit limit = workspace.named(denied.limit(), denied.resetsAtMs());
    if (limit == null || !limit.changes().mayExist(from, to)) {
      report(Promise.P8, workspace, denied + " names no limit that existed");
    } else if (denied.resetsAtMs() != limit.periodAt(denied.decidedAtMs()).endMs()) {
      report(Promise.P8, workspace, denied + " has the resets_at of another period");
    } else if (limit.isFollowed()
        && !denied.equals(denied.naming(null, null).of(limit.party(), limit.spec().per()))) {
      report(Promise.P8, workspace, denied + " does not name " + limit.party());
    } else if (amounts.get(limit.spec().meter()) == 0) {
      report(
          Promise.P8, workspace, denied + " names a limit that " + amounts + " takes nothing from");
    } else {
      note(
          Kind.DENIED,
          workspace,
          limit,
          true,
          amounts.get(limit.spec().meter()),
          denied.decidedAtMs(),
          from,
          to);
    }
  }

  /**
   * A limit that was put since the hold, or a meter left without one, is reason enough to refuse.
   */
  private void refusedGrowth(
      AuditedWorkspace workspace, KeyOutcome key, Reports reports, long heldAtMs, Exchange report) {
    long from = firstAttemptAt(key, report);
    Amounts size = reports.sureSize(from);
    List<AuditedLimit> limits = new ArrayList<>();
    for (AuditedLimit limit : workspace.limits) {
      SentChanges changes = limit.changes();
      if (!size.toMap().containsKey(limit.spec().meter())) {
        continue;
      }
      if (changes.mayExist(from, report.end())
          && !changes.mustExist(key.askedAt, key.decisionSeenAt)) {
        return;
      } else if (changes.mayExist(key.askedAt, key.decisionSeenAt)) {
        limits.add(limit);
      }
    }
    for (String meter : size.toMap().keySet()) {
      if (limits.stream()
          .filter(limit -> limit.spec().meter().equals(meter))
          .noneMatch(limit -> limit.changes().mustExist(from, report.end()))) {
        return;
      }
    }
    Amounts more = report.decide().growTo().beyond(size);
    refusedGrowths.add(new RefusedGrowth(workspace, limits, more, heldAtMs, from, report.end()));
  }

  /** A refusal binds all attempts of a numbered call, so an earlier one may have met it. */
  private static long firstAttemptAt(KeyOutcome key, Exchange report) {
    long first = report.start();
    for (Exchange other : key.attempts) {
      if (report.decide().number() != 0
          && other.request() instanceof Request.Decide call
          && call.number() == report.decide().number()) {
        first = Math.min(first, other.start());
      }
    }
    return first;
  }

  private void anyPeriod(
      Kind kind, AuditedWorkspace workspace, Amounts amounts, long decidedAtMs, long to) {
    for (AuditedLimit limit : workspace.limits) {
      note(
          kind, workspace, limit, true, amounts.get(limit.spec().meter()), decidedAtMs, -NEVER, to);
    }
  }

  void note(
      Kind kind,
      AuditedWorkspace workspace,
      AuditedLimit limit,
      boolean sure,
      long amount,
      long decidedAtMs,
      long from,
      long to) {
    if (amount <= 0 || !limit.isFollowed()) {
      return;
    }
    if (limit.spec().keepsWork() || !kind.isWork()) {
      facts.append(kind, workspace.id, limit.index(), sure, amount, decidedAtMs, from, to);
    } else if (limit.spec().sliding()) {
      // Work that did not fit may pass the limit, so it counts in upper bounds only.
      boolean fitted = sure && (kind == Kind.CHARGED || kind == Kind.COMMITTED);
      long window = limit.spec().windowMs() * AuditSettings.MILLI;
      long slack = settings.expirySlackNanos();
      facts.append(kind, workspace.id, limit.index(), fitted, amount, decidedAtMs, from, to);
      facts.append(
          Kind.LAPSED,
          workspace.id,
          limit.index(),
          fitted,
          amount,
          decidedAtMs,
          from + Math.max(0, window - slack),
          Math.min(NEVER, to + window + window / 10 + slack));
    } else if (kind == Kind.COMMITTED) {
      facts.append(Kind.FREED, workspace.id, limit.index(), sure, amount, decidedAtMs, from, to);
    }
  }

  void report(Promise promise, AuditedWorkspace workspace, String detail) {
    findings.report(promise, workspace.name(), detail);
  }
}
