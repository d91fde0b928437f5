package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.local.StateMemory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks a node before giving it anything. Many nodes may pick the same light node from stale loads;
 * only that node knows what it has already agreed to.
 */
public final class Offers {
  /** Why an offer is made. The taker weighs only the first against the giver. */
  enum Reason {
    BALANCE,
    REGROUP,
    /** See {@link QuickestLeader}. It goes only to nodes that tell their speed, and so know it. */
    QUICKER,
    /** A repair or a drain, which may use the memory that is kept in reserve. */
    NEEDED
  }

  /**
   * A range's leadership, replica or both.
   *
   * @param threshold the gap in load below which the move is not worth making
   * @param ceiling the most led or applied load that the taker may end up with; 0 for any
   */
  record Offer(
      long group,
      double rate,
      long heapBytes,
      boolean lead,
      boolean replica,
      Reason reason,
      Load giver,
      double threshold,
      double ceiling) {

    static Offer regardlessOfLoad(
        Reason reason, long group, double rate, long heapBytes, boolean lead) {
      return new Offer(group, rate, heapBytes, lead, true, reason, Load.NONE, 0, 0);
    }

    static Offer toAQuickerNode(long group, double rate) {
      return new Offer(group, rate, 0, true, false, Reason.QUICKER, Load.NONE, 0, 0);
    }

    Offer upTo(double most) {
      return new Offer(group, rate, heapBytes, lead, replica, reason, giver, threshold, most);
    }

    boolean fits(Load taker) {
      return ceiling == 0 || taker.rate(lead) + rate <= ceiling;
    }

    /** How much more even the two nodes would be; not positive if the move is not worth it. */
    double gain(Load taker) {
      if (!(lead ? taker.canLead() : taker.takesFrom(giver)) || !fits(taker)) {
        return 0;
      }
      // The range takes the strain with it, or one that fills a node would go from node to node.
      double weight = rate * (1 + giver.strain()) + Load.IDLE_WEIGHT;
      double gap = giver.weight(lead) - taker.weight(lead);
      boolean worthwhile =
          gap > threshold && weight < MOST_OF_GAP * gap && weight >= threshold * LEAST_OF_THRESHOLD;
      return worthwhile ? weight * (gap - weight) : 0;
    }
  }

  /** {@code full}: it has too little memory or too many peers, or has only just become light. */
  private record OfferReply(boolean accepted, Load load, boolean full) {}

  /** A range as heavy as the gap would only swap the two nodes' places, for ever. */
  private static final double MOST_OF_GAP = 0.8;

  private static final double LEAST_OF_THRESHOLD = 0.1;
  private static final RpcMethod<Offer, OfferReply> OFFER =
      new RpcMethod<>("offer", Offer.class, OfferReply.class);
  private static final int ARRIVALS_AT_ONCE = 3;
  private static final int MAX_PEERS = 48;
  private static final long LEADERSHIP_EXPECTED_MILLIS = 1_000;
  private static final long REPLICA_EXPECTED_MILLIS = 3_000;
  private static final long TIMEOUT_MILLIS = 300;
  private static final long REFUSAL_BACKOFF_MILLIS = 200;
  private static final long FULL_MILLIS = 5_000;

  private final Timers timers;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final NodeLoadMeter meter;
  private final StateMemory memory;
  private final PeerLoads peerLoads;
  private final LeadershipRamp ramp;
  private final Set<Long> refusers = new HashSet<>();
  private final Set<Long> full = new HashSet<>();
  private final Set<Long> offered = new HashSet<>();
  private final List<Consumer<Offer>> listeners = new ArrayList<>();

  public Offers(
      Timers timers,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      NodeLoadMeter meter,
      StateMemory memory,
      PeerLoads peerLoads,
      LeadershipRamp ramp) {
    this.ramp = ramp;
    this.timers = timers;
    this.rpc = rpc;
    this.replicas = replicas;
    this.meter = meter;
    this.memory = memory;
    this.peerLoads = peerLoads;
    rpc.serve(
        OFFER,
        (caller, offer, reply) -> {
          boolean hasRoom = hasRoom(caller.id(), offer);
          boolean accepted = hasRoom && accept(offer);
          reply.accept(new OfferReply(accepted, meter.expected(), !hasRoom));
        });
  }

  /** The nodes that take load and have not just refused some. */
  List<PeerLoads.MemberLoad> takers() {
    return peerLoads.all().values().stream()
        .filter(taker -> taker.load().open() && !refusers.contains(taker.member().id()))
        .toList();
  }

  boolean hasJustRefused(long node) {
    return refusers.contains(node);
  }

  /** The listener hears of each offer that this node accepts. */
  void onAccepted(Consumer<Offer> listener) {
    listeners.add(listener);
  }

  /** Whether it has lately had no room for an offer, or has not answered one. */
  boolean seemsFull(long node) {
    return full.contains(node);
  }

  boolean isOffered(long group) {
    return offered.contains(group);
  }

  int count() {
    return offered.size();
  }

  void make(long taker, Offer offer, Runnable accepted) {
    make(taker, offer, accepted, () -> {});
  }

  void make(long taker, Offer offer, Runnable accepted, Runnable refused) {
    offered.add(offer.group());
    rpc.call(
        taker,
        OFFER,
        offer,
        TIMEOUT_MILLIS,
        answer -> {
          offered.remove(offer.group());
          if (answer != null) {
            peerLoads.hear(taker, answer.load());
          }
          if ((answer == null || answer.full()) && full.add(taker)) {
            timers.after(FULL_MILLIS, () -> full.remove(taker));
          }
          if (answer != null && answer.accepted()) {
            accepted.run();
          } else if (refusers.add(taker)) {
            timers.after(REFUSAL_BACKOFF_MILLIS, () -> refusers.remove(taker));
            refused.run();
          }
        });
  }

  private boolean hasRoom(long giver, Offer offer) {
    // A copy that has been begun is counted already.
    long growth = offer.heapBytes() - memory.bytesOf(offer.group());
    if (offer.replica()
        && growth > 0
        && !memory.fitsReplica(growth, offer.reason() == Reason.NEEDED)) {
      return false;
    }
    if (offer.reason() != Reason.BALANCE) {
      return true;
    }
    Set<Long> peers = replicas.peers();
    boolean brieflyLight =
        offer.replica() && offer.gain(meter.expected()) > 0 && offer.gain(meter.recentHigh()) <= 0;
    return !brieflyLight && (peers.size() < MAX_PEERS || peers.contains(giver));
  }

  private boolean accept(Offer offer) {
    Load load = meter.expected();
    if (!load.open()
        || !offer.fits(load)
        || (offer.replica() && meter.arriving() >= ARRIVALS_AT_ONCE)) {
      return false;
    }
    boolean balancing = offer.reason() == Reason.BALANCE;
    if (balancing && offer.gain(load) <= 0) {
      return false;
    }
    if (balancing && offer.lead() && !ramp.admits(offer.rate(), offer.giver())) {
      return false;
    }
    if (offer.reason() == Reason.QUICKER && !QuickestLeader.hasRoom(load, offer.rate())) {
      return false;
    }
    long expectedMillis = offer.replica() ? REPLICA_EXPECTED_MILLIS : LEADERSHIP_EXPECTED_MILLIS;
    meter.expect(offer.group(), offer.rate(), offer.lead(), true, expectedMillis);
    listeners.forEach(listener -> listener.accept(offer));
    return true;
  }
}
