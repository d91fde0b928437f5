package io.tallyhall.replication.local;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.raft.Membership;
import io.tallyhall.replication.StateBudget;
import io.tallyhall.replication.state.AppliedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The heap that the replicas on this node and on its peers take, against each node's budget. Only
 * leaders and receivers of snapshots look at it. What is logged is applied whatever it says.
 */
public final class StateMemory implements StateBudget {
  /** One node's figures. */
  public record Use(long usedBytes, long budgetBytes) {}

  /** Consensus, routes and a leader's queues, which a replica has beside its state. */
  public static final long REPLICA_BYTES = 16 << 10;

  /** Large enough to be no bound, and small enough to calculate with. */
  private static final long UNBOUNDED = 1L << 60;

  /** A repair may take a node past its budget, as far as the heap's margin allows. */
  private static final double MOST_FOR_SNAPSHOTS = 1.5;

  /** A move that only evens out load leaves the workspaces here room to grow. */
  private static final double MOST_FOR_BALANCE = 0.75;

  private record Heard(Use use, long ownUsedBytes) {}

  private final ReplicaRegistry replicas;
  private final Map<Long, Heard> peers = new HashMap<>();
  private final Map<Long, Long> slicesByWorkspace = new HashMap<>();
  private long budgetBytes = UNBOUNDED;
  private long usedBytes;
  private boolean measured;

  public StateMemory(ReplicaRegistry replicas) {
    this.replicas = replicas;
  }

  public void setBudget(long bytes) {
    budgetBytes = Math.min(bytes, UNBOUNDED);
  }

  public Use use() {
    measure();
    return new Use(usedBytes, budgetBytes);
  }

  public void hear(long node, Use use) {
    measure();
    peers.put(node, new Heard(use, usedBytes));
  }

  @Override
  public long freeBytes(long group, double share) {
    measure();
    long free = (long) (share * budgetBytes) - usedBytes;
    LocalReplica replica = replicas.get(group);
    if (replica == null) {
      return free;
    }
    Membership members = replica.raft().membership();
    return Math.min(
        free, Math.min(leastFree(members.voters(), share), leastFree(members.learners(), share)));
  }

  @Override
  public long bytesOfSlices(Position position) {
    measure();
    return slicesByWorkspace.getOrDefault(position.workspace(), 0L);
  }

  /** Whether the group's nodes have room for that many more replicas. */
  public boolean fitsSplit(long group, int children) {
    return children * REPLICA_BYTES <= freeBytes(group, 1);
  }

  /** What this node's replica of the group takes; 0 if it has none. */
  public long bytesOf(long group) {
    LocalReplica replica = replicas.get(group);
    return replica == null ? 0 : bytesOf(replica);
  }

  /** Whether one more replica of that size may come, for a repair or else for balance. */
  public boolean fitsReplica(long bytes, boolean repair) {
    measure();
    return usedBytes + bytes <= (repair ? MOST_FOR_SNAPSHOTS : MOST_FOR_BALANCE) * budgetBytes;
  }

  /** Whether a state of that size may take the place of the replica's own. */
  public boolean fitsSnapshot(LocalReplica replica, long heapBytes) {
    long growth = REPLICA_BYTES + heapBytes - bytesOf(replica);
    return growth <= 0 || fitsReplica(growth, true);
  }

  /** Replicas change only in a step, so one measure serves until the next. */
  public void replicasStepped() {
    measured = false;
  }

  /** A peer is taken to have grown as this node has since its report, since they share ranges. */
  private long leastFree(List<Long> nodes, double share) {
    long least = UNBOUNDED;
    for (int i = 0; i < nodes.size(); i++) {
      Heard heard = peers.get(nodes.get(i));
      if (heard != null) {
        long used = heard.use().usedBytes() + usedBytes - heard.ownUsedBytes();
        least = Math.min(least, (long) (share * heard.use().budgetBytes()) - used);
      }
    }
    return least;
  }

  private void measure() {
    if (measured) {
      return;
    }
    measured = true;
    usedBytes = 0;
    slicesByWorkspace.clear();
    for (LocalReplica replica : replicas.all()) {
      long bytes = bytesOf(replica);
      usedBytes += bytes;
      Bounds bounds = replica.positions();
      if (bounds != null && bounds.first().workspace() == bounds.last().workspace()) {
        slicesByWorkspace.merge(bounds.first().workspace(), bytes, Long::sum);
      }
    }
  }

  private static long bytesOf(LocalReplica replica) {
    AppliedState state = replica.state();
    return REPLICA_BYTES + (state == null ? 0 : state.machine().heapBytes());
  }
}
