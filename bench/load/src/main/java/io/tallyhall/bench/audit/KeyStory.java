package io.tallyhall.bench.audit;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.bench.audit.FactLog.Kind;
import io.tallyhall.bench.audit.Violation.Promise;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Everything sent and heard about one key. Each answer must agree with the others. Once the outcome
 * is known it goes to the witness's log, and the story lives only while someone may still resend.
 */
public final class KeyStory {
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(24);

  @Nullable KeyStory older;
  @Nullable KeyStory newer;

  private final HistoryRecorder witness;
  private final Account account;
  private final String key;

  /** The first charge, reservation or record sent, and whether a different one followed. */
  private @Nullable Decide request;

  private boolean varied;
  private boolean sentPlain;
  private boolean voidable;
  private long firstSentAt = AuditSettings.NEVER;

  /** Plain attempts that may have made the decision, as far as their answers tell. */
  private int possibleDeciders;

  private @Nullable Status decision;
  private Amounts amounts = Amounts.NONE;
  private boolean reserved;
  private boolean heardOriginal;
  private long decidedAtMs;
  private long heardAt = AuditSettings.NEVER;
  private @Nullable HoldStory hold;

  /** Of a record: the part that fitted every limit, and the rest. */
  private @Nullable Amounts recorded;

  private Amounts shortfall = Amounts.NONE;
  private boolean finished;

  KeyStory(HistoryRecorder witness, Account account, String key) {
    this.witness = witness;
    this.account = account;
    this.key = key;
  }

  /** Notes one attempt, before it leaves. */
  public void sent(Decide attempt, long now) {
    voidable |= attempt.finishOnly() || attempt.op() == Op.RELEASE;
    if (admits(attempt)) {
      if (request == null) {
        request = attempt;
      }
      varied |= request.op() != attempt.op() || !request.amounts().equals(attempt.amounts());
      if (!attempt.finishOnly()) {
        sentPlain = true;
        possibleDeciders++;
        firstSentAt = Math.min(firstSentAt, now);
      }
    }
    if (attempt.op() == Op.RESERVE || attempt.op().settles()) {
      hold().sent(attempt, now);
    }
  }

  /** Judges an attempt's answer, however late. An attempt is answered at most once. */
  public void answered(Decide attempt, Answer answer, long sentAt, long now) {
    if (answer.status() == Status.UNKNOWN) {
      return;
    }
    if (admits(attempt) && !attempt.finishOnly() && !mayHaveDecided(answer)) {
      possibleDeciders--;
    }
    if (now - firstSentAt < RETENTION_NANOS || !isForgotten(answer)) {
      judge(attempt, answer, sentAt, now);
    }
    if (hold != null && attempt.op() != Op.RECORD) {
      hold.answered(attempt, answer, sentAt, now);
    }
    if (possibleDeciders == 0 && (decision == Status.ALLOWED || decision == Status.DENIED)) {
      possibleDeciders = Integer.MIN_VALUE;
      report(
          sentPlain ? Promise.P6 : Promise.P4,
          "is " + decision + " though no plain attempt can have decided it");
    }
    if (!finished && isKnown()) {
      finish();
    }
  }

  /** The call that would teach the most about this key, or null when all is known. */
  public @Nullable Decide question() {
    if (finished || request == null) {
      return null;
    }
    // A record has no finish-only resend, but a release closes its key too.
    if (decision == null && request.op() != Op.RECORD) {
      return varied && !hold().takeTurnToLookUp()
          ? Decide.lookup(account.workspace(), key)
          : request.asFinishOnly();
    }
    return hold().takeTurnToLookUp()
        ? Decide.lookup(account.workspace(), key)
        : Decide.release(account.workspace(), key);
  }

  /** When this key's hold, if it is still open, will certainly have expired. */
  public long expiresBy() {
    return hold == null || !reserved ? -AuditSettings.NEVER : hold.expiresBy(heardAt);
  }

  /** Gives the log whatever is known, and bounds for the rest. */
  void finish() {
    finished = true;
    witness.close(this);
    if (!isKnown() && request != null) {
      witness.findings.keysInDoubt++;
    }
    if (recorded != null) {
      witness.note(Kind.CHARGED, account, recorded, decidedAtMs, firstSentAt, heardAt);
      witness.fellShort(account, shortfall, decidedAtMs, firstSentAt, heardAt);
    } else if (decision == Status.ALLOWED) {
      Kind kind = reserved ? Kind.RESERVED : Kind.CHARGED;
      witness.note(kind, account, amounts, decidedAtMs, firstSentAt, heardAt);
      if (reserved) {
        hold().publish(amounts, decidedAtMs, heardAt);
      }
    } else if (decision == null && request != null && possibleDeciders > 0) {
      witness.note(Kind.IN_DOUBT, account, request.amounts(), 0, 0, 0);
      if (varied) {
        request.amounts().toMap().keySet().forEach(this::doubtAnyAmount);
      }
      hold().publishDoubt();
    }
  }

  void report(Promise promise, String detail) {
    witness.report(promise, account, "key " + key + " " + detail);
  }

