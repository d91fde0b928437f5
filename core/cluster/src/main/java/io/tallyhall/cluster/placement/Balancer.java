package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.PeerLoads.MemberLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Sheds this node's load to lighter nodes, cheapest way first: hand a follower the leadership; move
 * a led replica with its leadership, which the taker's {@link Regrouper} follows with the other
 * replicas; move a followed replica. The first two always make the led loads more even, and the
 * third makes the applied loads more even without touching the led ones, so under steady load
 * balancing comes to an end.
 */
public final class Balancer {
  /** Of the mean load: the gap between two nodes that is left alone. */
  private static final double TOLERANCE = 0.15;

  /** Copying costs far more than a handover, so it waits for a wider gap. */
  private static final double COPY_FACTOR = 1.6;

  /** More peers mean emptier frames, so a node that is not yet a peer must be this much better. */
  private static final double NEW_PEER_FACTOR = 4;

  /** Standard deviations of a Poisson count. */
  private static final double NOISE = 2;

  /** Tolerances shrink this slowly when load falls, so a lull does not undo a good layout. */
  private static final double PEAK_HALF_LIFE_MILLIS = 10_000;

  /**
   * Once started, balancing goes on to this part of the tolerance, so noise does not restart it.
   */
  private static final double ACTIVE_TOLERANCE = 0.7;

  /** Copies slow every node that they touch, so only an overloaded node starts them faster. */
  private static final long COPY_GAP_MILLIS = 200;

  /** A follower waits this long after ranges have moved, since their new leaders may relieve it. */
  private static final long REGROUP_MILLIS = 1_500;

  private static final long ACTIVE_MILLIS = 3_000;
  private static final long TRIGGER_DELAY_MILLIS = 500;
  private static final long STEP_GAP_MILLIS = 20;
  private static final long HANDOVER_MILLIS = 500;
  private static final int MOVES_AT_ONCE = 3;
  private static final long EVEN = Long.MAX_VALUE;

  private record Plan(long taker, Offers.Offer offer, double gain) {}

  private final Timers timers;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Offers offers;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final QuickestLeader quickestLeader;
  private final LocalRanges ranges;
  private final Set<Long> handedOver = new HashSet<>();
  private double peakMeanLed;
  private int knownMembers;
  private long tickedMillis;
  private long unevenSinceMillis = EVEN;
  private long activeUntilMillis = Long.MIN_VALUE;
  private long nextCopyMillis = Long.MIN_VALUE;
  private long regroupedMillis = Long.MIN_VALUE;
  private boolean active;

  public Balancer(
      Timers timers,
      AddressBook book,
      LocalReplicas replicas,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Offers offers,
      MoveRequester moveRequester,
      Relocations relocations,
      Regrouper regrouper,
      QuickestLeader quickestLeader,
      LocalRanges ranges) {
    this.quickestLeader = quickestLeader;
    this.regrouper = regrouper;
    this.ranges = ranges;
    this.timers = timers;
    this.book = book;
    this.replicas = replicas;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.offers = offers;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    this.tickedMillis = timers.nowMillis();
  }

  /** Returns whether this node carries far more than its share. */
  boolean tick(boolean enabled) {
    long now = timers.nowMillis();
    Load own = meter.expected();
    double decay = StrictMath.pow(0.5, (now - tickedMillis) / PEAK_HALF_LIFE_MILLIS);
    int members = Math.max(1, peerLoads.overview().members());
    decay *= Math.min(1.0, (double) knownMembers / members);
    knownMembers = members;
    peakMeanLed = Math.max(peakMeanLed * decay, peerLoads.meanLed(own));
    tickedMillis = now;
    active = enabled;
    if (moveRequester.isMovingALeader() || isBeingRegrouped(now)) {
      regroupedMillis = now + REGROUP_MILLIS;
    }
    if (choose().isPresent()) {
      unevenSinceMillis = Math.min(unevenSinceMillis, now);
      step();
    } else if (relocations.underWay() == 0) {
      unevenSinceMillis = EVEN;
    }
    return own.led() > 2 * peerLoads.overview().meanLed() + threshold(1, 1);
  }

  private boolean isBeingRegrouped(long now) {
    return now < regroupedMillis
        && replicas.all().stream().anyMatch(view -> !view.learners().isEmpty());
  }

  private void step() {
    if (unevenSinceMillis <= timers.nowMillis() - TRIGGER_DELAY_MILLIS && offers.count() == 0) {
      choose().ifPresent(this::carryOut);
    }
  }

