package io.tallyhall.replication.local;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.Split;
import java.util.List;
import java.util.function.Predicate;

/** A leader's proposals that change its group's bounds or members. */
public final class Reshaping {
  private final LocalReplica replica;
  private final Raft raft;
  private final HostContext host;
  private long lastReshapingIndex;

  /** The last step of a merge that it proposed. Nothing may follow one until it is applied. */
  private LogId proposedAlone = LogId.NONE;

  Reshaping(LocalReplica replica, Raft raft, HostContext host) {
    this.replica = replica;
    this.raft = raft;
    this.host = host;
  }

  void beginTerm() {
    lastReshapingIndex = 0;
  }

  /** Whether this leader has logged a split or a change of members, and not yet applied it. */
  boolean isUnderWay() {
    return replica.isServing() && lastReshapingIndex > raft.appliedIndex();
  }

  boolean takesEntries() {
    return raft.canPropose()
        && !replica.isStopped()
        && host.replicaLog().hasRoom()
        && (proposedAlone.index() <= raft.appliedIndex() || proposedAlone.term() != raft.term());
  }

  /** For the steps of a merge. */
  public boolean proposeAlone(int kind, byte[] command) {
    if (!takesEntries()) {
      return false;
    }
    proposedAlone = new LogId(raft.term(), replica.drive().propose(kind, command));
    return true;
  }

  public boolean proposeSplit(List<Position> points) {
    Bounds bounds = replica.positions();
    if (bounds == null
        || !mayBegin()
        || !raft.hasAvailableQuorum()
        || !Split.fits(bounds, points)
        || !requireNonNull(replica.state()).machine().mayLogSplit()) {
      return false;
    }
    Split split = Split.at(bounds, points, host.self(), host.environment().random());
    lastReshapingIndex = replica.drive().propose(AppliedState.SPLIT, split.encode());
    return true;
  }

  public boolean proposeChange(Membership.Change change, long node) {
    return proposeChange(raft -> raft.changeMembership(change, node));
  }

  public boolean proposeSwap(long learner, long voter) {
    return proposeChange(raft -> raft.swap(learner, voter));
  }

  private boolean proposeChange(Predicate<Raft> change) {
    if (!mayBegin() || !change.test(replica.drive())) {
      return false;
    }
    lastReshapingIndex = raft.lastIndex();
    return true;
  }

  /** One split or change at a time, so each is proposed for the bounds and members it will meet. */
  public boolean mayBegin() {
    return replica.canPropose() && lastReshapingIndex <= raft.appliedIndex();
  }
}
