package io.tallyhall.replication.host;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.Seal;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.state.Absorption;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.GroupConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The steps of a merge that leaders take. Each does nothing if it does not apply now. True means
 * proposed: watch the views.
 */
public final class Merges {
  /** Leaves room in an entry of 1 MiB for the rest of an {@link Absorption}. */
  private static final int MOST_IMAGE_BYTES = (1 << 20) - (64 << 10);

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private long putOffUntilNanos = Long.MIN_VALUE;

  Merges(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /**
   * A node that lacks records hands ranges over, and could not fetch them if it took the lead back.
   */
  public boolean arePossible() {
    return host.peers().allReadFormat6() && !host.records().isDamaged(Bounds.ALL);
  }

  /** Seals no range here for that long, so that a backup can copy a workspace's ranges in peace. */
  public void putOff(long millis) {
    putOffUntilNanos = host.nanos() + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Tells whether the state of that group, which must be here, fits in one entry. */
  public void isSmallEnough(long group, Consumer<Boolean> answer) {
    LocalReplica replica = requireNonNull(replicas.get(group));
    if (replica.isStopped()) {
      answer.accept(false);
      return;
    }
    StateMachine.Image image = stateOf(replica).machine().freeze();
    host.environment()
        .submitContained(
            Workers.Lane.FLUSH,
            "A merge is put off",
            () -> fits(piecesOf(image)),
            answer,
            _ -> answer.accept(false));
  }

  /** Both must be served here, and have the same voters, all of which are up to date. */
  public boolean seal(long leftGroup, long rightGroup) {
    LocalReplica left = replicas.get(leftGroup);
    LocalReplica right = replicas.get(rightGroup);
    return arePossible()
        && host.nanos() >= putOffUntilNanos
        && left != null
        && right != null
        && left.reshaping().mayBegin()
        && right.reshaping().mayBegin()
        && stateOf(left).bounds().last().equals(stateOf(right).bounds().first().previous())
        && left.raft().membership().voters().equals(right.raft().membership().voters())
        && isSound(left)
        && isSound(right)
        && stateOf(left).machine().mayAbsorb(stateOf(right).machine())
        && stateOf(right).machine().mayLogSplit()
        && right.reshaping().proposeAlone(AppliedState.SEAL, sealFor(left).encode());
  }

  /**
   * Waits until every voter has the seal, and none says that it has stopped. Then any quorum that
   * commits the merge has all the keys that come with it.
   */
  public boolean absorb(long leftGroup, long rightGroup) {
    LocalReplica left = replicas.get(leftGroup);
    LocalReplica right = replicas.get(rightGroup);
    if (left == null
        || right == null
        || !left.reshaping().mayBegin()
        || right.isStopped()
        || right.raft().membership().voters().stream().anyMatch(right::isStoppedOn)
        || !sealFor(left).equals(right.seal())
        || !right.raft().membership().voters().stream().allMatch(right.raft()::hasWholeLog)
        || !stateOf(left).machine().mayAbsorb(stateOf(right).machine())) {
      return false;
    }
    List<byte[]> image = piecesOf(stateOf(right).machine().freeze());
    List<Long> signers = Absorption.signersOf(right.raft().appliedHistory());
    var merge =
        new Absorption(rightGroup, right.raft().applied(), stateOf(right).config(), signers, image);
    return fits(image)
        && stateOf(left).machine().rehearsesMerge(stateOf(right).bounds(), image.iterator())
        && left.reshaping().proposeAlone(AppliedState.ABSORB, merge.encode());
  }

  /**
   * On the leader of the range that the seal names: makes sure that it absorbs nothing under it.
   */
  public void callOff(Seal seal) {
    LocalReplica left = replicas.get(seal.into());
    if (left == null || left.state() == null || !sealFor(left).equals(seal)) {
      return;
    }
    if (left.reshaping().mayBegin()) {
      left.reshaping().proposeAlone(AppliedState.CALL_OFF, new byte[0]);
    } else if (left.isStopped()
        && left.raft().leader() == host.self()
        && host.replicaLog().hasRoom()
        && endOfGeneration(left).isEmpty()) {
      left.drive().proposeWithoutServing(AppliedState.CALL_OFF, new byte[0]);
    }
  }

  /** Whether a replica here {@link GroupConfig#rulesOut rules out} that merge. */
  public boolean isCalledOff(Seal seal, Position first) {
    // One that no leader backs may have run in a copy of the cluster.
    return replicas.any(
        each ->
            each.positions() != null
                && (stateOf(each).config().rulesOut(seal, first) || logRulesOut(each, seal))
                && each.raft().leader() != Raft.NOBODY);
  }

  /** Whether that group is sealed here for a stopped range that this node leads, and must wait. */
  public boolean waitsForAStoppedRange(long group) {
    LocalReplica right = replicas.get(group);
    Seal seal = right == null ? null : right.seal();
    if (right == null || seal == null) {
      return false;
    }
    LocalReplica left = replicas.get(seal.into());
    return left != null
        && left.isStopped()
        && left.raft().leader() == host.self()
        && !isCalledOff(seal, stateOf(right).bounds().first());
  }

  /** Only once the merge {@link #isCalledOff}, here or on another node. */
  public boolean unseal(long group, Seal seal) {
    LocalReplica right = replicas.get(group);
    return right != null
        && seal.equals(right.seal())
        && right.reshaping().proposeAlone(AppliedState.CALL_OFF, new byte[0]);
  }

  /** Drops the replicas here that this range, as the directory lists it, shows to be absorbed. */
  public void dropAbsorbedBy(long group, Bounds bounds, long generation, List<Long> voters) {
    if (replicas.histories().agreesWithHalfOf(voters)) {
      replicas
          .absorbed()
          .supersededBy(
              group, bounds, generation, gone -> replicas.histories().isConfirmed(gone, voters));
    }
  }

  private boolean isSound(LocalReplica replica) {
    Membership members = replica.raft().membership();
    return members.learners().isEmpty()
        && members.voters().size() % 2 == 1
        && members.voters().stream()
            .allMatch(node -> node == host.self() || replica.raft().isCaughtUp(node));
  }

  /** A stopped range's generation ends only in its log. */
  private static boolean logRulesOut(LocalReplica left, Seal seal) {
    return left.isStopped()
        && sealFor(left).equals(seal)
        && endOfGeneration(left)
            .filter(end -> end.kind() != AppliedState.ABSORB)
            .filter(end -> end.index() <= left.raft().committed())
            .isPresent();
  }

  /** The first entry that it has yet to apply and that begins another generation. */
  private static Optional<Entry> endOfGeneration(LocalReplica replica) {
    return replica.raft().entriesAfter(replica.raft().applied().index()).stream()
        .filter(entry -> entry.kind() != AppliedState.COMMAND && entry.kind() != Entry.NO_OP)
        .findFirst();
  }

  private static Seal sealFor(LocalReplica left) {
    return new Seal(left.group(), stateOf(left).config().generation());
  }

  private static AppliedState stateOf(LocalReplica replica) {
    return requireNonNull(replica.state());
  }

  private static List<byte[]> piecesOf(StateMachine.Image image) {
    List<byte[]> pieces = new ArrayList<>();
    image.encode(pieces::add);
    return pieces;
  }

  private static boolean fits(List<byte[]> image) {
    return image.stream().mapToLong(piece -> piece.length).sum() <= MOST_IMAGE_BYTES;
  }
}
