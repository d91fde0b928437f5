package io.tallyhall.audit.keys;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Promise;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What became of one key, and between which instants, worked out from its attempts. Where answers
 * disagree it takes the first, and {@link KeyRules} reports that.
 */
public final class KeyOutcome {
  /** An expired hold's budget is free again within this. */
  private static final long EXPIRY_DELAY = 1_000 * MILLI;

  public final List<Exchange> attempts;

  /** The key's first charge, reservation or record. Any other one is a deliberate mismatch. */
  public final Request.@Nullable Decide admission;

  /** The key's first commit. */
  public final Request.@Nullable Decide commit;

  public final @Nullable Status decision;
  public final @Nullable Long decidedAtMs;

  /** How the hold ended, if an answer said so. */
  public final @Nullable HoldState ending;

  public final @Nullable Amounts committed;

  /** The decision was made between this and {@link #decisionSeenAt}. */
  public final long askedAt;

  public final long decisionSeenAt;

  /** A commit, if there was one, was made between this and {@link #endingSeenAt}. */
  public final long commitAskedAt;

  public final long endingSeenAt;

  /** Null unless it is a hold on which a report was tried. {@link #committed} is then null. */
  public final @Nullable Reports reports;

  public final AuditSettings settings;

  private final boolean triedAReport;

  public KeyOutcome(List<Exchange> attempts, AuditSettings settings) {
    this.attempts = attempts;
    this.settings = settings;
    triedAReport = hasAReport(attempts);
    Request.Decide firstAdmission = null;
    Request.Decide firstCommit = null;
    Status firstDecision = null;
    Long firstDecidedAtMs = null;
    HoldState firstEnding = null;
    Amounts firstCommitted = null;
    long plainAt = NEVER;
    long voidingAt = NEVER;
    long commitAt = NEVER;
    long decisionAt = NEVER;
    long endingAt = NEVER;
    // One pass, since bench does this for every answer.
    for (int i = 0; i < attempts.size(); i++) {
      Exchange attempt = attempts.get(i);
      Op op = attempt.op();
      Status shownDecision = Revealed.decision(attempt);
      HoldState shownEnding = endingShownBy(attempt);
      firstAdmission = either(firstAdmission, usesAKey(op) ? attempt.decide() : null);
      firstCommit = either(firstCommit, op == Op.COMMIT ? attempt.decide() : null);
      firstDecision = either(firstDecision, shownDecision);
      firstDecidedAtMs = either(firstDecidedAtMs, Revealed.decidedAtMs(attempt));
      firstEnding = either(firstEnding, shownEnding);
      firstCommitted = either(firstCommitted, committedShownBy(attempt));
      long actedFrom = mayHaveActed(attempt) ? attempt.start() : NEVER;
      plainAt = Math.min(plainAt, isPlain(attempt) ? actedFrom : NEVER);
      voidingAt = Math.min(voidingAt, voids(attempt) ? actedFrom : NEVER);
      commitAt = Math.min(commitAt, commits(attempt) ? actedFrom : NEVER);
      boolean released = attempt.status() == Status.RELEASED;
      decisionAt = Math.min(decisionAt, released || shownDecision != null ? attempt.end() : NEVER);
      endingAt =
          Math.min(endingAt, released || Revealed.ending(attempt) != null ? attempt.end() : NEVER);
    }
    admission = firstAdmission;
    commit = firstCommit;
    decision = firstDecision;
    decidedAtMs = firstDecidedAtMs;
    ending = firstEnding;
    committed = firstCommitted;
    askedAt = decision == Status.VOIDED ? voidingAt : plainAt;
    commitAskedAt = commitAt;
    decisionSeenAt = decisionAt;
    endingSeenAt = endingAt;
    reports = triedAReport && isHold() ? new Reports(this) : null;
  }

