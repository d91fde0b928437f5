package io.tallyhall.audit.keys;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static io.tallyhall.audit.history.AuditSettings.NEVER;

import io.tallyhall.api.CallNumber;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Promise;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A hold has one owner, lasts as long as promised and no longer, and ends once, for a reason. */
public final class HoldRules {
  /** How many kinds of numbered call a hold promises to remember. */
  private static final int REMEMBERED_CALLS = 16;

  private HoldRules() {}

  /** Whether a listing that began at that instant may show the key as an open hold. */
  public static boolean mayBeListed(KeyOutcome key, long listedFrom) {
    return key.isHold() && listedFrom < key.possiblyOpenUntil();
  }

  static void check(KeyOutcome key) {
    endingHasACause(key);
    for (Exchange attempt : key.attempts) {
      isShownAsItWas(key, attempt);
      isNotExtendedByACopy(key, attempt);
      if (reservesOpenHold(attempt) && attempt.status() == Status.ALLOWED) {
        hasNoOtherOwner(key, attempt.decide().owner());
      }
    }
  }

  /** One owner is told to go ahead, and that owner is never told otherwise. */
  private static void hasNoOtherOwner(KeyOutcome key, String owner) {
    for (Exchange other : key.attempts) {
      key.require(
          !reservesOpenHold(other)
              || (other.status() == Status.ALLOWED) == other.decide().owner().equals(owner),
          Promise.API,
          "an open hold does not have one owner");
    }
  }

  private static boolean reservesOpenHold(Exchange attempt) {
    return attempt.op() == Op.RESERVE && Revealed.hold(attempt) == HoldState.OPEN;
  }

  private static void endingHasACause(KeyOutcome key) {
    if (key.ending == HoldState.EXPIRED) {
      key.require(key.earliestExpiry() <= key.endingSeenAt, Promise.P2, "the hold expired early");
    } else if (key.ending == HoldState.COMMITTED && key.reports != null) {
      key.require(
          new ReportRules(key, key.reports).mayHaveBeenCommitted(),
          Promise.P6,
          "nothing can have committed the hold");
    } else if (key.ending != null) {
      Op cause = key.ending == HoldState.COMMITTED ? Op.COMMIT : Op.RELEASE;
      long askedAt = key.firstStart(attempt -> attempt.op() == cause);
      key.require(askedAt <= key.endingSeenAt, Promise.P6, "no attempt can have ended the hold");
      key.require(
          askedAt <= key.latestExpiry(cause == Op.COMMIT ? askedAt : NEVER),
          Promise.API,
          "an expired hold was settled");
    }
  }

  private static void isShownAsItWas(KeyOutcome key, Exchange attempt) {
    if (Revealed.hold(attempt) == HoldState.OPEN) {
      key.require(attempt.start() <= key.endingSeenAt, Promise.P2, attempt);
      key.require(attempt.start() <= key.latestExpiry(NEVER), Promise.API, attempt);
    }
    Long expiresAtMs = Revealed.expiresAtMs(attempt);
    if (expiresAtMs != null) {
      key.require(expiresAtMs >= key.promisedExpiryMs(attempt.start()), Promise.P2, attempt);
      long askedUntil = key.extendsFrom(attempt) + attempt.decide().ttlMs() * MILLI;
      key.require(
          !KeyOutcome.extendsTheHold(attempt)
              || Revealed.hold(attempt) != HoldState.OPEN
              || key.settings.latestAt(expiresAtMs) >= askedUntil,
          Promise.P2,
          attempt);
    }
  }

  /** An expiry that is later than any answered so far needs a call that is not yet answered. */
  private static void isNotExtendedByACopy(KeyOutcome key, Exchange attempt) {
    Long expiresAtMs = Revealed.expiresAtMs(attempt);
    if (expiresAtMs == null
        || key.decidedAtMs == null
        || expiresAtMs <= key.promisedExpiryMs(attempt.start())) {
      return;
    }
    List<Exchange> extensions =
        key.attempts.stream()
            .filter(it -> KeyOutcome.extendsTheHold(it) && it.start() <= attempt.end())
            .filter(key::mayHaveActed)
            .toList();
    Set<Long> answered =
        extensions.stream()
            .filter(it -> it.end() < attempt.start() && Revealed.hold(it) == HoldState.OPEN)
            .map(it -> it.decide().number())
            .collect(Collectors.toSet());
    long kinds =
        extensions.stream()
            .map(it -> List.of(it.decide().number() / CallNumber.PER_SERIES, it.decide().ttlMs()))
            .distinct()
            .count();
    key.require(
        kinds > REMEMBERED_CALLS
            || extensions.stream()
                .map(it -> it.decide().number())
                .anyMatch(number -> number == 0 || !answered.contains(number)),
        Promise.API,
        "the hold was extended without a new call");
  }
}
