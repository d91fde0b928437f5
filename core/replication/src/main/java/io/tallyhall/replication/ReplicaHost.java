package io.tallyhall.replication;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.storage.KeyRecords;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs all of a node's Raft groups on one log. Decision thread only. */
public final class ReplicaHost {
  /** The directory's group, which has no positions and no records. */
  public static final long DIRECTORY = 0;

  public static final int MAX_SPLIT_CHILDREN = 256;

  private ReplicaHost() {}

  /** Recovers every replica from the disk, blocking. The caller has opened the record store. */
  public static ReplicaHost open(
      Environment environment,
      Peers peers,
      KeyRecords records,
      StateMachine.Factory ranges,
      StateMachine.Factory directory,
      ReplicationSettings settings)
      throws IOException {
    return new ReplicaHost();
  }

  /** Also reports every existing replica, in the next flush. */
  public void listen(ReplicaListener listener) {}

  /**
   * Makes a new cluster's group, with the same arguments on each of its voters; the first voter
   * stands for election first. Call it on every start: a node that has founded it ignores the call.
   */
  public void found(long group, Bounds bounds, List<Long> voters) {}

  /** Ends a turn: sends, starts the log write, applies, and tells the listener. */
  public void flush() {}

  /** True if {@link #flush} has more to do at once, so the thread must not sleep. */
  public boolean hasWork() {
    return false;
  }

  /** The connection to that node was reset or refused, so its followers may elect at once. */
  public void peerLost(long node) {}

  public @Nullable ReplicaView view(long group) {
    return null;
  }

  public List<ReplicaView> views() {
    return List.of();
  }

  /** On a leader: whether that member answers and has nearly all of the log. */
  public boolean hasCaughtUp(long group, long node) {
    return false;
  }

  /**
   * Proposes a split before each point, in ascending order and each with a {@code keyLow} of 0.
   * This and the next three calls return false and do nothing unless this node serves the group and
   * no other split or membership change is under way. True means proposed: watch the views.
   */
  public boolean split(long group, List<Position> points) {
    return false;
  }

  public boolean addLearner(long group, long node) {
    return false;
  }

  /** Also false unless the learner {@link #hasCaughtUp}. */
  public boolean promote(long group, long node) {
    return false;
  }

  /** Removes a voter or learner other than this node, which must hand over leadership first. */
  public boolean remove(long group, long node) {
    return false;
  }

  /** False unless this node serves the group and that voter {@link #hasCaughtUp}. */
  public boolean transferLeadership(long group, long node) {
    return false;
  }

  /** An operator states that this node's disk is not an old copy. */
  public void vouch() {}

  /**
   * Drops the local replica if a descriptor that does not list this node has a higher generation.
   * Replicas also find this out from their peers; this serves when all of those have left too.
   */
  public void dropIfOlder(long group, long generation) {}

  /** Every replica that this node restarted with knows a leader and has applied its commits. */
  public boolean isCaughtUp() {
    return false;
  }
}
