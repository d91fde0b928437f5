package io.tallyhall.replication.snapshot;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import java.util.HashMap;
import java.util.Map;

/**
 * Fetches records that the store has lost. The replica keeps its log and its vote, which are sound,
 * and meanwhile the store answers no miss in the damaged bounds.
 */
public final class RecordRepair {
  private final HostContext host;
  private final ReplicaRegistry replicas;

  /** By group: no lost record came from a later entry than this. */
  private final Map<Long, Long> lostThrough = new HashMap<>();

  public RecordRepair(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public void recordsDamaged() {
    lostThrough.clear();
  }

  public boolean isNeededBy(LocalReplica replica) {
    Bounds positions = replica.positions();
    return positions != null && host.records().isDamaged(positions);
  }

  /** Whether the records of a snapshot at that index include all that the replica has lost. */
  boolean isRepairedBy(LocalReplica replica, long index) {
    return isNeededBy(replica)
        && index >= lostThrough.getOrDefault(replica.group(), Long.MAX_VALUE);
  }

  public boolean isNeeded() {
    return host.records().isDamaged(Bounds.ALL);
  }

  public void askLeaders() {
    if (!isNeeded()) {
      lostThrough.clear();
      return;
    }
    for (LocalReplica replica : replicas.all()) {
      long leader = replica.raft().leader();
      if (!isNeededBy(replica)) {
        lostThrough.remove(replica.group());
      } else if (leader != Raft.NOBODY && leader != host.self()) {
        lostThrough.putIfAbsent(replica.group(), replica.raft().applied().index());
        var kind = SnapshotMessage.Kind.WANTED;
        new SnapshotMessage(kind, replica.group(), 0, 0, SnapshotMessage.NOTHING)
            .send(host.peers(), leader);
      }
    }
  }
}
