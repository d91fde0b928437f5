package io.tallyhall.ledger.command;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.claims.Verdict;

/** The result of applying a command. Only the leader that proposed it reads it. */
public sealed interface Outcome
    permits KeyState, PendingClaim, Outcome.Judged, Outcome.Plain, Outcome.Changed {
  /** Outcomes without details. All but {@code DONE} and {@code AS_ASKED} changed nothing. */
  enum Plain implements Outcome {
    DONE,
    /** A charge, reserve, commit or release did all that it asked, at the ledger's time. */
    AS_ASKED,
    /** A split took the position away after the command was proposed. */
    MOVED,
    /** The hold ended after the command was proposed. */
    HOLD_GONE,
    /** A limit was deleted after the command was proposed, or one was put that needs a subject. */
    NO_LIMIT,
    /** The entry's time lies in a period that has not been opened here. */
    NO_PERIOD,
    /** The key has a claim or a commit that waits to be judged. */
    CLAIMED,
    /** Its subject's room depends on claims that are pending, or on holds that are overdue. */
    UNSETTLED,
    /** There is no room for a hold to grow. */
    NOT_GROWN,
    /**
     * This holder has too little and no proof that the others have too, or would free gathered
     * budget.
     */
    SHORT
  }

  /** Home has judged a claim of its own, and applied the verdict. */
  record Judged(PendingClaim claim, Verdict verdict) implements Outcome {}

  /** {@code answer} may be given once every holder obeys {@code limitSetVersion}. */
  record Changed(Answer answer, long limitSetVersion) implements Outcome {}
}
