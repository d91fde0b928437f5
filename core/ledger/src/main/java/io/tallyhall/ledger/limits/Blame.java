package io.tallyhall.ledger.limits;

/** Which limit a denial names, of several that have no room. Every replica must name the same. */
public enum Blame {
  /** The one that was put first, as in entries from before cluster format 4. */
  FIRST,
  LAST_TO_RESET;

  /** Whether a limit with that period takes the place of one that was put before it. */
  public boolean prefers(Period period, Period ofTheEarlier) {
    return this == LAST_TO_RESET && period.endMs() > ofTheEarlier.endMs();
  }
}
