package io.tallyhall.ledger.command;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.claims.Verdict;

/** The result of applying a command. Only the leader that proposed it reads it. */
public sealed interface Outcome
    permits KeyState, PendingClaim, Outcome.Judged, Outcome.Plain, Outcome.Wait, Outcome.Changed {
  /** Outcomes without details. All but {@code DONE} and {@code AS_ASKED} changed nothing. */
  enum Plain implements Outcome {
    DONE,
    /** A charge, reserve, commit or release did all that it asked, at the ledger's time. */
    AS_ASKED,
    /** After the command was proposed, a split took the position away or a recount began. */
    MOVED,
    /** The hold ended after the command was proposed. */
    HOLD_GONE,
    /** The last limit on its meters was deleted after the command was proposed. */
    NO_LIMIT,
    /** A concurrent limit was put after a charge was proposed, and admits only reserves. */
    NEEDS_A_HOLD,
    /** A limit was put since then that needs a subject or member, which the call does not name. */
    NEEDS_A_PARTY,
    /** The entry's time lies in a period that has not been opened here. */
    NO_PERIOD,
    /** The key has a claim or a commit that waits to be judged. */
    CLAIMED,
    /** There is no room for a hold to grow. */
    NOT_GROWN,
    /**
     * This holder has too little and no proof that the others have too, or would free gathered
     * budget.
     */
    SHORT
  }

  /**
   * Why a call on a key cannot be judged in this entry. It has decided nothing, and the leader
   * tries it again later.
   */
  enum Wait implements Outcome {
    /** A scheduled change of the workspace's limits has come due, and must apply first. */
    CHANGE_IS_DUE,
    /**
     * A wallet has closed its span in this millisecond or a later one, so the key would lie in it.
     */
    SPAN_HAS_CLOSED,
    /**
     * A limit has come or gone in this millisecond, so the key's time would not tell its limits.
     */
    LIMITS_HAVE_SWITCHED,
    /** The workspace has had as much of its wallets and alerts as one entry allows. */
    ALLOWANCE_IS_SPENT,
    /** A hold that has expired may need the same room, and must end first. */
    BEHIND_AN_EXPIRED_HOLD,
    /** The hold's end must follow an earlier end, or an event that was due before it. */
    END_IS_NOT_NEXT,
    /** Its subject's or member's room depends on pending claims, or on holds that are overdue. */
    PARTYS_ROOM_IS_UNKNOWN,
    /**
     * The range has gone on after a vouch, and its claims from before that must be copied first.
     */
    CLAIMS_MAY_BE_LOST
  }

  /** Home has judged a claim of its own, and applied the verdict. */
  record Judged(PendingClaim claim, Verdict verdict) implements Outcome {}

  /** {@code answer} may be given once every holder obeys {@code limitSetVersion}. */
  record Changed(Answer answer, long limitSetVersion) implements Outcome {}
}
