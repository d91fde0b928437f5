package io.tallyhall.simulation.backup;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static io.tallyhall.audit.history.AuditSettings.NEVER;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.Reports;
import io.tallyhall.simulation.load.Inquiry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A restored key on which reports were tried. Its work may lie in several periods. */
final class RestoredStream extends RestoredKey {
  private final long lostAt;

  /** The highest totals that were sent in time for the backup or the log. */
  private final Amounts mostAsked;

  /** The highest that were acknowledged before the backup began. */
  private final Amounts stored;

  private final Amounts mostSize;

  RestoredStream(KeyOutcome old, Request.Decide admission, Origin origin, long nowMs) {
    super(old, admission, origin, nowMs);
    lostAt = origin.log().lostAt();
    // With no answer to its reserve, the audit does not know that it is a hold.
    Reports reports = old.reports == null ? new Reports(old) : old.reports;
    mostAsked = reports.mostAsked(it -> it.start() < backup.copiedAt()).atLeast(loggedWork());
    stored = reports.mostShown(it -> it.attempt().end() < completeUntil);
    mostSize = reports.mostSize();
  }

  static boolean isOne(KeyOutcome key, Request.Decide admission) {
    return admission.op() == Op.RESERVE
        && key.attempts.stream().anyMatch(it -> it.op() == Op.REPORT);
  }

  @Override
  void checkHold(Answer.Found found, boolean holdsWereEnded, long untilMs) {
    Answer.HoldView hold = found.hold();
    if (hold == null) {
      require(!old.isHold(), "is no longer a hold");
      return;
    }
    HoldState state = hold.state();
    require(found.billed().beyond(mostAsked).isZero(), "has billed more than was reported");
    if (line != null && !salvaged) {
      require(line.amounts().beyond(found.billed()).isZero(), "has not billed its lines");
    }
    if (old.ending != null && old.endingSeenAt < completeUntil) {
      require(state == old.ending, "has lost the end of its hold");
    }
    if (state == HoldState.RELEASED) {
      require(
          releasedByALine || old.attempts.stream().anyMatch(this::mayHaveReleased),
          "was released by nobody");
    } else if (state != HoldState.OPEN) {
      require(stored.beyond(found.billed()).isZero(), "has lost its totals");
    }
  }

  private boolean mayHaveReleased(Exchange attempt) {
    return attempt.op() == Op.RELEASE && attempt.start() < backup.copiedAt();
  }

  /** Sends the totals that it was found with, and those that an open hold must have. */
  @Override
  void billAgain(Inquiry inquiry) {
    Answer.HoldView hold = found == null ? null : found.hold();
    if (found == null || hold == null || !remembered) {
      return;
    } else if (isOpen()) {
      // This would be the key's first report only if none was stored.
      if (!stored.isZero() && !salvaged) {
        inquiry.ask(
            report(stored.map((_, _) -> 0)),
            answer ->
                require(
                    answer instanceof Answer.Reported it && stored.beyond(it.amounts()).isZero(),
                    "has lost its totals: " + answer));
      }
    } else if (!found.billed().isZero()) {
      inquiry.ask(report(found.billed()).asFinal(), this::checkCommit);
    }
  }

  private Request.Decide report(Amounts totals) {
    return Request.Decide.report(admission.workspace(), admission.key(), totals, 1)
        .firstSentAt(admission.firstSentAtMs());
  }

  private boolean isOpen() {
    return found != null && found.hold() != null && found.hold().state() == HoldState.OPEN;
  }

  @Override
  boolean mayHaveBeenDecidedAt(long timeMs) {
    // A key with no line but late ones is restored at the first of those.
    return super.mayHaveBeenDecidedAt(timeMs)
        || (line != null
            && !wasDecidedBy(completeUntil)
            && mayHaveLateWork()
            && timeMs > line.timeMs());
  }

  @Override
  boolean mayBeHeldByItsLine(Amounts amounts) {
    return amounts.beyond(loggedWork()).isZero();
  }

  @Override
  boolean mayBeBilledByItsLine() {
    return line != null;
  }

  @Override
  @Nullable Long timeMs() {
    return old.decidedAtMs == null ? super.timeMs() : old.decidedAtMs;
  }

  @Override
  @Nullable Long lastTimeMs() {
    Long timeMs = timeMs();
    return timeMs == null || !mayHaveLateWork()
        ? timeMs
        : Long.valueOf(Math.max(timeMs, lastReportEnded() / MILLI + CallersLog.CLOCK_ERROR_MS));
  }

  @Override
  long admittedBy() {
    return mayHaveLateWork()
        ? Math.max(super.admittedBy(), lastReportEnded() + MILLI)
        : super.admittedBy();
  }

  private boolean mayHaveLateWork() {
    return old.attempts.stream().anyMatch(this::mayHaveBilledLate);
  }

  private boolean mayHaveBilledLate(Exchange attempt) {
    return (attempt.op() == Op.REPORT || attempt.op() == Op.COMMIT)
        && attempt.start() < Math.max(lostAt, backup.copiedAt())
        && !attempt.wasTurnedAway()
        && switch (attempt.answer()) {
          case Answer.Reported it -> it.decidedAtMs() != null;
          case Answer.Committed it -> it.decidedAtMs() != null;
          case Answer.Retry _ -> true;
          case null -> true;
          default -> false;
        };
  }

  /** Work in doubt may have been judged at any time until the backup. */
  private long lastReportEnded() {
    return old.attempts.stream()
        .filter(this::mayHaveBilledLate)
        .mapToLong(
            it ->
                it.answer() == null || it.answer() instanceof Answer.Retry
                    ? Math.max(it.start(), backup.copiedAt())
                    : it.end())
        .max()
        .orElse(-NEVER);
  }

  @Override
  Amounts leastWork() {
    if (found != null) {
      return found.billed();
    }
    return !remembered && old.ending != HoldState.RELEASED && wasDoneBy(completeUntil)
        ? stored.atLeast(loggedWork())
        : loggedWork();
  }

  @Override
  Amounts mostWork() {
    return isOpen() ? mostAsked : super.mostWork();
  }

  @Override
  Amounts oldWork() {
    return mostAsked;
  }

  @Override
  Amounts possibleOverage() {
    return mostWork();
  }

  @Override
  Amounts mostHeld() {
    return isOpen() ? mostSize : Amounts.NONE;
  }

  @Override
  boolean mayOverrunBetween(long fromMs, long toMs) {
    if (!isOpen() || mostAsked.beyond(admission.amounts()).isZero()) {
      return false;
    }
    long expiresAtMs = Objects.requireNonNull(Objects.requireNonNull(found).hold()).expiresAtMs();
    return fromMs - EXPIRY_SLACK_MS <= expiresAtMs && expiresAtMs <= toMs + EXPIRY_SLACK_MS;
  }
}
