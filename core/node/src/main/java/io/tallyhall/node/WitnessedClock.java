package io.tallyhall.node;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.raft.RaftClock;

/** The agreed time, as leaders show it to their followers and as followers check it. */
record WitnessedClock(MajorityClock agreed) implements RaftClock {
  @Override
  public boolean isWitnessed() {
    return true;
  }

  @Override
  public long millis() {
    return agreed.millis();
  }

  @Override
  public boolean isKnown() {
    return agreed.isKnown();
  }

  @Override
  public long leaps() {
    return agreed.leaps();
  }
}
