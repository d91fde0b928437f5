package io.tallyhall.bench.stats;

/** The kinds of call that are reported apart. */
public enum CallKind {
  /** First-time charges and reservations. */
  DECISIONS,
  /** Checks and usage reads. */
  READS,
  /** Resends of every kind, and replays of history. */
  RESENDS,
  /** Commits and releases. */
  SETTLEMENTS
}
