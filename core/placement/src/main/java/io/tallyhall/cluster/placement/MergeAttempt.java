package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.Seal;
import java.util.Comparator;
import java.util.List;

/**
 * One merge, as the left range's leader drives it: it takes the lead of the right range, moves its
 * replicas to the left one's nodes, seals it and absorbs it. Nobody else remembers the attempt, so
 * if it ends early, {@link Seals} lets both ranges go on as they were.
 */
final class MergeAttempt {
  enum Outcome {
    UNDER_WAY,
    MERGED,
    GIVEN_UP
  }

  /** For each step but a move. */
  private static final long PATIENCE_MILLIS = 3_000;

  /** The right range serves nothing meanwhile. */
  private static final long SEALED_MILLIS = 250;

  final long right;
  final MergePolicy.Weight weight;
  final Seal seal;

  private final Site site;
  private final MergePolicy policy;
  private final Relocations relocations;
  private final MoveRequester moveRequester;
  private final Bounds rightBounds;
  private long deadlineMillis;
  private boolean moving;
  private boolean sealed;

  MergeAttempt(
      Site site,
      MergePolicy policy,
      Relocations relocations,
      MoveRequester moveRequester,
      ReplicaView left,
      RangeDescriptor right,
      MergePolicy.Weight weight) {
    this.site = site;
    this.policy = policy;
    this.relocations = relocations;
    this.moveRequester = moveRequester;
    this.right = right.group();
    this.weight = weight;
    rightBounds = right.bounds();
    seal = new Seal(left.group(), left.generation());
    deadlineMillis = site.nowMillis() + PATIENCE_MILLIS;
  }

  boolean isMoving() {
    return moving;
  }

  Outcome step() {
    ReplicaView left = site.replicas().view(seal.into());
    if (left != null && requireNonNull(left.bounds()).contains(rightBounds.first())) {
      return Outcome.MERGED;
    }
    RangeDescriptor other = site.routes().get(right);
    if (left == null
        || !left.serving()
        || left.generation() != seal.generation()
        || !relocations.isHealthy(left)
        || other == null
        || !other.bounds().equals(rightBounds)
        || !other.voters().stream().allMatch(site.book()::isReachable)
        || (!moving && site.nowMillis() > deadlineMillis)) {
      return Outcome.GIVEN_UP;
    }
    if (sealed) {
      site.host().merges().absorb(left.group(), right);
    } else if (!moving && site.replicas().leads(right) && other.voters().equals(left.voters())) {
      trySeal(left);
    } else if (!moving && !moveNext(left, other)) {
      return Outcome.GIVEN_UP;
    }
    return Outcome.UNDER_WAY;
  }

  private void trySeal(ReplicaView left) {
    sealed =
        policy.mayGrow(requireNonNull(left.bounds()))
            && policy.areStillCold(left, right)
            && site.host().merges().seal(left.group(), right);
    if (sealed) {
      deadlineMillis =
          site.nowMillis()
              + left.voters().stream()
                  .mapToLong(voter -> site.rpc().stretch(voter, SEALED_MILLIS))
                  .max()
                  .orElseThrow();
    }
  }

  /** The lead comes first, so that no other leader moves the replicas back to its own lane. */
  private boolean moveNext(ReplicaView left, RangeDescriptor other) {
    boolean lead = !site.replicas().leads(right);
    Member to =
        lead
            ? site.book().self()
            : site.book().members(left.voters()).stream()
                .filter(voter -> !other.voters().contains(voter.id()))
                .findFirst()
                .orElse(null);
    if (to == null) {
      return false;
    }
    long from = Peers.NOBODY;
    if (!other.voters().contains(to.id())) {
      from = replacedBy(to, left, other);
      if (from == Peers.NOBODY || !hasRoom(to)) {
        return false;
      }
    }
    moving = true;
    moveRequester.start(
        right,
        from,
        to.id(),
        lead,
        ended -> {
          moving = false;
          deadlineMillis = site.nowMillis() + (ended == Move.State.DONE ? PATIENCE_MILLIS : -1);
        });
    return true;
  }

  /** Its own node's other lane, or else the voter that shares most with it. */
  private long replacedBy(Member to, ReplicaView left, RangeDescriptor other) {
    return site.book().members(other.voters()).stream()
        .filter(voter -> !left.voters().contains(voter.id()))
        .max(
            Comparator.comparing(to::isSiblingOf)
                .thenComparingInt(voter -> ReplicationPolicy.overlap(to, List.of(voter))))
        .map(Member::id)
        .orElse(Peers.NOBODY);
  }

  private boolean hasRoom(Member taker) {
    PeerLoads.MemberLoad peer = site.peerLoads().all().get(taker.id());
    Load load =
        taker.id() == site.book().selfId()
            ? site.meter().actual()
            : peer == null ? Load.NONE : peer.load();
    return load.open()
        && !load.standsIn()
        && !load.storage().plus(weight.recordBytes()).isNearlyFull();
  }
}
