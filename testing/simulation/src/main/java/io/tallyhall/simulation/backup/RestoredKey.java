package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One key of the old cluster's history, and what the restored cluster says of it. */
sealed class RestoredKey permits RestoredStream {
  /** The least retention, less the time that a restore and its check may take. */
  static final long REMEMBERED_MS = Duration.ofMinutes(23 * 60 + 30).toMillis();

  /** A stamp and a sweep may each be off by a second. */
  static final long EXPIRY_SLACK_MS = 2_000;

  final KeyOutcome old;
  final Request.Decide admission;
  final SavedBackup backup;
  final @Nullable WorkLine line;
  final boolean releasedByALine;
  final boolean salvaged;
  final long completeUntil;

  final boolean remembered;
  private final Position decidedAt;

  /** A hold that was open in an earlier image, and whose end usage may have with no record. */
  private final boolean endMayBeLost;

  Answer.@Nullable Found found;

  RestoredKey(KeyOutcome old, Request.Decide admission, Origin origin, long nowMs) {
    this.old = old;
    this.admission = admission;
    backup = origin.backup();
    line = origin.log().lineOf(old);
    releasedByALine = origin.log().hasReleaseOf(old);
    decidedAt = admission.position().movedBy(admission.party().offsetFrom(admission.position()));
    Bounds position = new Bounds(decidedAt, decidedAt);
    // A key that was never bound is voided at its own position.
    Bounds own =
        old.decision == Status.VOIDED
            ? new Bounds(admission.position(), admission.position())
            : position;
    salvaged = backup.isSalvaged(position) || backup.isSalvaged(own);
    completeUntil = Math.min(backup.completeUntil(position), backup.completeUntil(own));
    remembered = admission.firstSentAtMs() > nowMs - REMEMBERED_MS;
    endMayBeLost =
        old.isHold()
            && old.possiblyOpenUntil() >= completeUntil
            && (backup.isFromBeforeASplit(decidedAt)
                || (backup.isFromADamagedSurvivor(position)
                    && old.surelyOpenUntil() < backup.copiedAt()));
  }

  /** A resend must not be decided anew, whenever it comes. */
  void resendEarly(Inquiry inquiry, Runnable turnedAway) {
    inquiry.tryOnce(
        resend(),
        answer -> {
          require(!isNewDecision(answer), "was decided again during a restore: " + answer);
          if (answer.status() == Status.BUSY || answer.status() == Status.MOVING) {
            turnedAway.run();
          }
        });
  }

  /**
   * @param holdsWereEnded whether the restore said that some holds no longer fitted
   */
  void check(Inquiry inquiry, boolean holdsWereEnded, long untilMs) {
    inquiry.ask(
        Request.Decide.lookup(admission.workspace(), admission.key()),
        answer -> {
          found = answer instanceof Answer.Found it ? it : null;
          if (found == null) {
            checkMissing(inquiry, answer);
          } else if (remembered && (!salvaged || wasDecidedBy(completeUntil))) {
            checkDecision(found);
            checkHold(found, holdsWereEnded, untilMs);
          }
          inquiry.ask(resend(), this::checkResend);
          billAgain(inquiry);
        });
  }

  void billAgain(Inquiry inquiry) {
    if (line != null && line.op() == Op.COMMIT) {
      inquiry.ask(
          Request.Decide.commit(line.workspace(), line.key(), line.amounts())
              .firstSentAt(admission.firstSentAtMs()),
          this::checkCommit);
    }
  }

  /** The instant whose periods it counts in, if it was allowed in either cluster. */
  @Nullable Long timeMs() {
    if (found != null && found.decision() == Status.ALLOWED) {
      return found.decidedAtMs();
    }
    return old.decision == Status.ALLOWED ? old.decidedAtMs : null;
  }

  /** None of its work counts in a later period than this instant's. */
  @Nullable Long lastTimeMs() {
    return timeMs();
  }

  /** Whether its hold may expire in that time and bill more than it holds. */
  boolean mayOverrunBetween(long fromMs, long toMs) {
    return false;
  }

  /** The most that it may hold. */
  Amounts mostHeld() {
    return heldAfter(0);
  }

  Amounts loggedWork() {
    return line == null ? Amounts.NONE : line.amounts();
  }

  /** The work that the restored usage must count. */
  Amounts leastWork() {
    if (line != null) {
      return line.amounts();
    } else if (found != null && found.decision() == Status.ALLOWED) {
      return workOf(found);
    }
    return !remembered && wasDoneBy(completeUntil) ? oldWork() : Amounts.NONE;
  }

  /** A key that is past the retention leaves its usage behind. */
  Amounts mostWork() {
    return remembered ? leastWork() : workEitherWay();
  }

  /** What the key can ever have cost, if it was charged once. */
  Amounts workEitherWay() {
    Map<String, Long> most = leastWork().toMap();
    oldWork().toMap().forEach((meter, amount) -> most.merge(meter, amount, Math::max));
    return Amounts.of(most);
  }

