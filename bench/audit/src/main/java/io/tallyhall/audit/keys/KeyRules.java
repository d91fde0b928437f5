package io.tallyhall.audit.keys;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Finding;
import io.tallyhall.audit.history.Promise;
import org.jspecify.annotations.Nullable;

/** P1 to P4 and P6: a key has one decision, an attempt caused it, and every answer agrees. */
public final class KeyRules {
  private static final long RETENTION_MS = 24 * 3_600_000;

  private final KeyOutcome key;

  private KeyRules(KeyOutcome key) {
    this.key = key;
  }

  /** The first rule that the key or its hold breaks, or null. */
  public static @Nullable Finding check(KeyOutcome key) {
    try {
      KeyRules rules = new KeyRules(key);
      rules.answersAgree();
      rules.decisionHasACause();
      for (int i = 0; i < key.attempts.size(); i++) {
        rules.answerFitsItsRequest(key.attempts.get(i));
      }
      if (key.isHold()) {
        HoldRules.check(key);
      }
      if (key.reports != null) {
        new ReportRules(key, key.reports).check();
      }
      return null;
    } catch (BrokenKeyRule broken) {
      return new Finding(
          broken.promise,
          key.attempts.getFirst().decide().workspace(),
          requireNonNull(broken.getMessage()));
    }
  }

  /** Judges the answer to a resend of a charge that was allowed before the audit began. */
  public static @Nullable Finding checkOldCharge(String workspace, String key, Answer answer) {
    if (answer instanceof Answer.Allowed allowed) {
      return allowed.replayed()
          ? null
          : new Finding(Promise.P1, workspace, "old key " + key + " was charged again");
    }
    return answer instanceof Answer.Retry
        ? null
        : new Finding(Promise.P3, workspace, "old key " + key + " was allowed, but got " + answer);
  }

  private void answersAgree() {
    int firstDecisions = 0;
    int firstCommits = 0;
    Answer.Denied denial = null;
    Promise once = key.decision == Status.ALLOWED ? Promise.P1 : Promise.P3;
    for (int i = 0; i < key.attempts.size(); i++) {
      Exchange attempt = key.attempts.get(i);
      Status decision = Revealed.decision(attempt);
      boolean voided = decision == Status.VOIDED || key.decision == Status.VOIDED;
      agree(decision, key.decision, voided ? Promise.P4 : Promise.P3, "one key has two decisions");
      agree(Revealed.decidedAtMs(attempt), key.decidedAtMs, once, "one key has two decision times");
      agree(key.endingShownBy(attempt), key.ending, Promise.P2, "one hold has two endings");
      agree(key.committedShownBy(attempt), key.committed, Promise.P1, "one key has two commits");
      int first = Revealed.isReplay(attempt) ? 0 : 1;
      if (attempt.status() == Status.COMMITTED) {
        firstCommits += key.reports == null ? first : 0;
      } else if (attempt.status() == Status.ALLOWED || attempt.status() == Status.DENIED) {
        firstDecisions += first;
        key.require(
            first == 0 || !attempt.decide().finishOnly(),
            Promise.P4,
            "a finish-only resend decided");
      }
      if (attempt.answer() instanceof Answer.Denied denied) {
        key.require(
            denial == null
                || (denial.limit().equals(denied.limit())
                    && denial.resetsAtMs() == denied.resetsAtMs()),
            Promise.P3,
            "a replayed denial differs from the original");
        denial = denied;
      }
    }
    key.require(
        firstDecisions <= 1 && firstCommits <= 1, once, "two answers claim to be the first");
  }

  private void agree(
      @Nullable Object seen, @Nullable Object known, Promise promise, String complaint) {
    key.require(seen == null || seen.equals(known), promise, complaint);
  }

  private void decisionHasACause() {
    if (key.decision == null) {
      return;
    }
    if (key.askedAt > key.decisionSeenAt) {
      Promise promise =
          key.decision == Status.VOIDED
              ? Promise.P3
              : key.attempts.stream().anyMatch(KeyOutcome::isPlain) ? Promise.P6 : Promise.P4;
      key.require(false, promise, "no attempt can have made this decision");
    }
    key.require(
        key.decidedAtMs == null
            || key.settings.mayBeStampedBetween(key.decidedAtMs, key.askedAt, key.decisionSeenAt),
        Promise.P9,
        "decided_at is not when the decision was made");
  }

