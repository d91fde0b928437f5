package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node before giving it anything. Many nodes may pick the same taker from stale loads; only
 * that node knows its present price, and what it has already agreed to.
 */
public final class Offers {
  /** {@code full}: it has too little memory or too many peers. */
  private record OfferReply(
      boolean accepted, Load load, boolean full, Parts.@Nullable Standing standing) {}

  private static final RpcMethod<Offer, OfferReply> OFFER =
      new RpcMethod<>("offer", Offer.class, OfferReply.class);

  /** One more place is kept for repairs and drains. */
  private static final int ARRIVALS_AT_ONCE = 3;

  private static final int MAX_PEERS = 48;
  private static final long LEADERSHIP_EXPECTED_MILLIS = 1_000;
  private static final long REPLICA_EXPECTED_MILLIS = 3_000;
  private static final long TIMEOUT_MILLIS = 300;
  private static final long REFUSAL_BACKOFF_MILLIS = 200;

  /**
   * A node may refuse slices for half a minute. Asking it in every tick would keep this node from
   * offering anything else, and from offering that node other ranges.
   */
  private static final long SLICE_BACKOFF_MILLIS = 1_000;

  private static final int SLICE_REFUSALS_BEFORE_BACKOFF = 3;
  private static final long FULL_BACKOFF_MILLIS = 5_000;

  /** A node that has just started or recovered has cold code and no callers, and so less room. */
  private static final double WARMING_MILLIS = 8_000;

  /** Longer than the gap between two copies of one repair. */
  private static final long REPAIR_GAP_MILLIS = 1_000;

  private final Site site;
  private final Parts parts;

  private final Set<Long> refusers = new HashSet<>();
  private final Map<Long, Integer> slicesRefusedInARow = new HashMap<>();
  private final Set<Long> sliceRefusers = new HashSet<>();
  private final Set<Long> full = new HashSet<>();
  private final Set<Long> offered = new HashSet<>();
  private final List<Consumer<Offer>> listeners = new ArrayList<>();
  private long unfitMillis;
  private long repairsEndMillis = Long.MIN_VALUE;

  public Offers(Site site, Parts parts) {
    this.site = site;
    this.parts = parts;
    this.unfitMillis = site.nowMillis();
    site.rpc()
        .serve(
            OFFER,
            (caller, offer, reply) -> {
              boolean hasSpace = hasSpace(caller.id(), offer);
              boolean accepted = hasSpace && accept(offer);
              Parts.Standing standing =
                  offer.terms() == null ? null : parts.standing(offer.terms().home());
              reply.accept(new OfferReply(accepted, site.meter().expected(), !hasSpace, standing));
            });
  }

  /** Call a few times a second. */
  void tick(Load own) {
    unfitMillis = own.canLead() ? unfitMillis : site.nowMillis();
    if (site.meter().arriving() > 0 && site.nowMillis() < repairsEndMillis) {
      repairsEndMillis = site.nowMillis() + REPAIR_GAP_MILLIS;
    }
  }

  /** This node's part in that range, or another voter's replica, for any taker. */
  Offer of(ReplicaView view, boolean lead, boolean replica, Offer.Reason reason, Load own) {
    long group = view.group();
    Traffic traffic = site.meter().traffic(group);
    return new Offer(
        group,
        traffic.rate(),
        traffic.callers(),
        traffic.claims(),
        view.voters().size(),
        site.host().memory().bytesOf(group),
        site.meter().sizes().of(group),
        lead,
        replica,
        reason,
        site.meter().isOverloaded(),
        own,
        0,
        null);
  }

  /** The nodes that take load and have not just refused some. */
  List<MemberLoad> takers() {
    return site.peerLoads().all().values().stream()
        .filter(taker -> taker.load().open() && !hasJustRefused(taker.member().id()))
        .toList();
  }

  boolean hasJustRefused(long node) {
    return refusers.contains(node);
  }

  boolean refusesSlices(long node) {
    return sliceRefusers.contains(node) || hasJustRefused(node);
  }

  /** A replica has arrived there, so that node has a place for the next. */
  void noteArrivalAt(long node) {
    refusers.remove(node);
  }

  /** Whether it has lately had no space for an offer, or has not answered one. */
  boolean seemsFull(long node) {
    return full.contains(node);
  }

