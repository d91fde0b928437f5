package io.tallyhall.raft;

/**
 * Whether a leader still has a follower: by its answers or, while it sleeps, by its node's pulses.
 */
final class FollowerPresence {
  private enum Phase {
    AWAKE,
    ASLEEP,
    /** Pulses count for one more round trip, which on a slow link would pass for silence. */
    WAKING
  }

  private final long node;
  private final PeerNodes nodes;
  private Phase phase = Phase.AWAKE;
  private long sleptInRun;
  private long wokenAtTick;
  private int ticksSinceAnswer;

  /** It gets no new duties until it answers, but the quorum is waited for as long as ever. */
  private boolean isLost;

  FollowerPresence(long node, PeerNodes nodes) {
    this.node = node;
    this.nodes = nodes;
  }

  int silentTicks() {
    return Math.max(unansweredTicks(), isLost ? Timeouts.LIVE : 0);
  }

  private int unansweredTicks() {
    return reliesOnPulses() ? nodes.unansweredTicks(node) : ticksSinceAnswer;
  }

  boolean isLost() {
    return isLost;
  }

  boolean reliesOnPulses() {
    return phase != Phase.AWAKE;
  }

  boolean isAsleep() {
    return phase == Phase.ASLEEP;
  }

  /** Whether only a pulse, or the lack of one, can bring news of it. */
  boolean isSettled() {
    return nodes.isUnreachable(node)
        ? silentTicks() >= Timeouts.CHECK_QUORUM
        : isAsleep() && !hasRestarted();
  }

  void answered() {
    // Over a slow link it may answer a heartbeat from before the sleep, and then a gap follows.
    phase = phase == Phase.WAKING && nodes.isSlow(node) ? Phase.WAKING : Phase.AWAKE;
    ticksSinceAnswer = 0;
    isLost = false;
  }

  void fellAsleep(long run) {
    phase = Phase.ASLEEP;
    sleptInRun = run;
    isLost = false;
  }

  void wake() {
    if (isAsleep()) {
      phase = Phase.WAKING;
      wokenAtTick = nodes.tick();
    }
  }

  void lost() {
    if (reliesOnPulses()) {
      // Pulses have counted the tick under way, which this replica has yet to count.
      ticksSinceAnswer = Math.max(unansweredTicks() - 1, 0);
    }
    isLost = true;
    phase = Phase.AWAKE;
  }

  void tick() {
    ticksSinceAnswer = Math.min(ticksSinceAnswer + 1, Timeouts.LONGEST);
    if (hasRestarted()) {
      lost();
    } else if (phase == Phase.WAKING && nodes.echoedTick(node) > wokenAtTick) {
      ticksSinceAnswer = silentTicks();
      phase = Phase.AWAKE;
    }
  }

  private boolean hasRestarted() {
    return reliesOnPulses() && nodes.runOf(node) != sleptInRun;
  }
}
