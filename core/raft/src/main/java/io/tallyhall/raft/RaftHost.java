package io.tallyhall.raft;

/**
 * What a replica needs of its node. No method may call back into the {@link Raft} before returning.
 *
 * <p>Writes go to one ordered log. Each returns a positive ticket, never lower than the one before,
 * and the host later calls {@link Raft#persisted} with a ticket through which all are synced.
 */
public interface RaftHost {
  /** May leave at once: the replica itself holds back whatever must wait for a sync. */
  void send(long node, Message message);

  default RaftClock clock() {
    return RaftClock.UNUSED;
  }

  PeerNodes peerNodes();

  /** Since anything came from that node. Unlike ticks, this goes on while this node is paused. */
  default long silenceMillis(long node) {
    return 0;
  }

  /** Whether this tick makes up for a missed one, and the next follows before any message. */
  default boolean makesUpATick() {
    return false;
  }

  /** For how long a silent leader or quorum is waited for at least, if no call waits meanwhile. */
  default int patienceTicks() {
    return 0;
  }

  /** Whether every node reads and keeps a {@link History}. Once true, it stays so. */
  default boolean readSignatures() {
    return true;
  }

  /** For at least this long, neither this node nor one that it has heard has begun a new life. */
  default long millisSinceAnyStart() {
    return 0;
  }

  /** That node leads with a log that lacks a commit of this replica, which does not follow it. */
  default void leaderContradicts(long node) {}

  /**
   * Whether a restarted replica that finds itself the only voter may believe that. It has no member
   * to ask whether the group has grown since its disk was written.
   */
  default boolean confirmsOnlyVoter() {
    return true;
  }

  /** Replaces any entry written earlier at this index or beyond. */
  long write(Entry entry);

  long write(Vote vote);

  /**
   * Notes that the log is committed through {@code index}. Called only when a membership change
   * commits, so that a restart does not wait for a voter that has been removed, and when a
   * signature does, so that nothing of its signer is applied without a trace.
   */
  long writeCommitted(long index);

  /**
   * Asks the leader's host to ship {@code node} its state as of {@link Raft#applied}, now or later,
   * and then to call {@link Raft#snapshotEnded}. The log is kept meanwhile.
   */
  void snapshotNeeded(long node);
}
