package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.CLOCK_ERROR;
import static io.tallyhall.simulation.history.Exchange.MILLI;
import static io.tallyhall.simulation.history.Exchange.NEVER;
import static io.tallyhall.simulation.history.Exchange.nanos;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What became of one key, and between which instants, pieced together from all its attempts. */
final class KeyStory {
  private static final long EXPIRY_DELAY = 1_000 * MILLI;

  final List<Exchange> attempts;

  /** The key's first charge, reservation or record; any other one is a deliberate mismatch. */
  final Request.@Nullable Decide admission;

  final Request.@Nullable Decide commit;
  final @Nullable Status decision;
  final @Nullable Long decidedAtMs;

  /** How the hold ended, if it was seen to. */
  final @Nullable HoldState ending;

  final @Nullable Amounts committed;

  /** The decision was made between these two. */
  final long askedAt;

  final long decisionSeenAt;

  /** A commit, if there was one, was made between these two. */
  final long commitAskedAt;

  final long endingSeenAt;

  KeyStory(List<Exchange> attempts) {
    this.attempts = attempts;
    admission = firstRequest(KeyStory::usesAKey);
    commit = firstRequest(op -> op == Op.COMMIT);
    decision = agreed("P3", "decisions", Observation::decision);
    decidedAtMs = agreed("P1", "times of decision", Observation::decidedAtMs);
    ending = agreed("P2", "endings", s -> s.hold() == HoldState.OPEN ? null : s.hold());
    committed = agreed("P1", "commits", Observation::committed);
    askedAt = firstStart(this::couldHaveDecided);
    commitAskedAt = firstStart(a -> op(a) == Op.COMMIT);
    decisionSeenAt = firstEnd(a -> Observation.of(a.answer()).decision() != null || wasReleased(a));
    endingSeenAt = firstEnd(a -> showsEnding(a) || wasReleased(a));
  }

  static Request.Decide request(Exchange attempt) {
    return (Request.Decide) attempt.request();
  }

  static Op op(Exchange attempt) {
    return request(attempt).op();
  }

  /** Whether the call can be the first under a key, and take budget. */
  static boolean usesAKey(Op op) {
    return op.admits() || op == Op.RECORD;
  }

  boolean isRecord() {
    return admission != null && admission.op() == Op.RECORD;
  }

  /** The work that its commit or record reported, if that went through. */
  Amounts reported() {
    if (committed == null) {
      return Amounts.NONE;
    }
    return isRecord() || requireNonNull(commit).amounts().isEmpty()
        ? requireNonNull(admission).amounts()
        : requireNonNull(commit).amounts();
  }

  boolean isHold() {
    return decision == Status.ALLOWED && admission != null && admission.op() == Op.RESERVE;
  }

  /** Until then nothing can have ended the hold. */
  long surelyOpenUntil() {
    long settling = firstStart(a -> op(a) == Op.COMMIT || op(a) == Op.RELEASE);
    return Math.min(settling, promisedExpiry(NEVER) - CLOCK_ERROR);
  }

  /** From then on the hold no longer counts against a request that starts. */
  long possiblyOpenUntil() {
    if (ending == HoldState.COMMITTED || ending == HoldState.RELEASED) {
      return endingSeenAt;
    }
    return Math.min(endingSeenAt, latestExpiry());
  }

  /** The latest expiry that had been acknowledged by {@code instant}. */
  long promisedExpiry(long instant) {
    long expiryMs = requireNonNull(decidedAtMs) + requireNonNull(admission).ttlMs();
    for (Exchange attempt : attempts) {
      Long seen = Observation.of(attempt.answer()).expiresAtMs();
      if (seen != null && attempt.end() < instant) {
        expiryMs = Math.max(expiryMs, seen);
      }
    }
    return nanos(expiryMs);
  }

  /** When the hold stops counting, at the latest, if nothing settles it. */
  long latestExpiry() {
    long expiry = promisedExpiry(NEVER);
    boolean revealed = attempts.stream().anyMatch(KeyStory::showsLastExpiry);
    for (Exchange attempt : attempts) {
      if (op(attempt) == Op.COMMIT) {
        // A waiting commit holds expiry off.
        expiry = Math.max(expiry, attempt.end());
      } else if (op(attempt) == Op.EXTEND && attempt.status() == Status.UNKNOWN && !revealed) {
        expiry = Math.max(expiry, attempt.end() + request(attempt).ttlMs() * MILLI + CLOCK_ERROR);
      }
    }
    return expiry + EXPIRY_DELAY;
  }

  /** When the first attempt of that kind began which may have changed something. */
  long firstStart(Predicate<Exchange> kind) {
    long first = NEVER;
    for (Exchange attempt : attempts) {
      if (attempt.mayHaveActed() && kind.test(attempt)) {
        first = Math.min(first, attempt.start());
      }
    }
    return first;
  }

  void require(boolean condition, String rule, String complaint) {
    if (!condition) {
      throw new Violation(rule, complaint + this);
    }
  }

  @Override
  public String toString() {
    return attempts.stream()
        .filter(a -> a.status() != Status.MOVING || attempts.size() < 20)
        .map(a -> "\n    " + a)
        .collect(Collectors.joining());
  }

  private boolean couldHaveDecided(Exchange attempt) {
    Request.Decide request = request(attempt);
    if (decision == Status.VOIDED) {
      return request.finishOnly() || request.op() == Op.RELEASE;
    }
    return usesAKey(request.op()) && !request.finishOnly();
  }

  private static boolean wasReleased(Exchange attempt) {
    return attempt.status() == Status.RELEASED;
  }

  private static boolean showsEnding(Exchange attempt) {
    HoldState hold = Observation.of(attempt.answer()).hold();
    return hold != null && hold != HoldState.OPEN;
  }

  private static boolean showsLastExpiry(Exchange attempt) {
    return showsEnding(attempt) && Observation.of(attempt.answer()).expiresAtMs() != null;
  }

  private long firstEnd(Predicate<Exchange> kind) {
    return attempts.stream().filter(kind).mapToLong(Exchange::end).min().orElse(NEVER);
  }

  private Request.@Nullable Decide firstRequest(Predicate<Op> kind) {
    return attempts.stream()
        .map(KeyStory::request)
        .filter(request -> kind.test(request.op()))
        .findFirst()
        .orElse(null);
  }

  private <T> @Nullable T agreed(
      String rule, String what, Function<Observation, @Nullable T> fact) {
    T known = null;
    for (Exchange attempt : attempts) {
      T seen = fact.apply(Observation.of(attempt.answer()));
      if (seen != null) {
        require(known == null || known.equals(seen), rule, "one key has two " + what);
        known = seen;
      }
    }
    return known;
  }
}
