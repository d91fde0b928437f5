package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.Neighbour;
import io.tallyhall.cluster.routes.ReplicationPolicy;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The moves that are needed whatever the load. A leader replaces dead voters, adds missing ones and
 * clears up after abandoned moves. Any node moves its own replicas away when it drains, or when
 * they share a host or zone with another that they need not.
 */
final class Repairer {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
  private static final int MOVES_AT_ONCE = 4;

  /** In a cluster of one zone every replica overlaps for good, so the search is not made often. */
  private static final long OVERLAP_CHECK_MILLIS = 5_000;

  private final Wiring node;
  private final PlacementContext context;
  private final int configuredReplicas;

  /** When each led group was first seen untidy with no move claiming it. */
  private final Map<Long, Long> untidySinceMillis = new HashMap<>();

  private long nextOverlapCheckMillis = Long.MIN_VALUE;

  Repairer(Wiring node, PlacementContext context, int configuredReplicas) {
    this.node = node;
    this.context = context;
    this.configuredReplicas = configuredReplicas;
  }

  /** Returns whether a replica still lacks a place. */
  boolean tick(boolean draining) {
    untidySinceMillis.keySet().removeIf(group -> !node.replicas().leads(group));
    boolean mayLeave = draining || node.nowMillis() >= nextOverlapCheckMillis;
    if (mayLeave) {
      nextOverlapCheckMillis = node.nowMillis() + OVERLAP_CHECK_MILLIS;
    }
    boolean wanting = false;
    for (ReplicaView view : node.replicas().all()) {
      if (!view.serving() && !mayLeave) {
        continue;
      }
      if (context.isBusy(view.group()) || view.leader() == Peers.NOBODY) {
        untidySinceMillis.remove(view.group());
      } else if (context.underWay() < MOVES_AT_ONCE) {
        wanting |= view.serving() && mend(view);
        if (mayLeave && !context.isBusy(view.group()) && context.isSound(view)) {
          wanting |= leave(view, draining);
        }
      }
    }
    return wanting;
  }

  private boolean mend(ReplicaView view) {
    int voters = view.voters().size();
    int wanted =
        ReplicationPolicy.wanted(context.peerLoads().overview().members(), configuredReplicas);
    Optional<Long> dead = view.voters().stream().filter(context.liveness()::isDead).findFirst();
    boolean untidy = voters % 2 == 0 || !view.learners().isEmpty();
    if (!untidy) {
      untidySinceMillis.remove(view.group());
    } else if (!isAbandoned(view.group())) {
      return false;
    }
    // The count of members may be stale or unknown, so it can add voters but never remove one.
    if (voters > configuredReplicas) {
      context
          .mover()
          .start(
              view.group(), dead.orElseGet(() -> leastUseful(view)), Peers.NOBODY, false, _ -> {});
    } else if (dead.isPresent() || voters < wanted || voters % 2 == 0) {
      return replace(view, dead.orElse(Peers.NOBODY));
    } else if (untidy) {
      context.host().remove(view.group(), view.learners().getFirst());
    }
    return false;
  }

  private boolean isAbandoned(long group) {
    long now = node.nowMillis();
    return now - untidySinceMillis.computeIfAbsent(group, _ -> now) >= MoveSteps.CLAIM_MILLIS;
  }

  private boolean replace(ReplicaView view, long dead) {
    Optional<Neighbour> best = bestPlace(view, dead);
    if (best.isEmpty() && !view.learners().isEmpty()) {
      context.host().remove(view.group(), view.learners().getFirst());
    }
    best.ifPresent(
        taker -> {
          Runnable start =
              () -> {
                LOG.info(
                    "Copying range {} to {}, which lacks a replica",
                    view.group(),
                    taker.member().name());
                context.mover().start(view.group(), dead, taker.member().id(), false, _ -> {});
              };
          context.offers().make(taker.member().id(), needed(view, false), start);
        });
    return best.isEmpty();
  }

  private boolean leave(ReplicaView view, boolean draining) {
    int overlap = context.overlap(node.book().self(), view, node.self());
    if (!draining && overlap == 0) {
      return false;
    }
    Optional<Neighbour> best =
        bestPlace(view, node.self())
            .filter(
                taker -> draining || context.overlap(taker.member(), view, node.self()) < overlap);
    best.ifPresent(
        taker ->
            context.moveAway(
                taker.member().id(),
                needed(view, view.serving()),
                () -> nextOverlapCheckMillis = node.nowMillis()));
    return draining && best.isEmpty();
  }

  private Offers.Offer needed(ReplicaView view, boolean lead) {
    double rate = context.meter().rate(view.group());
    long bytes = context.host().memory().bytesOf(view.group());
    return new Offers.Offer(view.group(), rate, bytes, lead, true, true, Load.NONE, 0);
  }

  /** The least overlap with the voters that stay; then a copy already begun; then the lightest. */
  private Optional<Neighbour> bestPlace(ReplicaView view, long leaving) {
    return context.offers().takers().stream()
        .filter(taker -> !view.voters().contains(taker.member().id()))
        .min(
            Comparator.<Neighbour>comparingInt(
                    taker -> context.overlap(taker.member(), view, leaving))
                .thenComparing(taker -> !view.learners().contains(taker.member().id()))
                .thenComparingDouble(taker -> taker.load().appliedWeight()));
  }

  /** One that takes no load, or else overlaps most; never this leader, if there is a choice. */
  private long leastUseful(ReplicaView view) {
    Map<Long, Neighbour> neighbours = context.peerLoads().all();
    ToLongFunction<Long> uselessness =
        id -> {
          Neighbour voter = neighbours.get(id);
          if (voter == null) {
            return Long.MAX_VALUE;
          }
          return voter.load().open()
              ? context.overlap(voter.member(), view, id)
              : Integer.MAX_VALUE;
        };
    return view.voters().stream()
        .filter(id -> id != node.self())
        .max(Comparator.comparingLong(uselessness))
        .orElseThrow();
  }
}