  Amounts workDuringTheBackup() {
    long lastSeenAt = old.attempts.stream().mapToLong(Exchange::end).max().orElseThrow();
    return firstSentAt() <= backup.copiedAt() && lastSeenAt >= backup.beganAt()
        ? workEitherWay()
        : Amounts.NONE;
  }

  /** What it held when it was looked up, if that hold lasts beyond the instant. */
  Amounts heldAfter(long epochMs) {
    Answer.HoldView hold = found == null ? null : found.hold();
    return hold != null
            && hold.state() == HoldState.OPEN
            && hold.expiresAtMs() - EXPIRY_SLACK_MS > epochMs
        ? admission.amounts()
        : Amounts.NONE;
  }

  /** It was admitted between this and {@link #admittedBy}. */
  long askedAt() {
    long askedAt = salvaged ? firstSentAt() : old.askedAt;
    return line != null && mayBeBilledByItsLine()
        ? Math.min(askedAt, line.timeMs() * MILLI)
        : askedAt;
  }

  long admittedBy() {
    return line != null && mayBeBilledByItsLine()
        ? Math.max(old.decisionSeenAt, (line.timeMs() + 1) * MILLI)
        : Math.min(old.decisionSeenAt, backup.copiedAt());
  }

  /** The part of its work that the old cluster may have found no room for. */
  Amounts possibleOverage() {
    Map<String, Long> over = mostWork().toMap();
    if (admission.op() == Op.CHARGE || admission.op() == Op.RESERVE) {
      over.replaceAll((meter, work) -> Math.max(0, work - admission.amounts().get(meter)));
    }
    return Amounts.of(over);
  }

  /** Whether it was open in an image from before a split, and the restore has dropped it. */
  boolean isAHoldLostToASplit() {
    return found == null
        && remembered
        && endMayBeLost
        && wasDecidedBy(completeUntil)
        && !backup.isFromADamagedSurvivor(new Bounds(decidedAt, decidedAt));
  }

  /** And so under the limits that the logs give for its time. */
  boolean mayBeBilledByItsLine() {
    return line != null && !wasDoneBy(completeUntil);
  }

  private long firstSentAt() {
    return old.attempts.getFirst().start();
  }

  boolean wasDecidedBy(long instant) {
    return old.decision != null && old.decisionSeenAt < instant;
  }

  boolean wasDoneBy(long instant) {
    return wasDecidedBy(instant) && (!old.isHold() || old.endingSeenAt < instant);
  }

  /** Or what it may have been, if the old cluster never said. */
  Amounts oldWork() {
    boolean allowed = old.decision == null || old.decision == Status.ALLOWED;
    boolean unused = admission.op() == Op.RESERVE && (old.commit == null || old.wasGivenBack());
    return allowed && !unused ? old.reported() : Amounts.NONE;
  }

  private static Amounts workOf(Answer.Found found) {
    if (found.hold() == null) {
      return found.amounts();
    }
    Map<String, Long> work = found.committed().toMap();
    found.shortfall().toMap().forEach((meter, amount) -> work.merge(meter, amount, Long::sum));
    return Amounts.of(work);
  }

  private void checkMissing(Inquiry inquiry, Answer lookup) {
    if (!remembered || (!wasDecidedBy(completeUntil) && line == null)) {
      return;
    }
    require(endMayBeLost && line == null, "is missing: " + lookup);
    // Usage may count its commit already. With first_sent_at, any unknown key would be too old.
    Request.Decide commit =
        Request.Decide.commit(admission.workspace(), admission.key(), old.reported());
    for (Request.Decide call :
        List.of(commit.firstSentAt(admission.firstSentAtMs()), commit, resend().firstSentAt(0))) {
      inquiry.askUndated(
          call,
          answer ->
              require(
                  answer.status() == Status.TOO_OLD, "was lost, and " + call + " got " + answer));
    }
  }

  private void checkDecision(Answer.Found found) {
    require(
        line != null || releasedByALine || firstSentAt() < backup.copiedAt(),
        "was first sent after the backup");
    require(old.decision == null || old.decision == found.decision(), "has another decision");
    require(
        old.decidedAtMs == null || mayHaveBeenDecidedAt(found.decidedAtMs()), "has another time");
    require(
        found.decision() == Status.VOIDED
            || found.amounts().equals(admission.amounts())
            || (mayBeBilledByItsLine() && mayBeHeldByItsLine(found.amounts())),
        "has other amounts");
    require(
        found.decision() == Status.VOIDED || found.party().equals(admission.party()),
        "has another party");
  }

  boolean mayHaveBeenDecidedAt(long timeMs) {
    return Objects.equals(old.decidedAtMs, timeMs);
  }

  /** A line does not say what was reserved. */
  boolean mayBeHeldByItsLine(Amounts amounts) {
    return amounts.equals(loggedWork());
  }