  private static boolean hasAReport(List<Exchange> attempts) {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).op() == Op.REPORT) {
        return true;
      }
    }
    return false;
  }

  /** With reports, {@code committed} also answers for a hold that had expired. */
  @Nullable HoldState endingShownBy(Exchange attempt) {
    return triedAReport
            && attempt.op() != Op.RECORD
            && attempt.answer() instanceof Answer.Committed it
            && (it.decidedAtMs() != null || it.billed().isZero())
        ? null
        : Revealed.ending(attempt);
  }

  /** With reports, a hold's bill can rise. */
  @Nullable Amounts committedShownBy(Exchange attempt) {
    boolean ofARecord =
        attempt.op() == Op.RECORD || (attempt.op() == Op.LOOKUP && Revealed.view(attempt) == null);
    return triedAReport && !ofARecord ? null : Revealed.committed(attempt);
  }

  /** Whether it asks to end the hold with a bill. */
  static boolean commits(Exchange attempt) {
    return attempt.op() == Op.COMMIT || attempt.decide().isFinal();
  }

  static boolean extendsTheHold(Exchange attempt) {
    return attempt.op() == Op.EXTEND || (attempt.op() == Op.REPORT && !attempt.decide().isFinal());
  }

  /** Whether the call can be the first under a key, and take budget. */
  public static boolean usesAKey(Op op) {
    return op.admits() || op == Op.RECORD;
  }

  public boolean isRecord() {
    return admission != null && admission.op() == Op.RECORD;
  }

  public boolean isHold() {
    return decision == Status.ALLOWED && admission != null && admission.op() == Op.RESERVE;
  }

  /** Whether no further answer could add to what the key took. */
  public boolean isKnown() {
    if (decision != Status.ALLOWED) {
      return decision != null;
    }
    if (reports != null) {
      return decidedAtMs != null && reports.areKnown();
    }
    return decidedAtMs != null && (!isHold() || committed != null || wasGivenBack());
  }

  public boolean wasGivenBack() {
    return endingSeenAt != NEVER && ending != HoldState.COMMITTED;
  }

  /** The work that its commit or record reports. */
  public Amounts reported() {
    return isRecord() || commit == null || commit.amounts().isEmpty()
        ? requireNonNull(admission).amounts()
        : commit.amounts();
  }

  /** All the work that its answers show to be billed, or empty. */
  public Amounts billed() {
    if (reports != null) {
      return reports.mostShown(Reports.Shown::billed);
    } else if (decision == Status.ALLOWED && admission != null && admission.op() == Op.CHARGE) {
      return admission.amounts();
    }
    return committed == null ? Amounts.NONE : reported();
  }

  /** Until then nothing can have ended the hold. */
  public long surelyOpenUntil() {
    if (committed != null) {
      return commitAskedAt;
    }
    return Math.min(firstStart(a -> commits(a) || a.op() == Op.RELEASE), earliestExpiry());
  }

  /** From then on the hold no longer counts against a request that starts. */
  public long possiblyOpenUntil() {
    if (ending == HoldState.COMMITTED && commitAskedAt != NEVER) {
      return endingSeenAt;
    }
    return Math.min(endingSeenAt, latestExpiry(NEVER));
  }

  /** When the hold stops counting at the latest, given the commits sent before that instant. */
  public long latestExpiry(long commitsBefore) {
    long byTtl = decisionSeenAt + ttl(requireNonNull(admission));
    // A node's clock may be slow or the sweep late, but together by no more than the stamps' error.
    long byStamps = decidedAtMs == null ? NEVER : settings.latestAt(promisedExpiryMs(NEVER));
    boolean lastExpiryShown = false;
    long commitWaitedUntil = -NEVER;
    for (Exchange attempt : attempts) {
      lastExpiryShown |= Revealed.ending(attempt) != null && Revealed.view(attempt) != null;
    }
    for (Exchange attempt : attempts) {
      if (commits(attempt) && attempt.start() < commitsBefore) {
        commitWaitedUntil = Math.max(commitWaitedUntil, attempt.end());
      } else if (extendsTheHold(attempt) && mayHaveActed(attempt)) {
        // A second delivery could still arrive, and extend from a later time.
        long until = settings.singleDelivery() ? attempt.end() + ttl(attempt.decide()) : NEVER;
        byTtl = Math.max(byTtl, until);
        if (attempt.status() == Status.UNKNOWN && !lastExpiryShown) {
          byStamps = Math.max(byStamps, until + settings.stampErrorNanos() + EXPIRY_DELAY);
        }
      }
    }
    long expiry = Math.min(byTtl + settings.expirySlackNanos(), byStamps);
    return Math.min(Math.max(expiry, commitWaitedUntil + EXPIRY_DELAY), NEVER);
  }

  long earliestExpiry() {
    long byTtl = askedAt + ttl(requireNonNull(admission));
    for (Exchange attempt : attempts) {
      if (extendsTheHold(attempt) && Revealed.hold(attempt) == HoldState.OPEN) {
        byTtl = Math.max(byTtl, extendsFrom(attempt) + ttl(attempt.decide()));
      }
    }
    long byStamps = decidedAtMs == null ? -NEVER : settings.earliestAt(promisedExpiryMs(NEVER));
    return Math.max(byTtl - settings.expirySlackNanos(), byStamps);
  }

  /** A numbered call may count from another of its copies, or from a later call of its sender. */
  long extendsFrom(Exchange attempt) {
    long number = attempt.decide().number();
    long from = aloneExtendsFrom(attempt);
    for (Exchange other : attempts) {
      if (number != 0
          && CallNumber.beganBy(number, other.decide().number())
          && mayHaveActed(other)) {
        from = Math.min(from, aloneExtendsFrom(other));
      }
    }
    return from;
  }

  /** An extension counts from the leader's time that it names, or else from its arrival. */
  private long aloneExtendsFrom(Exchange attempt) {
    long fromMs = attempt.decide().fromMs();
    return fromMs == 0
        ? attempt.start()
        : Math.min(attempt.start(), settings.earliestAt(fromMs) + settings.stampErrorNanos());
  }

  /** The latest {@code expires_at} that had been acknowledged before {@code instant}. */
  long promisedExpiryMs(long instant) {
    long expiryMs = decidedAtMs == null ? 0 : decidedAtMs + requireNonNull(admission).ttlMs();
    for (Exchange attempt : attempts) {
      Long shown = Revealed.expiresAtMs(attempt);
      if (shown != null && attempt.end() < instant) {
        expiryMs = Math.max(expiryMs, shown);
      }
    }
    return expiryMs;
  }

  /** When the first attempt of that kind began which may have changed something. */
  long firstStart(Predicate<Exchange> kind) {
    long first = NEVER;
    for (int i = 0; i < attempts.size(); i++) {
      Exchange attempt = attempts.get(i);
      if (kind.test(attempt) && mayHaveActed(attempt)) {
        first = Math.min(first, attempt.start());
      }
    }
    return first;
  }

  void require(boolean condition, Promise promise, String complaint) {
    if (!condition) {
      throw new BrokenKeyRule(promise, complaint + this);
    }
  }

  void require(boolean condition, Promise promise, Exchange attempt) {
    if (!condition) {
      throw new BrokenKeyRule(
          promise, "this answer contradicts the key's others\n  " + attempt + this);
    }
  }

  static boolean isPlain(Exchange attempt) {
    return usesAKey(attempt.op()) && !attempt.decide().finishOnly();
  }

  @Override
  public String toString() {
    return attempts.stream()
        .filter(a -> a.status() != Status.MOVING || attempts.size() < 20)
        .map(a -> "\n    " + a)
        .collect(Collectors.joining());
  }

  boolean mayHaveActed(Exchange attempt) {
    boolean changedNothing =
        attempt.answer() instanceof Answer.Refused
            || attempt.status() == Status.CONFLICT
            || Revealed.isReplay(attempt);
    return !attempt.wasTurnedAway() && !(changedNothing && settings.singleDelivery());
  }

  private static boolean voids(Exchange attempt) {
    return attempt.decide().finishOnly() || attempt.op() == Op.RELEASE;
  }

  private static long ttl(Request.Decide request) {
    return request.ttlMs() * MILLI;
  }

  private static <T> @Nullable T either(@Nullable T first, @Nullable T second) {
    return first == null ? second : first;
  }
}
