package io.tallyhall.ledger.budget;

/**
 * Whether a change can go ahead on a name's wallets. If it cannot, the leader logs the command
 * again once what it awaits has happened.
 */
public enum Readiness {
  READY,
  /** A hold has expired before the change, and must end first. */
  AWAITS_A_HOLDS_END,
  /** Credit or a period has ended before the change, and that event must apply first. */
  AWAITS_AN_EVENT,
  /** The other holders have been asked for their usage, and have not all told it. */
  AWAITS_A_COUNT,
  /** A budget is still being lowered to a smaller size. */
  AWAITS_A_CUT;

  public boolean isReady() {
    return this == READY;
  }

  /** The first of the two that awaits something. */
  public Readiness and(Readiness other) {
    return isReady() ? other : this;
  }
}
