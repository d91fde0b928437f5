package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.CLOCK_ERROR;
import static io.tallyhall.simulation.history.Exchange.MILLI;
import static io.tallyhall.simulation.history.Exchange.nanos;
import static io.tallyhall.simulation.history.KeyStory.op;
import static io.tallyhall.simulation.history.KeyStory.request;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The promises about one key: P1 to P4 and P6, and the life of its hold. */
final class KeyCheck {
  private static final long RETENTION = 24 * 3_600_000 * MILLI;

  private final KeyStory key;

  private KeyCheck(KeyStory key) {
    this.key = key;
  }

  static void check(KeyStory key) {
    KeyCheck check = new KeyCheck(key);
    check.decisionHasACause();
    check.firstAnswersAreGivenOnce();
    key.attempts.forEach(check::answerFitsTheStory);
    check.holdHasOneOwner();
    if (key.isHold()) {
      check.endingHasACause();
      key.attempts.forEach(check::holdIsShownAsItWas);
    }
  }

  private void decisionHasACause() {
    if (key.decision == null) {
      return;
    }
    key.require(
        key.askedAt < key.decisionSeenAt,
        "P4 or P6",
        "every attempt that could have made this decision was finish-only or turned away");
    if (key.decidedAtMs != null) {
      long at = nanos(key.decidedAtMs);
      key.require(
          key.askedAt - CLOCK_ERROR <= at && at - CLOCK_ERROR <= key.decisionSeenAt,
          "P9",
          "decided_at is not when the decision was made");
    }
  }

  private void firstAnswersAreGivenOnce() {
    int decisions = 0;
    int commits = 0;
    Set<String> denials = new TreeSet<>();
    for (Exchange attempt : key.attempts) {
      switch (attempt.answer()) {
        case Answer.Allowed allowed -> decisions += allowed.replayed() ? 0 : 1;
        case Answer.Committed committed -> commits += committed.replayed() ? 0 : 1;
        case Answer.Denied denied -> {
          decisions += denied.replayed() ? 0 : 1;
          denials.add(denied.limit() + " " + denied.resetsAtMs());
        }
        case null, default -> {}
      }
    }
    key.require(decisions <= 1 && commits <= 1, "P1", "two answers both claim to be the first");
    key.require(denials.size() <= 1, "P3", "a replayed denial differs from the original");
  }

  private void answerFitsTheStory(Exchange attempt) {
    Op op = op(attempt);
    boolean admits = op == Op.CHARGE || op == Op.RESERVE;
    boolean settles = op == Op.COMMIT || op == Op.EXTEND;
    boolean granted = key.decision == Status.ALLOWED;
    boolean clashes = clashes(request(attempt));
    switch (attempt.status()) {
      case MOVING, BUSY, UNKNOWN -> {}
      case ALLOWED, DENIED, VOIDED ->
          require(
              (admits || (op == Op.RECORD && attempt.status() == Status.VOIDED)) && !clashes,
              "P3",
              attempt);
      case COMMITTED -> {
        require((op == Op.RECORD || (op == Op.COMMIT && key.isHold())) && !clashes, "P3", attempt);
        Answer.Committed answer = (Answer.Committed) requireNonNull(attempt.answer());
        commitAddsUp(answer.amounts(), answer.shortfall());
      }
      case RELEASED ->
          require(
              op == Op.RELEASE && (!granted || key.isHold()) && key.ending != HoldState.COMMITTED,
              "P4",
              attempt);
      case EXTENDED -> require(op == Op.EXTEND && key.isHold(), "P3", attempt);
      case EXPIRED -> require(settles && key.isHold(), "P3", attempt);
      case CONFLICT -> require(conflicts(attempt), "P3", attempt);
      case MISMATCH -> require(clashes, "P3", attempt);
      case FOUND -> lookupShowsTheStory(attempt, (Answer.Found) requireNonNull(attempt.answer()));
      case NO_LIMIT -> require(KeyStory.usesAKey(op) && mayBeUnknown(attempt), "P3", attempt);
      case NOT_FOUND ->
          require((settles || op == Op.LOOKUP) && mayBeUnknown(attempt), "P2", attempt);
      case TOO_OLD ->
          require(
              mayBeUnknown(attempt)
                  && attempt.end() + CLOCK_ERROR
                      > nanos(request(attempt).firstSentAtMs()) + RETENTION,
              "P3",
              attempt);
      default -> require(false, "contract", attempt);
    }
  }

  /** Whether the key was used with another call or other amounts. */
  private boolean clashes(Request.Decide request) {
    Request.Decide first = key.admission;
    return switch (request.op()) {
      case CHARGE, RESERVE, RECORD ->
          request.op() != requireNonNull(first).op() || !request.amounts().equals(first.amounts());
      case COMMIT, RELEASE, EXTEND ->
          (first != null && first.op() != Op.RESERVE)
              || (request.op() == Op.COMMIT
                  && !request.amounts().equals(requireNonNull(key.commit).amounts()));
      case CHECK, LOOKUP -> false;
    };
  }

