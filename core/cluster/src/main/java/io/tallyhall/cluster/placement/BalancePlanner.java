package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds the range and the taker that would do most to even out the load. It changes nothing. */
public final class BalancePlanner {
  /** How load leaves this node. */
  enum Way {
    HANDOVER,
    /** The taker leads the range, and its {@link Regrouper} fetches the other replicas. */
    LED_COPY,
    FOLLOWED_COPY
  }

  record Plan(MemberLoad taker, Offers.Offer offer, double gain) {
    double ledAfter() {
      return taker.load().led() + offer.rate();
    }
  }

  /** More peers mean emptier frames, so a node that is not yet a peer must be this much better. */
  private static final double NEW_PEER_FACTOR = 4;

  /** Of the tolerated gap: a taker within this much of the lightest counts as the lightest. */
  private static final double AS_LIGHT = 0.25;

  private final AddressBook book;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Offers offers;
  private final Relocations relocations;
  private final Tolerance tolerance;

  public BalancePlanner(
      AddressBook book,
      LocalReplicas replicas,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Offers offers,
      Relocations relocations,
      Tolerance tolerance) {
    this.book = book;
    this.replicas = replicas;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.offers = offers;
    this.relocations = relocations;
    this.tolerance = tolerance;
  }

  Optional<Plan> best(Way way, List<ReplicaView> movable, Load own) {
    boolean lead = way != Way.FOLLOWED_COPY;
    boolean copy = way != Way.HANDOVER;
    Map<Long, MemberLoad> known = peerLoads.all();
    Map<Long, Double> applied = lead ? Map.of() : appliedWeights(known);
    Plan best = null;
    for (ReplicaView view : movable) {
      int times = lead ? 1 : view.voters().size();
      double gap = tolerance.gap(times, copy);
      if (view.serving() != lead
          || (copy && !relocations.isHealthy(view))
          || (!lead && sharesItsLoad(view, applied, own, gap))) {
        continue;
      }
      List<MemberLoad> takers =
          known.values().stream().filter(taker -> suits(way, view, taker, own, gap)).toList();
      long group = view.group();
      long bytes = host.memory().bytesOf(group);
      var unbounded =
          new Offers.Offer(
              group, meter.rate(group), bytes, lead, copy, Offers.Reason.BALANCE, own, gap, 0);
      double usual = way == Way.LED_COPY ? 0 : tolerance.ceiling(times);
      Offers.Offer offer = unbounded.upTo(Math.max(usual, ceilingOfLightest(unbounded, takers)));
      for (MemberLoad taker : takers) {
        long id = taker.member().id();
        boolean newPeer = !lead && !replicas.peers().contains(id);
        double gain = offer.gain(taker.load()) / (newPeer ? NEW_PEER_FACTOR : 1);
        if (gain > (best == null ? 0 : best.gain()) && !offers.hasJustRefused(id)) {
          best = new Plan(taker, offer, gain);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * Lets only the lightest taker accept. Several givers may pick it at once, and what it then had
   * to pass on would be copied twice.
   */
  private double ceilingOfLightest(Offers.Offer offer, List<MemberLoad> takers) {
    return takers.stream()
        .filter(taker -> !offers.seemsFull(taker.member().id()))
        .map(MemberLoad::load)
        .min(Comparator.comparingDouble(load -> load.weight(offer.lead())))
        .map(load -> load.rate(offer.lead()) + offer.rate() + AS_LIGHT * offer.threshold())
        .orElse(0.0);
  }

  /** A peer's report lags, but it applies at least the ranges that it shares with this node. */
  private Map<Long, Double> appliedWeights(Map<Long, MemberLoad> known) {
    Map<Long, Double> weights = new HashMap<>();
    for (ReplicaView view : meter.inFocus()) {
      view.voters().forEach(voter -> weights.merge(voter, meter.rate(view.group()), Double::sum));
    }
    weights.keySet().retainAll(known.keySet());
    known.forEach((id, peer) -> weights.merge(id, peer.load().appliedWeight(), Math::max));
    return weights;
  }

  /** If all its voters are as loaded, moving one would only break up a replica set. */
  private static boolean sharesItsLoad(
      ReplicaView view, Map<Long, Double> applied, Load own, double gap) {
    return view.voters().stream()
        .map(applied::get)
        .filter(Objects::nonNull)
        .allMatch(weight -> weight > own.appliedWeight() - gap / 2);
  }

  private boolean suits(Way way, ReplicaView view, MemberLoad taker, Load own, double gap) {
    long id = taker.member().id();
    Load load = taker.load();
    return switch (way) {
      case HANDOVER ->
          load.canLead() && view.voters().contains(id) && host.hasCaughtUp(view.group(), id);
      case LED_COPY -> load.canLead() && followsLittle(load, own, gap) && mayReplace(taker, view);
      case FOLLOWED_COPY -> load.takesFrom(own) && mayReplace(taker, view);
    };
  }

  /** A node that follows much and leads little has just restarted, and will get leadership back. */
  private boolean followsLittle(Load taker, Load own, double gap) {
    double share = Math.max(peerLoads.overview().meanApplied(), own.applied() / 2);
    return taker.applied() <= share * (1 + Tolerance.SHARE) + Load.IDLE_WEIGHT
        && taker.appliedWeight() < own.appliedWeight() + gap;
  }

  private boolean mayReplace(MemberLoad taker, ReplicaView view) {
    return !view.voters().contains(taker.member().id())
        && relocations.overlap(taker.member(), view, book.selfId())
            <= relocations.overlap(book.self(), view, book.selfId());
  }
}
