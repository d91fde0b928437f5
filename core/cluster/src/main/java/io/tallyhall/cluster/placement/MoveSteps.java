package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.Map;

/**
 * The leader's side of a {@link Move}: add a learner, wait for its copy, promote it, hand over
 * leadership, remove the old voter. Each repetition of the move takes at most one step.
 */
final class MoveSteps {
  static final RpcMethod<Move.Order, Move.Progress> STEP =
      new RpcMethod<>("move", Move.Order.class, Move.Progress.class);

  /** A move that is not repeated for this long has lost the node that wanted it. */
  static final long CLAIM_MILLIS = 1_500;

  private record Copy(boolean complete) {}

  private static final RpcMethod<Move, Copy> HAS_COPY =
      new RpcMethod<>("has-copy", Move.class, Copy.class);

  private static final class Claim {
    final long move;
    long renewedMillis;
    long stalledUntilMillis = Long.MIN_VALUE;

    Claim(long move) {
      this.move = move;
    }
  }

  private final Wiring node;
  private final ReplicaHost host;
  private final LocalRanges ranges;
  private final FailureDetector liveness;
  private final LeadershipTransfer handover;
  private final int configuredReplicas;
  private final Map<Long, Claim> claims = new HashMap<>();

  MoveSteps(
      Wiring node,
      ReplicaHost host,
      LocalRanges ranges,
      FailureDetector liveness,
      LeadershipTransfer handover,
      int configuredReplicas) {
    this.node = node;
    this.host = host;
    this.ranges = ranges;
    this.liveness = liveness;
    this.handover = handover;
    this.configuredReplicas = configuredReplicas;
    node.calls().serve(HAS_COPY, move -> new Copy(host.machine(move.group()) != null));
    node.calls()
        .serve(
            STEP,
            order -> {
              node.book().learn(order.destination());
              return new Move.Progress(
                  advance(order.move(), order.votersToKeep()),
                  node.routes().pageOf(order.move().group()));
            });
  }

  boolean isClaimed(long group) {
    claims.values().removeIf(claim -> node.nowMillis() - claim.renewedMillis > CLAIM_MILLIS);
    return claims.containsKey(group);
  }

  private Move.State advance(Move move, int votersToKeep) {
    ReplicaView view = host.view(move.group());
    if (view == null || !view.serving()) {
      return Move.State.UNDER_WAY;
    }
    if (!isClaimed(move.group())) {
      claims.put(move.group(), new Claim(move.id()));
    }
    Claim claim = requireNonNull(claims.get(move.group()));
    if (claim.move != move.id()) {
      return Move.State.BLOCKED;
    }
    claim.renewedMillis = node.nowMillis();
    boolean spareVoter = view.voters().size() % 2 == 0 && view.voters().size() > votersToKeep;
    Move.State state =
        move.to() == Peers.NOBODY || view.voters().contains(move.to())
            ? finish(move, view, claim, spareVoter)
            : bringIn(move, view, claim, spareVoter);
    if (state != Move.State.UNDER_WAY) {
      claims.remove(move.group());
    }
    return state;
  }

  private Move.State bringIn(Move move, ReplicaView view, Claim claim, boolean spareVoter) {
    long group = move.group();
    if (!view.learners().contains(move.to())) {
      if (move.from() != Peers.NOBODY && !view.voters().contains(move.from())) {
        return Move.State.NO_REPLICA_TO_MOVE;
      }
      if (move.from() == Peers.NOBODY ? view.voters().size() >= configuredReplicas : spareVoter) {
        return Move.State.BLOCKED;
      }
      if (view.learners().isEmpty()) {
        host.addLearner(group, move.to());
      } else {
        host.remove(group, view.learners().getFirst());
      }
    } else if (!host.hasCaughtUp(group, move.to())
        || view.voters().stream().anyMatch(liveness::isDead)) {
      // A learner that was vouched for could be promoted first, but then no voter could be spared.
      removeDeadVoter(move, view);
    } else if (hasStalled(move, claim)) {
      host.promote(group, move.to());
    }
    return Move.State.UNDER_WAY;
  }

  /**
   * A learner counts as caught up only after hearing from every voter, so a dead one must go first;
   * but not before the copy is complete, since until then it is the best hope if another fails.
   */
  private void removeDeadVoter(Move move, ReplicaView view) {
    view.voters().stream()
        .filter(liveness::isDead)
        .findFirst()
        .ifPresent(
            dead ->
                node.calls()
                    .call(
                        move.to(),
                        HAS_COPY,
                        move,
                        CLAIM_MILLIS,
                        copy -> {
                          if (copy != null && copy.complete()) {
                            host.remove(move.group(), dead);
                          }
                        }));
  }

  private Move.State finish(Move move, ReplicaView view, Claim claim, boolean spareVoter) {
    boolean leaving = view.voters().contains(move.from());
    if (leaving && !spareVoter) {
      return Move.State.ALREADY_A_REPLICA;
    }
    if (leaving && move.from() != node.self()) {
      host.remove(move.group(), move.from());
    } else if (move.lead()
        && move.to() != node.self()
        && (!leaving || host.hasCaughtUp(move.group(), move.to()))) {
      if (move.from() != Peers.NOBODY || hasStalled(move, claim)) {
        host.transferLeadership(move.group(), move.to());
      }
    } else if (leaving) {
      handover.toAnyFollower(view);
    } else {
      return Move.State.DONE;
    }
    return Move.State.UNDER_WAY;
  }

  private boolean hasStalled(Move move, Claim claim) {
    LedRange led = ranges.led(move.group());
    if (move.stallMillis() > 0 && claim.stalledUntilMillis == Long.MIN_VALUE && led != null) {
      led.stall(move.stallMillis());
      claim.stalledUntilMillis = node.nowMillis() + move.stallMillis();
    }
    return node.nowMillis() >= claim.stalledUntilMillis;
  }
}
