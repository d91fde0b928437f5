package io.tallyhall.replication.host;

import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RecoveryWait;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Brings a range with stopped replicas under a leader that has not stopped, whose snapshots then
 * replace them. While there is none, a stopped one stays Raft's leader, so that no elections add to
 * the log.
 */
final class StoppedReplicas {
  static final long INTERVAL_MILLIS = 250;

  /** Time for a follower to learn of the commit, to stop too, and to say so. */
  private static final int ROUNDS_BEFORE_RESIGNING = 3;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private Map<Long, Integer> roundsBesideAnAbleVoter = Map.of();

  StoppedReplicas(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  void run() {
    Map<Long, Integer> rounds = new HashMap<>();
    for (LocalReplica replica : replicas.stopped()) {
      long group = replica.group();
      long leader = replica.raft().leader();
      if (leader != host.self() && leader != Raft.NOBODY) {
        tellOfStop(group, leader);
      } else if (leader == host.self() && hasAnAbleVoter(replica)) {
        int now = roundsBesideAnAbleVoter.getOrDefault(group, 0) + 1;
        if (now < ROUNDS_BEFORE_RESIGNING) {
          rounds.put(group, now);
        } else {
          replica.drive().resign();
        }
      } else if (leader == host.self() && host.peers().allReadFormat8()) {
        replica.raft().membership().voters().stream()
            .filter(voter -> voter != leader && !replica.raft().isCaughtUp(voter))
            .forEach(voter -> tellOfStop(group, voter));
      }
    }
    roundsBesideAnAbleVoter = rounds;
  }

  /**
   * Takes a stopped replica's request for a snapshot. False if one from here would be of no use.
   */
  boolean hear(long from, SnapshotMessage wanted) {
    LocalReplica replica = replicas.get(wanted.group());
    if (replica == null) {
      return true;
    }
    replica.hearOfStop(from);
    return !replica.isStopped() && replica.raft().leader() == host.self();
  }

  /**
   * Whether what the replica lacks may come only with a mended release. A stopped leader gets no
   * snapshot for its damaged records, and removes no lost member that a follower waits to hear.
   */
  boolean awaitsAMendedRelease(LocalReplica replica) {
    Raft raft = replica.raft();
    if (raft.leader() == host.self()) {
      return replica.isStopped()
          && raft.membership().voters().stream().anyMatch(replica::isStoppedOn)
          && !hasAnAbleVoter(replica);
    }
    RecoveryWait wait = replica.isStoppedOn(raft.leader()) ? raft.recoveryWait() : null;
    return wait != null && wait.reason() == RecoveryWait.Reason.UNHEARD_VOTERS;
  }

  private void tellOfStop(long group, long node) {
    SnapshotMessage.wanted(group, SnapshotMessage.STOPPED).send(host.peers(), node);
  }

  private boolean hasAnAbleVoter(LocalReplica leader) {
    return leader.raft().membership().voters().stream()
        .anyMatch(voter -> leader.raft().isCaughtUp(voter) && !leader.isStoppedOn(voter));
  }
}
