package io.tallyhall.audit.limits;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import java.util.List;

/**
 * A read of usage or of the limits, and the rules about it that need no sums.
 *
 * @param last whether it began after every key was answered
 */
public record WorkspaceRead(AuditedWorkspace workspace, Exchange read, boolean last) {
  private static final int PAST_PERIODS_KEPT = 40;

  /**
   * A read of a subject's usage is judged as one of a workspace that has only that subject's
   * limits.
   */
  public static WorkspaceRead of(
      AuditedWorkspace whole, Request request, Answer answer, long sentAt, long now, boolean last) {
    AuditedWorkspace view =
        request instanceof Request.ListLimits
            ? whole.asListed()
            : whole.readBy(request instanceof ReadSubject read ? read.party() : Party.NONE);
    Request asked =
        request instanceof ReadSubject read
            ? new Request.ReadUsage(read.workspace(), read.atMs())
            : request;
    return new WorkspaceRead(view, new Exchange(asked, sentAt).finish(answer, now), last);
  }

  /** Checks that it shows the limits that existed, in the right periods. */
  void check(AuditSettings settings, Findings findings) {
    for (String name : workspace.limitNames()) {
      switch (read.answer()) {
        case Answer.Usage usage -> {
          long live = rows(name).stream().filter(row -> !row.deleted()).count();
          // A limit that no longer keeps the period is left out, but only beside one that does.
          // That may be the one which it replaced.
          boolean leftOut =
              live == 0
                  && (!usage.limits().isEmpty()
                      || workspace.limitNames().stream()
                          .anyMatch(other -> mayAskWhileAbsent(other, settings)));
          boolean excused =
              (leftOut && mayAskOutsideKeptPeriods(name, settings))
                  || (live == 0 && mayAskWhileAbsent(name, settings));
          if (!excused) {
            checkCount(name, live, findings);
          }
          rows(name).forEach(row -> checkRow(row, settings, findings));
        }
        case Answer.Limits listed -> {
          List<Answer.Limit> found =
              listed.limits().stream().filter(one -> one.name().equals(name)).toList();
          checkCount(name, found.size(), findings);
          require(
              found.stream().allMatch(this::mayBeAsPut),
              Promise.P2,
              name + " is not as it was last put",
              findings);
        }
        case Answer.Refused refused -> {
          if (refused.status() != Status.INVALID || !mayAskOutsideKeptPeriods(name, settings)) {
            checkCount(name, 0, findings);
          }
        }
        case null, default -> {}
      }
    }
  }

  List<LimitUsage> rows(String name) {
    return read.answer() instanceof Answer.Usage usage
        ? usage.limits().stream().filter(row -> row.name().equals(name)).toList()
        : List.of();
  }

  AuditedLimit limitOf(LimitUsage row) {
    return requireNonNull(workspace.named(row.name(), row.periodStartMs()));
  }

  Request.ReadUsage request() {
    return (Request.ReadUsage) read.request();
  }

  private void checkCount(String name, long live, Findings findings) {
    require(
        live > 0 || !workspace.nameMustExist(name, read.start(), read.end()),
        Promise.P2,
        name + " is missing",
        findings);
    require(live <= 1, Promise.P2, name + " is there twice", findings);
  }

  private boolean mayAskOutsideKeptPeriods(String name, AuditSettings settings) {
    Long atMs = read.request() instanceof Request.ReadUsage usage ? usage.atMs() : null;
    for (AuditedLimit limit : workspace.named(name)) {
      if (atMs != null
          && limit.changes().mayExist(read.start(), read.end())
          && !limit.periodAt(atMs).isLifetime()) {
        long forgottenAtMs = atMs;
        for (int i = 0; i <= (limit.spec().isPooled() ? PAST_PERIODS_KEPT : 1); i++) {
          forgottenAtMs = limit.periodAt(forgottenAtMs).endMs();
        }
        if (settings.earliestAt(forgottenAtMs) <= read.end()
            || settings.latestAt(limit.periodAt(atMs).startMs()) > read.start()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mayAskWhileAbsent(String name, AuditSettings settings) {
    Long atMs = request().atMs();
    return atMs != null
        && workspace.named(name).stream()
            .filter(limit -> limit.changes().mayExist(read.start(), read.end()))
            .anyMatch(
                limit ->
                    limit.periodAt(atMs).isLifetime()
                        ? !limit.changes().wasPutBy(settings.earliestAt(atMs))
                        : mayBeAbsentIn(limit.periodAt(atMs), limit.changes(), settings));
  }

  private static boolean mayBeAbsentIn(
      AuditedPeriod period, SentChanges changes, AuditSettings settings) {
    long end = settings.earliestAt(period.endMs());
    return !changes.wasPutBy(end)
        || changes.mayBeDeletedThroughout(settings.latestAt(period.startMs()), end);
  }

  private boolean mayBeAsPut(Answer.Limit listed) {
    for (AuditedLimit limit : workspace.named(listed.name())) {
      for (SentChange change : limit.changes().all) {
        if (limit.spec().equals(listed.spec())
            && !change.deletes
            && change.amount == listed.size()
            && limit.changes().mayBeInForce(change, read.start(), read.end())) {
          return true;
        }
      }
    }
    return false;
  }

  private void checkRow(LimitUsage row, AuditSettings settings, Findings findings) {
    AuditedLimit limit = limitOf(row);
    long from = read.start();
    long to = read.end();
    require(
        row.deleted() ? !limit.changes().mustExist(from, to) : limit.changes().mayExist(from, to),
        Promise.P2,
        row.name() + (row.deleted() ? " is live" : " was deleted"),
        findings);
    require(
        row.used() >= 0 && row.held() >= 0 && row.overage() >= 0,
        Promise.P5,
        "a figure is negative",
        findings);
    require(
        row.used() + (limit.spec().soft() ? 0 : row.held()) <= row.limit(),
        Promise.P5,
        "used + held passes the limit",
        findings);

    AuditedPeriod period = limit.periodAt(row.periodStartMs());
    Long atMs = request().atMs();
    boolean isAskedFor =
        atMs != null
            ? period.contains(atMs)
            : settings.earliestAt(period.startMs()) <= to
                && from < settings.latestAt(period.endMs());
    require(
        isAskedFor
            && limit.startsPeriodAt(row.periodStartMs())
            && row.periodEndMs() == period.endMs(),
        Promise.P9,
        "the figures are of another period",
        findings);
    require(
        row.used() + row.held() + row.overage() > 0
            || limit.changes().all.stream()
                .anyMatch(change -> change.sentAt <= settings.latestAt(period.endMs())),
        Promise.P9,
        "a period that ended before its limit was put has a row",
        findings);
    require(
        !row.closed() || settings.earliestAt(period.endMs()) < to,
        Promise.P9,
        "a running period is final",
        findings);
  }

  private void require(boolean condition, Promise promise, String complaint, Findings findings) {
    if (!condition) {
      findings.report(promise, workspace.name(), complaint + "\n  " + read);
    }
  }
}