  void checkHold(Answer.Found found, boolean holdsWereEnded, long untilMs) {
    Answer.HoldView hold = found.hold();
    if (hold == null) {
      require(!old.isHold(), "is no longer a hold");
    } else if (line != null && !salvaged) {
      require(hold.state() == HoldState.COMMITTED, "was not committed by its line");
    } else if (releasedByALine && old.endingSeenAt >= completeUntil) {
      require(hold.state() != HoldState.OPEN, "was not released by its line");
    } else if (old.endingSeenAt < completeUntil) {
      boolean same =
          old.ending == null
              ? hold.state() == HoldState.RELEASED || hold.state() == HoldState.EXPIRED
              : hold.state() == old.ending;
      require(same, "has lost the end of its hold");
    } else if (hold.state() == HoldState.OPEN) {
      for (Exchange attempt : old.attempts) {
        if (attempt.answer() instanceof Answer.Extended extended && attempt.end() < completeUntil) {
          require(hold.expiresAtMs() >= extended.expiresAtMs(), "has lost an extension");
        }
      }
    } else if (hold.state() == HoldState.EXPIRED && !holdsWereEnded) {
      require(found.decidedAtMs() + admission.ttlMs() <= untilMs, "has expired early");
    }
    if (hold != null && hold.state() == HoldState.COMMITTED) {
      require(line != null || old.commitAskedAt < backup.copiedAt(), "was committed by nobody");
      require(salvaged || !old.wasGivenBack(), "was given back, and is committed");
      require(workOf(found).equals(old.reported()), "was committed with other work");
    }
  }

  private void checkResend(Answer answer) {
    require(!isNewDecision(answer), "was decided again: " + answer);
    if (!remembered) {
      return;
    }
    boolean fits =
        switch (answer) {
          case Answer.Allowed allowed ->
              replays(Status.ALLOWED, allowed.decidedAtMs())
                  && (!isOpen(allowed.hold())
                      || possibleOwners().anyMatch(admission.owner()::equals));
          case Answer.Denied denied -> replays(Status.DENIED, denied.decidedAtMs());
          case Answer.Committed committed -> replays(Status.ALLOWED, committed.decidedAtMs());
          case Answer.Closed _ -> found != null && found.decision() == Status.VOIDED;
          case Answer.Conflict conflict ->
              conflict.hold() == HoldState.OPEN && possibleOwners().anyMatch(this::isRival);
          // A line does not say what was reserved.
          case Answer.Refused _ when answer.status() == Status.MISMATCH ->
              found != null && !found.amounts().equals(admission.amounts());
          default ->
              found == null
                  && (answer.status() == Status.TOO_OLD || answer.status() == Status.NO_LIMIT);
        };
    require(fits, "was resent, and got " + answer);
  }

  /** Of the restored hold, if it is open: the one who was given it, or else any who asked. */
  private Stream<String> possibleOwners() {
    if (found == null || !isOpen(found.hold())) {
      return Stream.empty();
    }
    List<Exchange> reserves = old.attempts.stream().filter(a -> a.op() == Op.RESERVE).toList();
    List<Exchange> given = reserves.stream().filter(this::wasGivenTheHold).toList();
    Stream<Exchange> candidates =
        given.isEmpty()
            ? reserves.stream()
                .filter(a -> a.start() < backup.copiedAt())
                .filter(a -> !a.decide().finishOnly() && !a.wasTurnedAway())
            : given.stream();
    return candidates.map(attempt -> attempt.decide().owner());
  }

  private boolean wasGivenTheHold(Exchange reserve) {
    return reserve.answer() instanceof Answer.Allowed allowed
        && isOpen(allowed.hold())
        && replays(Status.ALLOWED, allowed.decidedAtMs());
  }

  private boolean isRival(String owner) {
    return !owner.equals(admission.owner());
  }

  private static boolean isOpen(Answer.@Nullable HoldView hold) {
    return hold != null && hold.state() == HoldState.OPEN;
  }

  void checkCommit(Answer answer) {
    require(!isNewDecision(answer), "was committed again: " + answer);
    require(
        salvaged || !remembered || answer instanceof Answer.Committed,
        "was committed again, and got " + answer);
  }

  private boolean replays(Status decision, @Nullable Long decidedAtMs) {
    return found != null
        && found.decision() == decision
        && Objects.equals(decidedAtMs, found.decidedAtMs());
  }

  private static boolean isNewDecision(Answer answer) {
    return switch (answer) {
      case Answer.Allowed allowed -> !allowed.replayed();
      case Answer.Denied denied -> !denied.replayed();
      case Answer.Committed committed -> !committed.replayed();
      default -> false;
    };
  }

  /** Never finish-only, which could not charge anyway. */
  private Request.Decide resend() {
    return new Request.Decide(
            admission.op(),
            admission.workspace(),
            admission.key(),
            admission.amounts(),
            admission.ttlMs(),
            false,
            admission.firstSentAtMs(),
            admission.owner())
        .labelled(admission.labels())
        .by(admission.party());
  }

  void require(boolean condition, String complaint) {
    if (!condition) {
      throw new Violation(
          "restore",
          "key %s of %s %s\n  restored: %s\n  the backup began at %d ms; before that:%s"
              .formatted(
                  admission.key(),
                  admission.workspace(),
                  complaint,
                  found,
                  completeUntil / MILLI,
                  old));
    }
  }
}