  /** The listener hears of each offer that this node accepts. */
  void onAccepted(Consumer<Offer> listener) {
    listeners.add(listener);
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
    MemberLoad known = site.peerLoads().all().get(taker);
    if (known != null && offer.isBarredFrom(known.load())) {
      // Its refusal would put off the repairs too.
      return;
    }
    offered.add(offer.group());
    site.rpc()
        .call(
            taker,
            OFFER,
            offer,
            TIMEOUT_MILLIS,
            answer -> {
              offered.remove(offer.group());
              if (answer != null) {
                site.peerLoads().hear(taker, answer.load());
              }
              if (answer != null && answer.standing() != null && offer.terms() != null) {
                parts.hear(taker, offer.terms().home(), answer.standing());
              }
              if (offer.terms() != null) {
                noteAnswerOnASlice(taker, answer != null && answer.accepted());
              }
              if ((answer == null || answer.full()) && full.add(taker)) {
                site.timers().after(FULL_BACKOFF_MILLIS, () -> full.remove(taker));
              }
              if (answer != null && answer.accepted()) {
                accepted.run();
              } else if (refusers.add(taker)) {
                site.timers().after(REFUSAL_BACKOFF_MILLIS, () -> refusers.remove(taker));
                refused.run();
              }
            });
  }

  private void noteAnswerOnASlice(long taker, boolean accepted) {
    if (accepted) {
      slicesRefusedInARow.remove(taker);
    } else if (slicesRefusedInARow.merge(taker, 1, Integer::sum) >= SLICE_REFUSALS_BEFORE_BACKOFF
        && sliceRefusers.add(taker)) {
      site.timers().after(SLICE_BACKOFF_MILLIS, () -> sliceRefusers.remove(taker));
    }
  }

  private boolean hasSpace(long giver, Offer offer) {
    if ((site.isSetApart() && offer.group() != Groups.DIRECTORY)
        || (offer.replica() && site.host().room().hasRefusedCopy(offer.group()))) {
      return false;
    }
    if (site.replicas().view(offer.group()) == null && !offer.leavesRoomOn(site.meter().actual())) {
      return false;
    }
    // A copy that has been begun is counted already.
    long growth = offer.heapBytes() - site.host().memory().bytesOf(offer.group());
    if (offer.replica()
        && growth > 0
        && !site.host().memory().fitsReplica(growth, offer.isNeeded())) {
      return false;
    }
    Set<Long> peers = site.replicas().peers();
    return offer.reason() != Offer.Reason.BALANCE
        || peers.size() < MAX_PEERS
        || peers.contains(giver);
  }

  private boolean accept(Offer offer) {
    Load load = site.meter().expected();
    if (!load.open()
        || offer.isBarredFrom(load)
        || (isBeingRebuilt(load) && offer.lead() && !offer.urgent() && !offer.isNeeded())
        || (offer.replica()
            && site.meter().arriving() >= ARRIVALS_AT_ONCE + (offer.isNeeded() ? 1 : 0))
        || (offer.terms() != null && !parts.admits(offer.terms(), offer.urgent()))
        || (offer.most() > 0 && !hasRoom(offer, load))) {
      return false;
    }
    long expectedMillis = offer.replica() ? REPLICA_EXPECTED_MILLIS : LEADERSHIP_EXPECTED_MILLIS;
    site.meter().expect(offer.group(), offer.traffic(), offer.lead(), true, expectedMillis);
    if (offer.replica()) {
      site.meter().sizes().expect(offer.group(), offer.recordBytes());
      repairsEndMillis = offer.isNeeded() ? site.nowMillis() + REPAIR_GAP_MILLIS : repairsEndMillis;
    }
    if (offer.terms() != null) {
      parts.promise(offer.group(), offer.terms(), site.book().selfId());
    }
    listeners.forEach(listener -> listener.accept(offer));
    return true;
  }

  /** Its code is cold and its disk is busy, so its callers would wait longest of all. */
  private boolean isBeingRebuilt(Load load) {
    return load.leaders() == 0 && site.nowMillis() < repairsEndMillis;
  }

  private boolean hasRoom(Offer offer, Load load) {
    double warmth = (site.nowMillis() - unfitMillis) / WARMING_MILLIS;
    boolean tooCold =
        offer.lead()
            && !offer.urgent()
            && load.led() > 0
            && warmth < 1
            && load.plus(offer.traffic(), 1, 0).fullness() > warmth * offer.giver().fullness();
    return offer.suits(load)
        && offer.after(load) <= offer.most()
        && !tooCold
        && (!offer.lead() || !site.meter().isOverloaded() || isFarEmptierThanGiver(offer, load));
  }

  /** Among overloaded nodes, the leads would otherwise stay wherever they happen to be. */
  private static boolean isFarEmptierThanGiver(Offer offer, Load load) {
    double withUnseen = offer.after(load) + BalancePlanner.UNSEEN * load.cost();
    return offer.urgent() && withUnseen < offer.giver().fullness();
  }
}
