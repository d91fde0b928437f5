package io.tallyhall.replication.local;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.raft.Message;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.Seal;
import io.tallyhall.replication.persistence.ReplicaLogRecord.MergeApplied;
import io.tallyhall.replication.state.Absorption;
import io.tallyhall.replication.state.AppliedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the replicas of groups that merges have ended, and tells those that linger elsewhere. A
 * lingering one is harmless, since every voter has logged the seal, and nothing can end that.
 */
public final class AbsorbedGroups {
  private static final Logger LOG = LoggerFactory.getLogger(AbsorbedGroups.class);

  private final HostContext host;
  private final ReplicaRegistry replicas;

  /** Known to be absorbed, and still here. */
  private final Set<Long> ended = new TreeSet<>();

  /** Null once the start is over. */
  private @Nullable List<Bounds> lackingAtStart = new ArrayList<>();

  private long mergesWithoutRecords;

  AbsorbedGroups(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Until a checkpoint, a restart would count the records of these as lost again. */
  public long mergesWithoutRecords() {
    return mergesWithoutRecords;
  }

  /** The store takes no change while it replays. */
  public void endReplay(List<Bounds> absorbedWithoutRecords) {
    List<Bounds> lacking = requireNonNull(lackingAtStart);
    lackingAtStart = null;
    lacking.addAll(absorbedWithoutRecords);
    lacking.forEach(this::lacksRecords);
  }

  private void lacksRecords(Bounds absorbed) {
    if (lackingAtStart != null) {
      lackingAtStart.add(absorbed);
      return;
    }
    LOG.warn(
        "This node missed some keys of a range that was merged, and fetches them from its peers");
    mergesWithoutRecords++;
    host.records().markLost(absorbed);
  }

  /**
   * Before the merge applies, since the absorbed replica here puts its last records. Returns the
   * stop that keeps it from doing so, if any. Dropping its log could then lose those keys.
   */
  @Nullable ReplicaStop applyToTheSeal(Absorption merge) {
    LocalReplica right = replicas.get(merge.group());
    if (right == null || right.state() == null) {
      return null;
    }
    right.drive().learnCommitted(merge.sealed());
    right.applyAll();
    long sealIndex = merge.sealed().index();
    return right.raft().appliedIndex() < sealIndex && sealIndex <= right.raft().committed()
        ? right.stop()
        : null;
  }

  /** Just after {@code left} has applied the merge. The records come from the replica here. */
  void merged(LocalReplica left, long index, Absorption merge) {
    LocalReplica right = replicas.get(merge.group());
    AppliedState state = right == null ? null : right.state();
    long sealedIndex = 0;
    if (right != null && state != null) {
      sealedIndex = state.config().equals(merge.config()) ? right.raft().applied().index() : 0;
    }
    Bounds taken = merge.config().bounds();
    host.replicaLog()
        .write(new MergeApplied(left.group(), index, merge.group(), sealedIndex, taken));
    replicas.drop(right == null ? replicas.startEmpty(merge.group()) : right, Absorption.GONE);
    if (sealedIndex == 0) {
      lacksRecords(taken);
    }
  }

  /** A range keeps its first position for life, so one that has lost it to a later one is gone. */
  public void supersededBy(
      long group, Bounds bounds, long generation, Predicate<LocalReplica> mayGo) {
    for (LocalReplica other : replicas.all()) {
      Bounds had = other.positions();
      if (had != null
          && other.group() != group
          && bounds.contains(had.first())
          && requireNonNull(other.state()).config().generation() < generation
          && mayGo.test(other)) {
        ended.add(other.group());
      }
    }
  }

  void tick() {
    for (long group : List.copyOf(ended)) {
      LocalReplica replica = replicas.get(group);
      if (replica == null) {
        ended.remove(group);
      } else if (!replica.hasUnapplied() && !isAwaitedHere(replica)) {
        replicas.drop(replica, Absorption.GONE);
      }
    }
  }

  /**
   * Whether its neighbour's replica here has yet to apply the merge, and needs its records then.
   */
  private boolean isAwaitedHere(LocalReplica right) {
    Seal seal = right.lastLoggedSeal();
    LocalReplica left = seal == null ? null : replicas.get(seal.into());
    AppliedState state = left == null ? null : left.state();
    return seal != null && state != null && state.config().generation() <= seal.generation();
  }

  /** For a group that has no replica here. True if it is known to be absorbed. */
  boolean answers(long from, RaftEnvelope envelope) {
    Position first = envelope.first();
    boolean isGone =
        replicas.removedBy(envelope.group()).equals(Absorption.GONE)
            || (first != null
                && !replicas.hasOwner(first, owner -> owner.mergedAt() <= envelope.mergedAt())
                && replicas.hasOwner(first, LocalReplica::hasUsableLeader));
    if (isGone && !(envelope.message() instanceof Message.Report)) {
      Message gone = Message.Report.ofDropped(Message.Question.IDLE, Absorption.GONE);
      replicas.send(from, new RaftEnvelope(envelope.group(), null, 0, gone));
    }
    return isGone;
  }

  /**
   * True if the message is such an answer. It takes a quorum of them, since one folder may have
   * merged the range in a copy of the cluster.
   */
  boolean hears(long from, RaftEnvelope envelope) {
    if (!(envelope.message() instanceof Message.Report report)
        || !report.settled().equals(Absorption.GONE)) {
      return false;
    }
    LocalReplica replica = replicas.get(envelope.group());
    if (replica != null
        && replica.calledGoneBy(from)
        && replicas.histories().isConfirmed(replica, List.of(from))) {
      ended.add(replica.group());
    }
    return true;
  }
}