  private boolean conflicts(Exchange attempt) {
    boolean neverGranted = key.decision != Status.ALLOWED;
    return switch (op(attempt)) {
      case RESERVE ->
          Observation.of(attempt.answer()).hold() == HoldState.OPEN
              && !clashes(request(attempt))
              && key.firstStart(
                      other ->
                          op(other) == Op.RESERVE
                              && !request(other).owner().equals(request(attempt).owner()))
                  < attempt.end();
      case COMMIT -> neverGranted || key.ending == HoldState.RELEASED;
      case RELEASE -> key.ending == HoldState.COMMITTED;
      case EXTEND ->
          neverGranted || key.ending == HoldState.RELEASED || key.ending == HoldState.COMMITTED;
      default -> false;
    };
  }

  /** Nothing was acknowledged before the attempt began, or it may have been forgotten since. */
  private boolean mayBeUnknown(Exchange attempt) {
    long endedAt = key.isHold() ? Math.max(key.askedAt, key.surelyOpenUntil()) : key.askedAt;
    return attempt.start() < key.decisionSeenAt || attempt.end() - endedAt > RETENTION;
  }

  private void lookupShowsTheStory(Exchange attempt, Answer.Found found) {
    require(
        op(attempt) == Op.LOOKUP
            && (key.decision == Status.VOIDED
                || found.amounts().equals(requireNonNull(key.admission).amounts()))
            && (found.limit() != null) == (key.decision == Status.DENIED)
            && key.attempts.stream()
                .allMatch(
                    other ->
                        !(other.answer() instanceof Answer.Denied denied)
                            || denied.limit().equals(found.limit())),
        "P3",
        attempt);
    if (!found.committed().isEmpty()) {
      commitAddsUp(found.committed(), found.shortfall());
    }
  }

  private void commitAddsUp(Amounts committed, Amounts shortfall) {
    Amounts held = key.isRecord() ? Amounts.NONE : requireNonNull(key.admission).amounts();
    Amounts asked = key.reported();
    for (String meter : asked.toMap().keySet()) {
      long charged = committed.get(meter);
      key.require(
          charged + shortfall.get(meter) == asked.get(meter)
              && charged >= Math.min(asked.get(meter), held.get(meter)),
          "P1",
          "a commit does not add up");
    }
  }

  /** One owner is told to go ahead, and that owner is never told otherwise. */
  private void holdHasOneOwner() {
    Set<String> admitted = new TreeSet<>();
    Set<String> refused = new TreeSet<>();
    for (Exchange attempt : key.attempts) {
      if (op(attempt) == Op.RESERVE && Observation.of(attempt.answer()).hold() == HoldState.OPEN) {
        (attempt.status() == Status.ALLOWED ? admitted : refused).add(request(attempt).owner());
      }
    }
    key.require(
        admitted.size() <= 1 && Collections.disjoint(admitted, refused),
        "owner",
        "an open hold does not have one owner");
  }

  private void endingHasACause() {
    if (key.ending == null) {
      return;
    }
    long earliest =
        switch (key.ending) {
          case COMMITTED -> key.commitAskedAt;
          case RELEASED -> key.firstStart(a -> op(a) == Op.RELEASE);
          case EXPIRED, OPEN -> key.promisedExpiry(Exchange.NEVER) - CLOCK_ERROR;
        };
    key.require(
        earliest < key.endingSeenAt,
        key.ending == HoldState.EXPIRED ? "P9" : "P6",
        "the hold was " + key.ending + " too early or without cause");
    if (key.ending == HoldState.COMMITTED) {
      key.require(key.commitAskedAt < unsettledExpiry(), "expiry", "an expired hold was committed");
    }
  }

  /** When the hold would have run out had no commit come. */
  private long unsettledExpiry() {
    List<Exchange> others =
        key.attempts.stream()
            .filter(a -> op(a) != Op.COMMIT || a.start() < key.commitAskedAt)
            .toList();
    KeyStory without = new KeyStory(others);
    return without.decidedAtMs == null ? Exchange.NEVER : without.latestExpiry();
  }

  private void holdIsShownAsItWas(Exchange attempt) {
    Observation seen = Observation.of(attempt.answer());
    if (seen.hold() == HoldState.OPEN) {
      require(attempt.start() < key.endingSeenAt, "P2", attempt);
      require(attempt.start() < key.latestExpiry(), "expiry", attempt);
    }
    if (seen.expiresAtMs() != null) {
      long expiry = nanos(seen.expiresAtMs());
      require(expiry >= key.promisedExpiry(attempt.start()), "P2", attempt);
      long asked = attempt.start() + request(attempt).ttlMs() * MILLI - CLOCK_ERROR;
      require(op(attempt) != Op.EXTEND || expiry >= asked, "P2", attempt);
    }
  }

  private void require(boolean condition, String rule, Exchange attempt) {
    if (!condition) {
      key.require(false, rule, "this answer contradicts the key's others\n  " + attempt);
    }
  }
}
