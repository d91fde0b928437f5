package io.tallyhall.audit.keys;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.keys.Reports.Shown;
import org.jspecify.annotations.Nullable;

/** A key's totals never fall, are ones that were reported, and are billed once. */
record ReportRules(KeyOutcome key, Reports reports) {
  void check() {
    Shown lower = null;
    for (Shown each : reports.shown) {
      totalsAreTheHighestSoFar(each);
      if (each.billed()) {
        billsAgree(lower, each);
        lower = each;
      } else {
        key.require(key.ending != HoldState.EXPIRED, Promise.P2, "an expiry lost its totals");
      }
    }
  }

  private void totalsAreTheHighestSoFar(Shown shown) {
    Exchange attempt = shown.attempt();
    Amounts least =
        reports
            .mostShown(earlier -> earlier.attempt().end() < attempt.start())
            .atLeast(attempt.decide().amounts());
    key.require(least.beyond(shown.totals()).isZero(), Promise.P2, attempt);
    Amounts most =
        reports
            .mostAsked(other -> other.start() <= attempt.end())
            .atLeast(attempt.op() == Op.REPORT ? attempt.decide().amounts() : Amounts.NONE);
    key.require(shown.totals().beyond(most).isZero(), Promise.P1, attempt);
  }

  /** {@code lower} is the answer before it, by their totals. */
  private void billsAgree(@Nullable Shown lower, Shown shown) {
    Long addedAtMs = shown.addedAtMs();
    if (addedAtMs != null && addedAtMs != 0) {
      key.require(
          key.settings.earliestAt(addedAtMs) <= shown.attempt().end()
              && (key.decidedAtMs == null || key.decidedAtMs <= addedAtMs),
          Promise.P9,
          shown.attempt());
    }
    if (lower != null) {
      key.require(lower.totals().beyond(shown.totals()).isZero(), Promise.P1, shown.attempt());
    }
    for (Shown other : reports.shown) {
      if (other.billed() && !other.equals(shown) && other.totals().equals(shown.totals())) {
        key.require(
            agree(other.shortfall(), shown.shortfall())
                && agree(other.addedAtMs(), addedAtMs)
                && !(isFirstCommit(other) && isFirstCommit(shown)),
            Promise.P1,
            "the same totals were billed twice");
      }
    }
  }

  private static boolean agree(@Nullable Object one, @Nullable Object other) {
    return one == null || other == null || one.equals(other);
  }

  private static boolean isFirstCommit(Shown shown) {
    return shown.attempt().answer() instanceof Answer.Committed it && !it.replayed();
  }

  /** For a commit or a report that was not turned away. */
  boolean fits(Exchange attempt) {
    boolean isReport = attempt.op() == Op.REPORT;
    return switch (attempt.status()) {
      case REPORTED -> isReport && !attempt.decide().isFinal() && growthFits(attempt);
      case COMMITTED -> !isReport || attempt.decide().isFinal();
      case EXPIRED -> !isReport && !reports.hadAReportBefore(attempt.start());
      case MISMATCH ->
          !namesItsMeters(attempt) || (!isReport && !reports.hadAReportBefore(attempt.start()));
      case CONFLICT ->
          key.ending == HoldState.RELEASED
              || (key.ending == HoldState.EXPIRED
                  && key.firstStart(it -> it.op() == Op.RELEASE) <= attempt.end()
                  && reports.mostShown(Shown::billed).isZero());
      case NO_LIMIT -> key.surelyOpenUntil() <= attempt.end();
      default -> throw new AssertionError(attempt);
    };
  }

  static boolean judges(Exchange attempt) {
    Status status = attempt.status();
    return (attempt.op() == Op.REPORT || attempt.op() == Op.COMMIT)
        && (status == Status.REPORTED
            || status == Status.COMMITTED
            || status == Status.EXPIRED
            || status == Status.MISMATCH
            || status == Status.CONFLICT
            || status == Status.NO_LIMIT);
  }

  private boolean namesItsMeters(Exchange attempt) {
    Amounts amounts = attempt.decide().amounts();
    return amounts.isEmpty()
        || amounts
            .toMap()
            .keySet()
            .equals(requireNonNull(key.admission).amounts().toMap().keySet());
  }

  /** An open hold that is known to be large enough has grown, and one that has ended has not. */
  private boolean growthFits(Exchange attempt) {
    var answer = (Answer.Reported) requireNonNull(attempt.answer());
    Amounts wanted = attempt.decide().growTo();
    Boolean grown = answer.grown();
    if (grown == null || wanted.isEmpty()) {
      return grown == null && wanted.isEmpty();
    } else if (answer.hold().state() != HoldState.OPEN) {
      return !grown;
    }
    return grown || !wanted.beyond(reports.sureSize(attempt.start())).isZero();
  }

  /** A commit or final report came in time, or the hold ran out after a report. */
  boolean mayHaveBeenCommitted() {
    long askedAt = key.firstStart(KeyOutcome::commits);
    return askedAt <= Math.min(key.endingSeenAt, key.latestExpiry(askedAt))
        || (key.firstStart(attempt -> attempt.op() == Op.REPORT) <= key.endingSeenAt
            && key.earliestExpiry() <= key.endingSeenAt);
  }
}
