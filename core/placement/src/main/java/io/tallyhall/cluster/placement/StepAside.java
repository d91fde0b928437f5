package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.health.LostTime;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the ranges of a node that is losing time to followers that lose clearly less, and have room
 * for them. Each is asked first, since it may have been robbed in the same moment.
 */
public final class StepAside {
  private static final Logger LOG = LoggerFactory.getLogger(StepAside.class);

  /** The busiest go first, and the others follow within tens of milliseconds. */
  private static final int RANGES_AT_ONCE = 32;

  /** With fewer requests a second, a node's stalls delay too few calls to be worth handovers. */
  private static final double LEAST_RATE = 200;

  /** Once one follower would do better, another that is this near shares the ranges with it. */
  private static final double AS_STEADY = 0.03;

  /** A hot range's leader lost up to this many times what it had lost as a follower. */
  private static final double MOST_GROWTH = 3;

  private static final long HANDOVER_MILLIS = 500;
  private static final long LOG_GAP_MILLIS = 1_000;

  private final Site site;
  private final Offers offers;
  private final LeadershipTransfer handover;
  private final LostTime lostTime;
  private final Set<Long> leaving = new HashSet<>();
  private final Set<Long> arriving = new HashSet<>();
  private long quietUntilMillis = Long.MIN_VALUE;

  public StepAside(Site site, Offers offers, LeadershipTransfer handover, LostTime lostTime) {
    this.site = site;
    this.offers = offers;
    this.handover = handover;
    this.lostTime = lostTime;
    lostTime.watch(this::look);
    offers.onAccepted(
        offer -> {
          if (offer.lead() && offer.giver().isClearlyLessSteadyThan(site.meter().actual())) {
            noteForAWhile(arriving, offer.group());
          }
        });
  }

  /** Whether this node takes that range from one that may be slow to tell its callers so. */
  public boolean relieves(long group) {
    return arriving.contains(group);
  }

  private void look() {
    site.meter().setLostShare(lostTime.share());
    if (lostTime.provedAbove() == 0 || site.meter().actual().applied() < LEAST_RATE) {
      return;
    }
    Map<Long, Load> takers = new HashMap<>();
    site.peerLoads().all().values().stream()
        .filter(peer -> peer.load().canLead() && !offers.hasJustRefused(peer.member().id()))
        .forEach(peer -> takers.put(peer.member().id(), peer.load()));
    Load own = site.meter().expected();
    for (ReplicaView view : busiestLed()) {
      // A follower has room until it is full, or as short of time as this node is.
      double most = Math.max(site.meter().capacity(), own.fullness() / lostTime.runningShare());
      Offer offer = offers.of(view, true, false, Offer.Reason.BALANCE, own).upTo(most);
      List<Long> withRoom =
          view.voters().stream()
              .filter(id -> takers.containsKey(id) && site.host().hasCaughtUp(view.group(), id))
              .filter(id -> offer.after(requireNonNull(takers.get(id))) <= most)
              .toList();
      if (withRoom.stream()
          .anyMatch(id -> wouldDoBetter(offer, requireNonNull(takers.get(id)), 0))) {
        long taker =
            withRoom.stream()
                .filter(id -> wouldDoBetter(offer, requireNonNull(takers.get(id)), AS_STEADY))
                .min(
                    Comparator.comparingDouble(id -> burden(offer, requireNonNull(takers.get(id)))))
                .orElseThrow();
        double growth = growth(offer, requireNonNull(takers.get(taker)));
        takers.computeIfPresent(taker, (_, load) -> load.plus(offer.traffic(), 1, 0));
        own = own.plus(offer.traffic(), -1, 0);
        offers.make(taker, offer, () -> handOver(offer, taker, growth));
      }
    }
  }

  private boolean wouldDoBetter(Offer offer, Load taker, double allowance) {
    return taker.lostShare() * growth(offer, taker) < lostTime.provedAbove() + allowance;
  }

  /** Hosts take more from a machine as it gets busier. */
  private static double growth(Offer offer, Load taker) {
    return Math.clamp(offer.after(taker) / Math.max(1, taker.fullness()), 1, MOST_GROWTH);
  }

  private static double burden(Offer offer, Load taker) {
    return offer.after(taker) / (1 - taker.lostShare());
  }

  private List<ReplicaView> busiestLed() {
    return site.meter()
        .activeLed()
        .map(RangeDescriptor::group)
        .filter(group -> !leaving.contains(group) && !offers.isOffered(group))
        .filter(group -> site.meter().traffic(group).rate() > 0)
        .sorted(Comparator.comparingDouble(group -> -site.meter().traffic(group).rate()))
        .limit(Math.max(0, RANGES_AT_ONCE - offers.count()))
        .map(site.replicas()::view)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The taker's answer has brought its present figures. */
  private void handOver(Offer offer, long taker, double growth) {
    MemberLoad peer = site.peerLoads().all().get(taker);
    if (peer == null
        || peer.load().lostShare() * growth >= lostTime.provedAbove() + AS_STEADY
        || !handover.to(offer.group(), taker)) {
      return;
    }
    lostTime.hold();
    site.meter().expect(offer.group(), offer.traffic(), false, true, HANDOVER_MILLIS);
    noteForAWhile(leaving, offer.group());
    if (site.nowMillis() >= quietUntilMillis) {
      quietUntilMillis = site.nowMillis() + LOG_GAP_MILLIS;
      LOG.info(
          "This node is kept from running for {}% of its time, and {} for {}%. Handing over"
              + " leadership",
          Math.round(100 * (1 - lostTime.runningShare())),
          peer.member().name(),
          Math.round(100 * peer.load().lostShare()));
    }
  }

  private void noteForAWhile(Set<Long> groups, long group) {
    if (groups.add(group)) {
      site.timers().after(HANDOVER_MILLIS, () -> groups.remove(group));
    }
  }
}
