package io.tallyhall.replication.host;

import io.tallyhall.raft.Raft;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import java.util.Collection;
import java.util.function.Consumer;

/** Passes a {@code vouch} command to one replica. */
public final class VouchHandler {
  private final HostContext host;
  private final ReplicaRegistry replicas;

  public VouchHandler(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public VouchOutcome giveUpOn(long group, Collection<Long> gone) {
    LocalReplica replica = replicas.get(group);
    if (replica != null) {
      replicas.ticks().tickOutOfTurn(replica);
      return replica.drive().giveUpOn(gone);
    }
    return replicas.damage().affects(group) ? VouchOutcome.DAMAGED : VouchOutcome.NOT_WAITING;
  }

  public void goOnAlone(long group, Consumer<VouchOutcome> done) {
    LocalReplica replica = replicas.get(group);
    if (replicas.damage().affects(group)) {
      done.accept(VouchOutcome.DAMAGED);
    } else if (replica == null) {
      done.accept(VouchOutcome.NOT_A_PAIR);
    } else {
      replicas.ticks().tickOutOfTurn(replica);
      replica.drive().goOnAlone();
      awaitOutcome(replica, done);
    }
  }

  /** One that was added for certain and is not being removed, so the other voter knows of it. */
  public boolean keepsALearner(long group) {
    LocalReplica replica = replicas.get(group);
    return replica != null
        && replica.raft().appliedMembership().learners().stream()
            .anyMatch(replica.raft().membership().learners()::contains);
  }

  private void awaitOutcome(LocalReplica replica, Consumer<VouchOutcome> done) {
    VouchOutcome outcome =
        replica.isRetired() ? VouchOutcome.NEWER_MEMBERS : replica.raft().aloneOutcome();
    if (outcome == VouchOutcome.ASKING) {
      host.environment().timers().after(Raft.TICK_MILLIS, () -> awaitOutcome(replica, done));
    } else {
      host.replicaLog().whenDurable(() -> done.accept(outcome));
    }
  }
}
