package io.tallyhall.raft;

/** Every delay, in ticks of {@link Raft#TICK_MILLIS}. None of them bears on safety. */
final class Timeouts {
  static final int HEARTBEAT = 3;

  /** A follower silent for longer is not given new duties. */
  static final int LIVE = 2 * HEARTBEAT + 1;

  /** A follower that heard its leader this recently refuses pre-votes. */
  static final int LOYAL = 12;

  /** Silence after which a follower stands, plus up to {@link #JITTER}, and a leader gives up. */
  static final int ELECTION = 16;

  static final int JITTER = 6;

  /** How long an election or a handover gets before the next attempt, plus {@link #JITTER}. */
  static final int BALLOT = 5;

  /** How long a replica backs one pre-candidate, and the longest gap between pre-vote rounds. */
  static final int BACKING = 2;

  /** How long a leader drains for a handover. */
  static final int TRANSFER = 10;

  /** How long the log is kept for a follower that has just been sent a snapshot. */
  static final int CATCH_UP = 600;

  private Timeouts() {}
}
