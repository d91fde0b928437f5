package io.tallyhall.range.leader;

import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.replication.Replica;

/** The time that a range's leader goes by, which never falls behind what has been logged. */
public final class RangeTime {
  private final LedgerState ledger;
  private final Replica replica;
  private final LeaderContext node;
  private long floorMs;

  RangeTime(LedgerState ledger, Replica replica, LeaderContext node) {
    this.ledger = ledger;
    this.replica = replica;
    this.node = node;
  }

  /** Without the time, neither a hold's expiry nor a key's age can be judged. */
  public boolean isKnown() {
    return node.millis() != 0;
  }

  /** The least that the next entry will be stamped with. */
  public long nowMs() {
    return Math.max(Math.min(node.millis(), replica.latestStampMillis()), loggedMs());
  }

  /** Runs once {@link #nowMs} has reached the present, or this node has ceased to lead. */
  public void whenCurrent(Runnable action) {
    if (isKnown() && replica.mustConfirmTime()) {
      replica.afterTimeIsConfirmed(action);
    } else {
      action.run();
    }
  }

  /** The latest time that a range is known to have logged. No other may be passed on. */
  public long loggedMs() {
    return Math.max(floorMs, ledger.timeMs());
  }

  /** Another range has logged this time, so this one must not decide in an earlier period. */
  public void catchUpTo(long timeMs) {
    floorMs = Math.max(floorMs, timeMs);
  }

  boolean mayStamp() {
    return isKnown() && replica.latestStampMillis() != 0;
  }
}