  private Optional<Plan> choose() {
    if (!active || !meter.isSteady()) {
      return Optional.empty();
    }
    Load own = meter.expected();
    List<MemberLoad> takers = offers.takers();
    List<ReplicaView> movable = replicas.all().stream().filter(this::isMovable).toList();
    Optional<Plan> handover = best(movable, takers, own, true, false);
    if (handover.isPresent() || moveRequester.count() >= MOVES_AT_ONCE) {
      return handover;
    }
    Optional<Plan> ledCopy = best(movable, takers, own, true, true);
    return ledCopy.isPresent() || timers.nowMillis() < regroupedMillis
        ? ledCopy
        : best(movable, takers, own, false, true);
  }

  private boolean isMovable(ReplicaView view) {
    return view.group() != Groups.DIRECTORY
        && view.waitsFor() == ReplicaView.Wait.NOTHING
        && meter.isSteady(view.group())
        && !handedOver.contains(view.group())
        && !quickestLeader.keeps(view.group())
        && !regrouper.isPending(view.group())
        && !relocations.isBusy(view.group());
  }

  private Optional<Plan> best(
      List<ReplicaView> movable, List<MemberLoad> takers, Load own, boolean lead, boolean replica) {
    Plan best = null;
    for (ReplicaView view : movable) {
      if (view.serving() != lead || (replica && !relocations.isHealthy(view))) {
        continue;
      }
      double threshold = threshold(lead ? 1 : view.voters().size(), replica ? COPY_FACTOR : 1);
      if (!lead && sharesItsLoad(view, own, threshold)) {
        continue;
      }
      double rate = meter.rate(view.group());
      long bytes = host.memory().bytesOf(view.group());
      Offers.Offer offer =
          new Offers.Offer(
              view.group(), rate, bytes, lead, replica, Offers.Reason.BALANCE, own, threshold);
      for (MemberLoad taker : takers) {
        boolean newPeer = !replicas.peers().contains(taker.member().id());
        double gain = offer.gain(taker.load()) / (newPeer ? NEW_PEER_FACTOR : 1);
        if (gain > (best == null ? 0 : best.gain()) && suits(view, offer, taker)) {
          best = new Plan(taker.member().id(), offer, gain);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** If all its voters are as loaded, moving one would only break up a replica set. */
  private boolean sharesItsLoad(ReplicaView view, Load own, double threshold) {
    Map<Long, MemberLoad> known = peerLoads.all();
    return view.voters().stream()
        .map(known::get)
        .filter(Objects::nonNull)
        .allMatch(voter -> voter.load().appliedWeight() > own.appliedWeight() - threshold / 2);
  }

  private boolean suits(ReplicaView view, Offers.Offer offer, MemberLoad taker) {
    long id = taker.member().id();
    if (!offer.replica()) {
      return view.voters().contains(id) && host.hasCaughtUp(view.group(), id);
    }
    // A node that follows much and leads little has just restarted, and will get leadership back.
    double share = Math.max(peerLoads.overview().meanApplied(), offer.giver().applied() / 2);
    return !view.voters().contains(id)
        && (!offer.lead() || taker.load().applied() <= share * (1 + TOLERANCE) + Load.IDLE_WEIGHT)
        && (!offer.lead()
            || taker.load().appliedWeight() < offer.giver().appliedWeight() + offer.threshold())
        && relocations.overlap(taker.member(), view, book.selfId())
            <= relocations.overlap(book.self(), view, book.selfId());
  }

  /** For a load that counts each request this many times. */
  private double threshold(int copies, double toleranceFactor) {
    double mean = copies * peakMeanLed;
    double effort = timers.nowMillis() < activeUntilMillis ? ACTIVE_TOLERANCE : 1;
    return effort * (toleranceFactor * TOLERANCE * mean + NOISE * Math.sqrt(mean))
        + (copies + 0.2) * Load.IDLE_WEIGHT;
  }

  private void carryOut(Plan plan) {
    activeUntilMillis = timers.nowMillis() + ACTIVE_MILLIS;
    Offers.Offer offer = plan.offer();
    Runnable next = () -> timers.after(STEP_GAP_MILLIS, this::step);
    if (offer.replica()) {
      if (timers.nowMillis() >= nextCopyMillis || ranges.isOverloaded()) {
        nextCopyMillis = timers.nowMillis() + COPY_GAP_MILLIS;
        relocations.moveAway(plan.taker(), offer, next);
      }
      return;
    }
    offers.make(
        plan.taker(),
        offer,
        () -> {
          if (host.transferLeadership(offer.group(), plan.taker())) {
            meter.expect(offer.group(), offer.rate(), false, true, HANDOVER_MILLIS);
            handedOver.add(offer.group());
            timers.after(HANDOVER_MILLIS, () -> handedOver.remove(offer.group()));
            next.run();
          }
        });
  }
}
