package io.tallyhall.bench.stats;

/** The kinds of call that are reported apart. */
public enum CallKind {
  /** First-time charges and reservations. */
  DECISIONS,
  /** Checks and usage reads. */
  READS,
  /** Resends of every kind, and replays of history. */
  RESENDS,
  /** Commits, reports and releases. */
  SETTLEMENTS,
  /** Limits put on new workspaces. */
  NEW_LIMITS;

  /** Whether the group's rate and mix start it, rather than an earlier call or an event. */
  public boolean isArrival() {
    return this != RESENDS && this != SETTLEMENTS;
  }
}