  private void answerFitsItsRequest(Exchange attempt) {
    if (key.reports != null && ReportRules.judges(attempt)) {
      key.require(new ReportRules(key, key.reports).fits(attempt), Promise.P3, attempt);
      return;
    }
    Op op = attempt.op();
    boolean needsHold = op == Op.COMMIT || op == Op.EXTEND || op == Op.REPORT;
    boolean clashes = clashes(attempt.decide());
    switch (attempt.status()) {
      case MOVING, BUSY, UNKNOWN -> {}
      case ALLOWED -> {
        key.require(op.admits() && !clashes, Promise.P1, attempt);
        key.require((Revealed.view(attempt) != null) == key.isHold(), Promise.P1, attempt);
      }
      case DENIED -> key.require(op.admits() && !clashes, Promise.P3, attempt);
      // A voided key has no amounts to clash with.
      case VOIDED -> key.require(KeyOutcome.usesAKey(op), Promise.P3, attempt);
      case COMMITTED -> {
        key.require(
            (op == Op.RECORD || (op == Op.COMMIT && key.isHold())) && !clashes,
            Promise.P3,
            attempt);
        Answer.Committed answer = (Answer.Committed) requireNonNull(attempt.answer());
        commitAddsUp(answer.amounts(), answer.shortfall());
      }
      case RELEASED -> {
        key.require(
            op == Op.RELEASE && (key.decision != Status.ALLOWED || key.isHold()),
            Promise.P3,
            attempt);
        key.require(key.ending != HoldState.COMMITTED, Promise.P2, attempt);
        key.require(
            key.reports == null || key.reports.mostShown(Reports.Shown::billed).isZero(),
            Promise.P2,
            attempt);
      }
      case EXTENDED -> key.require(op == Op.EXTEND && key.isHold(), Promise.P3, attempt);
      case EXPIRED -> key.require(needsHold && key.isHold(), Promise.P3, attempt);
      case CONFLICT -> key.require(conflicts(attempt), Promise.P3, attempt);
      case MISMATCH -> key.require(clashes, Promise.P3, attempt);
      case FOUND -> lookupShowsTheOutcome(attempt, (Answer.Found) requireNonNull(attempt.answer()));
      case NO_LIMIT ->
          key.require(
              (KeyOutcome.usesAKey(op) || op == Op.REPORT) && mayBeUnknown(attempt),
              Promise.P3,
              attempt);
      case NOT_FOUND ->
          key.require((needsHold || op == Op.LOOKUP) && mayBeUnknown(attempt), Promise.P2, attempt);
      case TOO_OLD -> {
        long oldFrom = key.settings.earliestAt(attempt.decide().firstSentAtMs() + RETENTION_MS);
        key.require(mayBeUnknown(attempt) && attempt.end() > oldFrom, Promise.P3, attempt);
      }
      default -> key.require(false, Promise.API, attempt);
    }
  }

  /** Whether the key was used with another call or other amounts. */
  private boolean clashes(Request.Decide request) {
    Request.Decide first = key.admission;
    return switch (request.op()) {
      case CHARGE, RESERVE, RECORD ->
          request.op() != requireNonNull(first).op()
              || !request.amounts().equals(first.amounts())
              || !request.party().equals(first.party());
      case COMMIT, RELEASE, EXTEND, REPORT ->
          (first != null && first.op() != Op.RESERVE)
              || (request.op() == Op.COMMIT
                  && !request.amounts().equals(requireNonNull(key.commit).amounts()));
      case CHECK, LOOKUP, REFUND -> false;
    };
  }

  private boolean conflicts(Exchange attempt) {
    boolean neverGranted = key.decision != Status.ALLOWED;
    String owner = attempt.decide().owner();
    return switch (attempt.op()) {
      case RESERVE ->
          Revealed.hold(attempt) == HoldState.OPEN
              && !clashes(attempt.decide())
              && key.firstStart(a -> a.op() == Op.RESERVE && !a.decide().owner().equals(owner))
                  <= attempt.end();
      case COMMIT, REPORT -> neverGranted || key.ending == HoldState.RELEASED;
      case RELEASE ->
          key.ending == HoldState.COMMITTED
              || (key.ending == HoldState.EXPIRED
                  && key.reports != null
                  && !key.reports.mostAsked(it -> it.start() <= attempt.end()).isZero());
      case EXTEND ->
          neverGranted || key.ending == HoldState.RELEASED || key.ending == HoldState.COMMITTED;
      default -> false;
    };
  }

  /** Nothing was acknowledged before the attempt began, or it may have been forgotten since. */
  private boolean mayBeUnknown(Exchange attempt) {
    long endedAt = key.isHold() ? Math.max(key.askedAt, key.surelyOpenUntil()) : key.askedAt;
    return attempt.start() <= key.decisionSeenAt || attempt.end() - endedAt > RETENTION_MS * MILLI;
  }

  private void lookupShowsTheOutcome(Exchange attempt, Answer.Found found) {
    key.require(
        attempt.op() == Op.LOOKUP
            && (key.decision == Status.VOIDED
                || (found.amounts().equals(requireNonNull(key.admission).amounts())
                    && found.party().equals(key.admission.party())))
            && (found.hold() != null) == key.isHold()
            && (key.decision == Status.DENIED
                ? found.limit() != null
                : found.limit() == null || !found.shortfall().isEmpty())
            && key.attempts.stream()
                .allMatch(
                    other ->
                        !(other.answer() instanceof Answer.Denied denied)
                            || denied.limit().equals(found.limit())),
        Promise.P3,
        attempt);
    if (key.reports != null) {
      key.require(
          found.committed().isEmpty()
              || Revealed.hold(attempt) == HoldState.COMMITTED
              || Revealed.hold(attempt) == HoldState.EXPIRED,
          Promise.P1,
          attempt);
    } else if (!found.committed().isEmpty()) {
      commitAddsUp(found.committed(), found.shortfall());
    }
  }

  private void commitAddsUp(Amounts committed, Amounts shortfall) {
    Amounts held = key.isRecord() ? Amounts.NONE : requireNonNull(key.admission).amounts();
    Amounts reported = key.reported();
    for (int i = 0; i < reported.size(); i++) {
      String meter = reported.meter(i);
      long charged = committed.get(meter);
      key.require(
          charged + shortfall.get(meter) == reported.value(i)
              && charged >= Math.min(reported.value(i), held.get(meter)),
          Promise.P1,
          "a commit does not add up");
    }
  }
}
