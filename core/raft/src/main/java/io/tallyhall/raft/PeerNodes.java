package io.tallyhall.raft;

/** What a sleeping replica knows of the nodes around it. {@link Pulses} keeps it current. */
public interface PeerNodes {
  /** Drawn anew at each start of this node. */
  long ownRun();

  /** The run in which that node was last heard. */
  long runOf(long node);

  /** Since its last pulse. Counts only while a replica here {@link Raft#reliesOn} that node. */
  int silentTicks(long node);

  /** The same, since a pulse last showed that it hears this node. */
  int unansweredTicks(long node);

  /** This node's count of ticks. */
  long tick();

  /** The newest of this node's ticks whose pulse that node is known to have had. */
  long echoedTick(long node);

  /** Whether a round trip to that node takes too long for a leader to offer its time. */
  boolean isSlow(long node);

  /** Silence that a follower cannot sleep through. */
  default boolean isSilent(long node) {
    return silentTicks(node) >= Timeouts.ELECTION;
  }

  /** Its replicas need no calls, since a pulse will show when it answers again. */
  default boolean isUnreachable(long node) {
    return unansweredTicks(node) >= Timeouts.ELECTION;
  }
}