  private void judge(Decide attempt, Answer answer, long sentAt, long now) {
    boolean reserving = attempt.op() == Op.RESERVE;
    switch (answer) {
      case Answer.Allowed allowed -> {
        decided(Status.ALLOWED, attempt.amounts(), reserving, allowed.decidedAtMs(), now);
        original(attempt, allowed.replayed());
      }
      case Answer.Denied denied -> {
        if (decision == null) {
          witness.denied(account, attempt.amounts(), denied, Math.min(firstSentAt, sentAt), now);
        }
        decided(Status.DENIED, attempt.amounts(), false, denied.decidedAtMs(), now);
        original(attempt, denied.replayed());
      }
      case Answer.Committed done when attempt.op() == Op.RECORD -> {
        decided(Status.ALLOWED, attempt.amounts(), false, requireNonNull(done.decidedAtMs()), now);
        original(attempt, done.replayed());
        recorded(done.amounts(), done.shortfall());
      }
      case Answer.Found found -> {
        decided(
            found.decision(),
            found.amounts(),
            found.decision() == Status.ALLOWED && found.hold() != null,
            found.decidedAtMs(),
            now);
        if (found.hold() == null && !found.committed().isEmpty()) {
          recorded(found.committed(), found.shortfall());
        }
      }
      default -> judgeStatus(attempt, answer, sentAt, now);
    }
  }

  private void judgeStatus(Decide attempt, Answer answer, long sentAt, long now) {
    switch (answer.status()) {
      case VOIDED -> decided(Status.VOIDED, Amounts.NONE, false, 0, now);
      case NOT_FOUND, TOO_OLD -> {
        if (heardAt < sentAt) {
          report(Promise.P3, "was " + decision + ", but later got " + answer.status());
        }
      }
      case MISMATCH -> {
        if (admits(attempt) && (!varied || (decision == Status.ALLOWED && isDecided(attempt)))) {
          report(Promise.P3, "got mismatch for the very request that it stands for");
        }
      }
      case NO_LIMIT -> witness.noLimit(account, attempt.amounts(), sentAt);
      case INVALID -> report(Promise.API, "got " + answer);
      default -> {}
    }
  }

  private void decided(Status status, Amounts asked, boolean withHold, long atMs, long now) {
    if (decision == null) {
      decision = status;
      amounts = asked;
      reserved = withHold;
      decidedAtMs = atMs;
      heardAt = now;
      if (status == Status.VOIDED && !voidable) {
        report(Promise.P3, "was voided though nobody asked for that");
      }
    } else if (status != decision) {
      boolean voided = status == Status.VOIDED || decision == Status.VOIDED;
      report(voided ? Promise.P4 : Promise.P3, "was " + decision + ", then " + status);
    } else if (status != Status.VOIDED
        && (atMs != decidedAtMs || withHold != reserved || !asked.equals(amounts))) {
      report(
          status == Status.ALLOWED ? Promise.P1 : Promise.P3,
          "was %s for %s at %d and for %s at %d"
              .formatted(status, amounts, decidedAtMs, asked, atMs));
    }
    if (hold != null) {
      hold.granted(decision == Status.ALLOWED && reserved, decision);
    }
  }

  private void recorded(Amounts fitted, Amounts missing) {
    if (recorded != null && !recorded.equals(fitted)) {
      report(Promise.P1, "recorded both " + recorded + " and " + fitted);
    } else if (amounts.toMap().keySet().stream()
        .anyMatch(meter -> fitted.get(meter) + missing.get(meter) != amounts.get(meter))) {
      report(
          Promise.API, "recorded %s and got %s, short by %s".formatted(amounts, fitted, missing));
    }
    recorded = fitted;
    shortfall = missing;
  }

  private void original(Decide attempt, boolean replayed) {
    if (replayed) {
      return;
    }
    if (attempt.finishOnly()) {
      report(Promise.P4, "was decided by a finish-only resend");
    } else if (heardOriginal) {
      report(decision == Status.ALLOWED ? Promise.P1 : Promise.P3, "was decided twice");
    }
    heardOriginal = true;
  }

  private boolean mayHaveDecided(Answer answer) {
    boolean single = witness.settings.singleDelivery();
    return switch (answer) {
      case Answer.Allowed allowed -> !(single && allowed.replayed());
      case Answer.Denied denied -> !(single && denied.replayed());
      case Answer.Committed done -> !(single && done.replayed());
      case Answer.Retry _ -> false;
      default -> !single;
    };
  }

  private boolean isDecided(Decide attempt) {
    return reserved == (attempt.op() == Op.RESERVE)
        && (recorded != null) == (attempt.op() == Op.RECORD)
        && amounts.equals(attempt.amounts());
  }

  private boolean isKnown() {
    return decision != null && (decision != Status.ALLOWED || !reserved || hold().isKnown());
  }

  private void doubtAnyAmount(String meter) {
    witness.note(Kind.IN_DOUBT, account, meter, Rules.MAX_AMOUNT, 0, 0, 0);
  }

  private HoldStory hold() {
    if (hold == null) {
      hold = new HoldStory(this, witness, account);
      if (decision != null) {
        hold.granted(decision == Status.ALLOWED && reserved, decision);
      }
    }
    return hold;
  }

  private static boolean isForgotten(Answer answer) {
    return answer.status() == Status.NOT_FOUND || answer.status() == Status.TOO_OLD;
  }

  private static boolean admits(Decide attempt) {
    return attempt.op().admits() || attempt.op() == Op.RECORD;
  }
}
