package io.tallyhall.bench.audit;

import static io.tallyhall.bench.audit.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.bench.audit.FactLog.Kind;
import io.tallyhall.bench.audit.Violation.Promise;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a key's story that is about its hold: it ends once, in one way, for a reason. */
final class HoldStory {
  private final KeyStory key;
  private final HistoryRecorder witness;
  private final Account account;

  private long longestTtlNanos;
  private long expiresFrom = NEVER;
  private long extendedUntil = -NEVER;
  private int extensionsInDoubt;
  private long commitSentAt = NEVER;
  private long releaseSentAt = NEVER;
  private int possibleCommits;
  private int possibleReleases;
  private Amounts largestCommit = Amounts.NONE;

  /** How it ended. {@code released} as an answer says only that it did not end in a commit. */
  private @Nullable HoldState ending;

  private boolean uncommitted;
  private long endHeardAt = NEVER;
  private @Nullable Amounts committed;
  private Amounts shortfall = Amounts.NONE;
  private boolean heardOriginalCommit;
  private boolean neverGranted;
  private boolean wasCharge;
  private boolean lookedUp;
  private boolean reported;

  HoldStory(KeyStory key, HistoryRecorder witness, Account account) {
    this.key = key;
    this.witness = witness;
    this.account = account;
  }

  void sent(Decide attempt, long now) {
    long ttlNanos = TimeUnit.MILLISECONDS.toNanos(attempt.ttlMs());
    switch (attempt.op()) {
      case RESERVE -> {
        longestTtlNanos = Math.max(longestTtlNanos, ttlNanos);
        if (extendedUntil == -NEVER) {
          expiresFrom = Math.min(expiresFrom, now + ttlNanos);
        }
      }
      case EXTEND -> extensionsInDoubt++;
      case COMMIT -> {
        possibleCommits++;
        commitSentAt = Math.min(commitSentAt, now);
        largestCommit = larger(largestCommit, attempt.amounts());
      }
      case RELEASE -> {
        possibleReleases++;
        releaseSentAt = Math.min(releaseSentAt, now);
      }
      default -> {}
    }
  }

  void granted(boolean granted, Status decision) {
    neverGranted = !granted;
    wasCharge = !granted && decision == Status.ALLOWED;
  }

  void answered(Decide attempt, Answer answer, long sentAt, long now) {
    if (answer instanceof Answer.Retry) {
      possibleCommits -= attempt.op() == Op.COMMIT ? 1 : 0;
      possibleReleases -= attempt.op() == Op.RELEASE ? 1 : 0;
      extensionsInDoubt -= attempt.op() == Op.EXTEND ? 1 : 0;
    }
    switch (answer) {
      case Answer.Allowed allowed -> seen(allowed.hold(), sentAt, now);
      case Answer.Found found -> {
        seen(found.hold(), sentAt, now);
        if (found.hold() != null && found.hold().state() == HoldState.COMMITTED) {
          charged(found.committed(), found.shortfall());
        }
      }
      case Answer.Committed commit -> committed(attempt, commit, sentAt, now);
      case Answer.Extended _ -> extended(attempt, sentAt, now);
      case Answer.Conflict conflict when conflict.hold() != null ->
          seen(requireNonNull(conflict.hold()), sentAt, now);
      case Answer.Closed closed when closed.status() == Status.EXPIRED ->
          seen(HoldState.EXPIRED, sentAt, now);
      case Answer.Closed closed when closed.status() == Status.RELEASED -> {
        uncommitted = true;
        endHeardAt = Math.min(endHeardAt, now);
      }
      default -> {}
    }
    checkEnding();
  }

  boolean isKnown() {
    return uncommitted || committed != null;
  }

  /** A look-up changes nothing, so it goes first; a release then ends a hold that is still open. */
  boolean takeTurnToLookUp() {
    lookedUp = !lookedUp;
    return lookedUp;
  }

  long expiresBy(long grantHeardAt) {
    // A commit that is fetching its excess keeps the hold alive.
    if (extensionsInDoubt > 0 || commitSentAt != NEVER) {
      return NEVER;
    }
    return Math.max(grantHeardAt + longestTtlNanos, extendedUntil)
        + witness.settings.expirySlackNanos();
  }

