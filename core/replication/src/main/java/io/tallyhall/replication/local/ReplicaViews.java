package io.tallyhall.replication.local;

import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RecoveryWait;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.persistence.DamagedGroups;
import io.tallyhall.replication.state.AppliedState;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes replicas, and tells the listener when a description changes. */
public final class ReplicaViews {
  private final DamagedGroups damage;
  private @Nullable ReplicaListener listener;
  private Function<LocalReplica, List<Long>> rivalsOf = _ -> List.of();

  public ReplicaViews(DamagedGroups damage) {
    this.damage = damage;
  }

  void findRivalsBy(Function<LocalReplica, List<Long>> rivalsOf) {
    this.rivalsOf = rivalsOf;
  }

  public void listen(ReplicaListener listener) {
    this.listener = listener;
  }

  public ReplicaView of(LocalReplica replica) {
    Raft raft = replica.raft();
    AppliedState state = replica.state();
    Membership members = state == null ? Membership.NONE : raft.appliedMembership();
    RecoveryWait wait = raft.recoveryWait();
    List<Long> awaited = wait == null ? List.of() : wait.nodes();
    List<Long> rivals =
        wait == null && replica.hasUsableLeader() ? List.of() : rivalsOf.apply(replica);
    return new ReplicaView(
        replica.group(),
        state == null ? null : state.bounds(),
        state == null ? 0 : state.config().generation(),
        raft.term(),
        raft.leader(),
        replica.successor(),
        members.voters(),
        members.learners(),
        (state != null && raft.leader() == Raft.NOBODY ? raft.membership() : members).voters(),
        replica.isServing(),
        rivals.isEmpty() ? waitsFor(wait, replica) : ReplicaView.Wait.RIVALS,
        rivals.isEmpty() ? awaited : rivals,
        damage.affects(replica.group()) || raft.lacksCommits(),
        replica.mergedAt(),
        replica.seal());
  }

  void report(LocalReplica replica) {
    if (listener == null) {
      return;
    }
    ReplicaView now = of(replica);
    if (!now.equals(replica.reported)) {
      replica.reported = now;
      listener.changed(now);
    }
  }

  /** Also for a replica never reported: the listener may know it from a listing. */
  public void dropped(LocalReplica replica) {
    ReplicaView last = replica.reported;
    if (listener != null) {
      listener.dropped(last == null ? of(replica) : last);
    }
  }

  private static ReplicaView.Wait waitsFor(@Nullable RecoveryWait wait, LocalReplica replica) {
    if (wait == null && !replica.hasUsableLeader()) {
      return ReplicaView.Wait.LEADER;
    } else if (wait == null) {
      return replica.seal() == null ? ReplicaView.Wait.NOTHING : ReplicaView.Wait.MERGE;
    }
    return switch (wait.reason()) {
      case SNAPSHOT -> ReplicaView.Wait.SNAPSHOT;
      case UNHEARD_VOTERS -> ReplicaView.Wait.PEERS;
      case BETTER_LOG -> ReplicaView.Wait.BEST_LOG;
    };
  }
}
