package io.tallyhall.node;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.platform.Clock;
import io.tallyhall.raft.RaftClock;
import java.util.function.IntSupplier;

/** The agreed time, as leaders show it to their followers and as followers check it. */
record WitnessedClock(MajorityClock agreed, Clock own, IntSupplier clusterFormat)
    implements RaftClock {
  private static final int FIRST_FORMAT = 3;

  @Override
  public boolean isWitnessed() {
    return clusterFormat.getAsInt() >= FIRST_FORMAT;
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