  void publish(Amounts held, long decidedAtMs, long grantHeardAt) {
    if (committed == null) {
      long from = Math.min(Math.min(commitSentAt, releaseSentAt), earliestExpiry());
      long to = uncommitted ? Math.min(endHeardAt, expiresBy(grantHeardAt)) : NEVER;
      witness.note(Kind.FREED, account, held, decidedAtMs, from, to);
      if (!uncommitted && commitSentAt != NEVER) {
        witness.note(Kind.IN_DOUBT, account, held, 0, 0, 0);
        publishDoubt();
      }
      return;
    }
    for (int i = 0; i < held.size(); i++) {
      String meter = held.meter(i);
      long charged = committed.get(meter);
      long within = Math.min(charged, held.value(i));
      settle(Kind.COMMITTED, meter, within, decidedAtMs);
      settle(Kind.CHARGED, meter, charged - within, decidedAtMs);
      settle(Kind.FREED, meter, held.value(i) - within, decidedAtMs);
    }
    witness.fellShort(account, shortfall, decidedAtMs, commitSentAt, endHeardAt);
  }

  void publishDoubt() {
    witness.note(Kind.IN_DOUBT, account, largestCommit, 0, 0, 0);
  }

  private void settle(Kind kind, String meter, long amount, long decidedAtMs) {
    witness.note(kind, account, meter, amount, decidedAtMs, commitSentAt, endHeardAt);
  }

  private void committed(Decide attempt, Answer.Committed commit, long sentAt, long now) {
    seen(HoldState.COMMITTED, sentAt, now);
    charged(commit.amounts(), commit.shortfall());
    Amounts asked = attempt.amounts();
    for (int i = 0; i < asked.size(); i++) {
      String meter = asked.meter(i);
      if (commit.amounts().get(meter) + shortfall.get(meter) != asked.value(i)) {
        report(Promise.API, "committed " + asked + " and got " + commit);
      }
    }
    if (!commit.replayed() && heardOriginalCommit) {
      report(Promise.P1, "was committed twice");
    }
    heardOriginalCommit |= !commit.replayed();
    if (commit.replayed() && witness.settings.singleDelivery()) {
      possibleCommits--;
    }
  }

  private void charged(Amounts amounts, Amounts missing) {
    if (committed != null && !(committed.equals(amounts) && shortfall.equals(missing))) {
      report(Promise.P1, "committed both " + committed + " and " + amounts);
    }
    committed = amounts;
    shortfall = missing;
  }

  private void extended(Decide attempt, long sentAt, long now) {
    seen(HoldState.OPEN, sentAt, now);
    long ttlNanos = TimeUnit.MILLISECONDS.toNanos(attempt.ttlMs());
    extendedUntil = Math.max(extendedUntil, now + ttlNanos);
    expiresFrom = Math.max(expiresFrom, sentAt + ttlNanos);
    // A second copy of the attempt could still arrive, and extend from a later time.
    extensionsInDoubt -= witness.settings.singleDelivery() ? 1 : 0;
  }

  private void seen(Answer.@Nullable HoldView view, long sentAt, long now) {
    if (view != null) {
      seen(view.state(), sentAt, now);
    }
  }

  private void seen(HoldState state, long sentAt, long now) {
    if (state == HoldState.OPEN) {
      if (endHeardAt < sentAt) {
        report(Promise.P2, "had its hold ended, but later it was open");
      }
      return;
    }
    if (ending != null && ending != state) {
      report(Promise.P2, "had its hold " + ending + ", then " + state);
    }
    if (state == HoldState.EXPIRED && now < earliestExpiry()) {
      report(Promise.P2, "had its hold expire " + (expiresFrom - now) + " ns early");
    }
    ending = state;
    uncommitted |= state != HoldState.COMMITTED;
    endHeardAt = Math.min(endHeardAt, now);
  }

  private void checkEnding() {
    if (ending == HoldState.COMMITTED && uncommitted) {
      report(Promise.P2, "had its hold both committed and given back");
    } else if ((ending == HoldState.COMMITTED && neverGranted) || (uncommitted && wasCharge)) {
      report(Promise.P3, "had a hold settled that it was never granted");
    } else if ((ending == HoldState.COMMITTED && possibleCommits == 0)
        || (ending == HoldState.RELEASED && possibleReleases == 0)) {
      report(Promise.P6, "had its hold " + ending + " though no attempt can have done that");
    }
  }

  private long earliestExpiry() {
    return expiresFrom - witness.settings.expirySlackNanos();
  }

  private void report(Promise promise, String detail) {
    if (!reported) {
      reported = true;
      key.report(promise, detail);
    }
  }

  private static Amounts larger(Amounts one, Amounts other) {
    if (one.isEmpty() || one.equals(other)) {
      return other;
    }
    Map<String, Long> larger = one.toMap();
    other.toMap().forEach((meter, amount) -> larger.merge(meter, amount, Math::max));
    return Amounts.of(larger);
  }
}
