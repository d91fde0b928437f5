package io.tallyhall.raft;

/**
 * A follower's side of sleep: the pulses of its leader's node stand for the leader's heartbeats.
 */
final class LeaderPresence {
  private final long leader;
  private final PeerNodes nodes;
  private boolean asleep;
  private long sleptInRun;
  private int doubtTicksLeft;

  LeaderPresence(long leader, PeerNodes nodes) {
    this.leader = leader;
    this.nodes = nodes;
  }

  /** A leader whose node has restarted leads no more, whatever that node's pulses say. */
  boolean isAsleep() {
    return asleep && nodes.runOf(leader) == sleptInRun;
  }

  /** Whether only a pulse, or the lack of one, can bring news of the leader. */
  boolean isSettled() {
    return isAsleep() && !isInDoubt() && !nodes.isSilent(leader);
  }

  int silentTicks() {
    return nodes.silentTicks(leader);
  }

  void fallAsleep(long run) {
    asleep = true;
    sleptInRun = run;
  }

  void wake() {
    asleep = false;
    doubtTicksLeft = 0;
  }

  /** Sleep ends unless the leader renews it in time. */
  void doubt() {
    if (isAsleep() && !isInDoubt()) {
      doubtTicksLeft = Timeouts.LONGEST;
    }
  }

  boolean isInDoubt() {
    return doubtTicksLeft > 0;
  }

  void tick() {
    if (isInDoubt() && --doubtTicksLeft == 0) {
      wake();
    }
  }
}
