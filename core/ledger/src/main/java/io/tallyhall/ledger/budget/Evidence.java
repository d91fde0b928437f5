package io.tallyhall.ledger.budget;

/** What one holder knows of the budget that lies beyond its own share. */
public interface Evidence {
  /** The most that can fit in the whole workspace, or {@link Long#MAX_VALUE} if that is unknown. */
  long room(Account account, int limit, Allotment own);
}
