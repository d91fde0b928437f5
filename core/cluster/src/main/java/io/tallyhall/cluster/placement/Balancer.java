package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.placement.BalancePlanner.Plan;
import io.tallyhall.cluster.placement.BalancePlanner.Way;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Sheds this node's load to lighter nodes, cheapest {@link Way} first, and decides when. The first
 * two ways always make the led loads more even, and the third makes the applied loads more even
 * without touching the led ones, so under steady load balancing comes to an end.
 */
public final class Balancer {
  /** Copies slow every node that they touch, so only an overloaded node starts them faster. */
  private static final long COPY_GAP_MILLIS = 200;

  /** A follower waits this long after ranges have moved, since their new leaders may relieve it. */
  private static final long REGROUP_MILLIS = 1_500;

  /** A node that is being given replicas gives none away, unless it has this many shares. */
  private static final double OVERFILLED = 1.5;

  private static final long RECEIVING_MILLIS = 1_500;
  private static final long TRIGGER_DELAY_MILLIS = 500;
  private static final long STEP_GAP_MILLIS = 20;
  private static final long HANDOVER_MILLIS = 500;
  private static final int MOVES_AT_ONCE = 3;
  private static final long EVEN = Long.MAX_VALUE;

  private final Timers timers;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Offers offers;
  private final MoveRequester moveRequester;
  private final Relocations relocations;
  private final Regrouper regrouper;
  private final QuickestLeader quickestLeader;
  private final Tolerance tolerance;
  private final BalancePlanner planner;
  private final Set<Long> handedOver = new HashSet<>();
  private long unevenSinceMillis = EVEN;
  private long nextCopyMillis = Long.MIN_VALUE;
  private long regroupedMillis = Long.MIN_VALUE;
  private long receivingUntilMillis = Long.MIN_VALUE;
  private boolean active;
  private boolean stepDue;

  public Balancer(
      Timers timers,
      LocalReplicas replicas,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Offers offers,
      MoveRequester moveRequester,
      Relocations relocations,
      Regrouper regrouper,
      QuickestLeader quickestLeader,
      Tolerance tolerance,
      BalancePlanner planner) {
    this.timers = timers;
    this.replicas = replicas;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.offers = offers;
    this.moveRequester = moveRequester;
    this.relocations = relocations;
    this.regrouper = regrouper;
    this.quickestLeader = quickestLeader;
    this.tolerance = tolerance;
    this.planner = planner;
    offers.onAccepted(
        offer -> {
          if (offer.replica()) {
            receivingUntilMillis = timers.nowMillis() + RECEIVING_MILLIS;
          }
        });
  }

  /** Returns whether this node carries far more than its share. */
  boolean tick(boolean enabled) {
    long now = timers.nowMillis();
    Load own = meter.expected();
    tolerance.tick(own);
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
    return own.led() > 2 * peerLoads.overview().meanLed() + tolerance.gap(1, false);
  }

  private boolean isBeingRegrouped(long now) {
    return now < regroupedMillis && replicas.anyHasLearners();
  }

  private void step() {
    if (unevenSinceMillis <= timers.nowMillis() - TRIGGER_DELAY_MILLIS && offers.count() == 0) {
      choose().ifPresent(this::carryOut);
    }
  }

  private void stepSoon() {
    if (!stepDue) {
      stepDue = true;
      timers.after(
          STEP_GAP_MILLIS,
          () -> {
            stepDue = false;
            step();
          });
    }
  }

  /** A handover to a node that has its share already is left for last: it may prove needless. */
  private Optional<Plan> choose() {
    if (!active || !meter.isSteady()) {
      return Optional.empty();
    }
    long now = timers.nowMillis();
    Load own = tolerance.beyondNoise(meter.expected(), false);
    List<ReplicaView> movable = meter.inFocus().stream().filter(this::isMovable).toList();
    Optional<Plan> handover = planner.best(Way.HANDOVER, movable, own);
    if (handover.filter(plan -> plan.ledAfter() <= tolerance.ceiling(1)).isPresent()) {
      return handover;
    }
    boolean receiving = now < receivingUntilMillis && own.led() < OVERFILLED * tolerance.mean(1);
    if (receiving || moveRequester.count() >= MOVES_AT_ONCE) {
      return Optional.empty();
    }
    // Copies cause brief overloads and surges, which must not cause more copies.
    Load lasting = tolerance.beyondNoise(meter.recentLow(), true);
    Optional<Plan> ledCopy = planner.best(Way.LED_COPY, movable, lasting);
    return ledCopy.isPresent() || now < regroupedMillis
        ? ledCopy
        : handover.or(() -> planner.best(Way.FOLLOWED_COPY, movable, lasting));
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

  private void carryOut(Plan plan) {
    long taker = plan.taker().member().id();
    Offers.Offer offer = plan.offer();
    if (!offer.replica()) {
      offers.make(taker, offer, () -> handOver(taker, offer), this::stepSoon);
    } else if (timers.nowMillis() >= nextCopyMillis || meter.isOverloadedByRequests()) {
      offers.make(taker, offer, () -> moveAway(taker, offer), this::stepSoon);
    }
  }

  private void handOver(long taker, Offers.Offer offer) {
    if (host.transferLeadership(offer.group(), taker)) {
      meter.expect(offer.group(), offer.rate(), false, true, HANDOVER_MILLIS);
      handedOver.add(offer.group());
      timers.after(HANDOVER_MILLIS, () -> handedOver.remove(offer.group()));
      stepSoon();
    }
  }

  private void moveAway(long taker, Offers.Offer offer) {
    nextCopyMillis = timers.nowMillis() + COPY_GAP_MILLIS;
    timers.after(COPY_GAP_MILLIS, this::step);
    relocations.moveAway(taker, offer, this::stepSoon);
    stepSoon();
  }
}
