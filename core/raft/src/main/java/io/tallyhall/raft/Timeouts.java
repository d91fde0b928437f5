package io.tallyhall.raft;

/** Every delay, in ticks of {@link Raft#TICK_MILLIS}. None of them bears on safety. */
final class Timeouts {
  static final int HEARTBEAT = 3;

  /** A leader that has had nothing to say for this long puts its followers to sleep. */
  static final int IDLE = 2 * HEARTBEAT;

  /** A follower silent for longer is not given new duties. */
  static final int LIVE = 2 * HEARTBEAT + 1;

  /** A follower that heard its leader this recently refuses pre-votes. */
  static final int LEADER_STICKINESS = 9;

  /** Silence after which a follower stands, plus up to {@link #ELECTION_JITTER}. */
  static final int ELECTION = 12;

  static final int ELECTION_JITTER = 2;

  /** A leader that has not heard from a quorum for this long steps down. */
  static final int CHECK_QUORUM = 16;

  /** How long an election gets before the next attempt, plus up to {@link #VOTE_JITTER}. */
  static final int VOTE = 5;

  static final int VOTE_JITTER = 6;

  /** How long a replica backs one pre-candidate, and the longest gap between pre-vote rounds. */
  static final int PRE_VOTE = 2;

  /** The gap between pre-vote rounds to a voter whose node is silent. */
  static final int ASK_THE_SILENT = 20;

  /** The most that a timeout grows to beside slow peers. */
  static final int LONGEST = 160;

  /** A grown timeout returns to its base once peers have been prompt for this long. */
  static final int PROMPT = 100;

  /** How long a handover may take, beside its round trips. */
  static final int TRANSFER = 10;

  /** Not in ticks: one for the probe, and two to drain entries whose time is witnessed first. */
  static final int TRANSFER_ROUND_TRIPS = 3;

  /** How long a nomination lasts. Each heartbeat renews it. */
  static final int NOMINATION = 2 * HEARTBEAT;

  /** How long a leader waits for a quorum to witness an entry before it steps down. */
  static final int WITNESS = 20;

  /** A quorum that answers within this would find a leader's offers recent. */
  static final int QUICK_WITNESS = 8;

  /** How long the log is kept for a follower that has just been sent a snapshot. */
  static final int CATCH_UP = 600;

  /** A leader or quorum that is silent for this long is reported so, though still waited for. */
  static final int OUT_OF_TOUCH = 40;

  /** A voter that lacks a committed entry for this long is reported as behind. */
  static final int BEHIND = 40;

  /** A leader that commits nothing for this long is reported as stalled; later over slow links. */
  static final int STALLED = 60;

  private Timeouts() {}
}
