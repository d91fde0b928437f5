package io.tallyhall.replication.host;

import io.tallyhall.raft.Arbiter;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.persistence.AlonePromise;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Promised;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;

/** Passes a {@code vouch} command to one replica, and answers for this node as a learner. */
public final class VouchHandler {
  /**
   * A node of release 0.5.0 holds a seal for this long after a peer's clean stop. If a vouch passed
   * over it sooner, it could still let an old copy of this folder in unasked.
   */
  private static final long SEAL_LIFE_MILLIS = 30_000;

  private final HostContext host;
  private final long startedNanos;
  private final ReplicaRegistry replicas;
  private final Map<Long, AlonePromise> promises;

  public VouchHandler(
      HostContext host, ReplicaRegistry replicas, Map<Long, AlonePromise> promises) {
    this.promises = promises;
    this.host = host;
    this.startedNanos = host.nanos();
    this.replicas = replicas;
  }

  public VouchOutcome giveUpOn(long group, Collection<Long> gone) {
    LocalReplica replica = replicas.get(group);
    if (replica != null) {
      if (!replica.raft().hasRecovered() && mayHaveASeal()) {
        return replicas.damage().affects(group) ? VouchOutcome.DAMAGED : VouchOutcome.TOO_SOON;
      }
      replicas.ticks().tickOutOfTurn(replica);
      return replica.drive().giveUpOn(gone);
    }
    return replicas.damage().affects(group) ? VouchOutcome.DAMAGED : VouchOutcome.NOT_WAITING;
  }

  public void goOnAlone(
      long group, long listenMillis, Arbiter arbiter, Consumer<VouchOutcome> done) {
    LocalReplica replica = replicas.get(group);
    if (replicas.damage().affects(group)) {
      done.accept(VouchOutcome.DAMAGED);
    } else if (replica == null) {
      done.accept(VouchOutcome.NOT_A_PAIR);
    } else {
      replicas.ticks().tickOutOfTurn(replica);
      // The arbiter may use other replicas here, so it must not run within this one's tick.
      replica
          .drive()
          .goOnAlone(
              listenMillis,
              (claim, verdict) ->
                  host.environment().timers().after(0, () -> arbiter.decide(claim, verdict)));
      awaitOutcome(replica, done);
    }
  }

  /**
   * As a pair's learner, lets one voter go on alone. The other is refused until it shows a commit
   * of a later term than the claim's: the first took part in that, so it did not go on.
   */
  public void promiseAlone(
      long group, long voter, long term, long committedTerm, Consumer<VouchOutcome> done) {
    AlonePromise standing = promises.get(group);
    if (standing != null && standing.voter() != voter && committedTerm <= standing.term()) {
      done.accept(VouchOutcome.OTHERS_RIGHT);
    } else if (!host.replicaLog().hasRoom()) {
      done.accept(VouchOutcome.LEARNER_IN_DOUBT);
    } else {
      var promise = new AlonePromise(voter, Math.max(term, standing == null ? 0 : standing.term()));
      promises.put(group, promise);
      host.replicaLog().write(new Promised(group, promise));
      host.replicaLog().whenDurable(() -> done.accept(VouchOutcome.ACCEPTED));
    }
  }

  private boolean mayHaveASeal() {
    return !host.peers().allReadFormat6() && !host.hasPassed(SEAL_LIFE_MILLIS, startedNanos);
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
