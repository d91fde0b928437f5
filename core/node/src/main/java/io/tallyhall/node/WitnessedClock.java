package io.tallyhall.node;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.platform.Clock;
import io.tallyhall.raft.RaftClock;

/** The agreed time, as leaders show it to their followers and as followers check it. */
record WitnessedClock(MajorityClock agreed, Clock own) implements RaftClock {
  @Override
  public boolean isWitnessed() {
    return true;
  }

  @Override
  public long leaderMillis() {
    return agreed.millis();
  }

  @Override
  public long witnessMillis() {
    return agreed.isKnown() ? agreed.millis() : own.wallMillis();
  }

  @Override
  public long leaps() {
    return agreed.leaps();
  }
}
