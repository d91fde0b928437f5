package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.PeerLoads.Neighbour;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Sheds this node's load to lighter neighbours, cheapest way first: hand a follower the leadership;
 * move a led replica with its leadership; move a followed replica. The first two always make the
 * led loads more even, and the third makes the applied loads more even without touching the led
 * ones, so under steady load balancing comes to an end.
 */
final class Balancer {
  /** Of the mean load: the gap between two nodes that is left alone. */
  private static final double TOLERANCE = 0.15;

  /** Copying costs far more than a handover, so it waits for a wider gap. */
  private static final double COPY_FACTOR = 1.6;

  /** More companions mean emptier frames, so a stranger must be this much better to be chosen. */
  private static final double STRANGER_FACTOR = 4;

  /** Standard deviations of a Poisson count. */
  private static final double NOISE = 2;

  /** Tolerances shrink this slowly when load falls, so a lull does not undo a good layout. */
  private static final double PEAK_HALF_LIFE_MILLIS = 10_000;

  /** Once at work it goes on to this part of the tolerance, so noise does not start it again. */
  private static final double THOROUGH = 0.7;

  /** Copies slow every node that they touch, so only an overloaded node starts them faster. */
  private static final long COPY_GAP_MILLIS = 200;

  private static final long THOROUGH_MILLIS = 3_000;
  private static final long PATIENCE_MILLIS = 500;
  private static final long STEP_GAP_MILLIS = 20;
  private static final long HANDOVER_MILLIS = 500;
  private static final int MOVES_AT_ONCE = 3;
  private static final long EVEN = Long.MAX_VALUE;

  private record Plan(long taker, Offers.Offer offer, double gain) {}

  private final Wiring node;
  private final PlacementContext context;
  private final LocalRanges ranges;
  private final Set<Long> handedOver = new HashSet<>();
  private double peakMeanLed;
  private int knownMembers;
  private long tickedMillis;
  private long unevenSinceMillis = EVEN;
  private long thoroughUntilMillis = Long.MIN_VALUE;
  private long nextCopyMillis = Long.MIN_VALUE;
  private boolean active;

  Balancer(Wiring node, PlacementContext context, LocalRanges ranges) {
    this.ranges = ranges;
    this.node = node;
    this.context = context;
    this.tickedMillis = node.nowMillis();
  }

  /** Returns whether this node carries far more than its share. */
  boolean tick(boolean enabled) {
    long now = node.nowMillis();
    Load own = context.meter().expected();
    double decay = StrictMath.pow(0.5, (now - tickedMillis) / PEAK_HALF_LIFE_MILLIS);
    int members = Math.max(1, context.peerLoads().overview().members());
    decay *= Math.min(1.0, (double) knownMembers / members);
    knownMembers = members;
    peakMeanLed = Math.max(peakMeanLed * decay, context.peerLoads().meanLed(own));
    tickedMillis = now;
    active = enabled;
    if (choose().isPresent()) {
      unevenSinceMillis = Math.min(unevenSinceMillis, now);
      step();
    } else if (context.underWay() == 0) {
      unevenSinceMillis = EVEN;
    }
    return own.led() > 2 * context.peerLoads().overview().meanLed() + threshold(1, 1);
  }

  private void step() {
    if (unevenSinceMillis <= node.nowMillis() - PATIENCE_MILLIS && context.offers().count() == 0) {
      choose().ifPresent(this::carryOut);
    }
  }

  private Optional<Plan> choose() {
    if (!active || !context.meter().isSteady()) {
      return Optional.empty();
    }
    Load own = context.meter().expected();
    List<Neighbour> takers = context.offers().takers();
    List<ReplicaView> movable = node.replicas().all().stream().filter(this::isMovable).toList();
    Optional<Plan> handover = best(movable, takers, own, true, false);
    if (handover.isPresent() || context.mover().count() >= MOVES_AT_ONCE) {
      return handover;
    }
    return best(movable, takers, own, true, true).or(() -> best(movable, takers, own, false, true));
  }

  private boolean isMovable(ReplicaView view) {
    return view.group() != ReplicaHost.DIRECTORY
        && view.waitsFor() == ReplicaView.Wait.NOTHING
        && context.meter().isSteady(view.group())
        && !handedOver.contains(view.group())
        && !context.isBusy(view.group());
  }

  private Optional<Plan> best(
      List<ReplicaView> movable, List<Neighbour> takers, Load own, boolean lead, boolean replica) {
    Plan best = null;
    for (ReplicaView view : movable) {
      if (view.serving() != lead || (replica && !context.isSound(view))) {
        continue;
      }
      double threshold = threshold(lead ? 1 : view.voters().size(), replica ? COPY_FACTOR : 1);
      double rate = context.meter().rate(view.group());
      long bytes = context.host().memory().bytesOf(view.group());
      Offers.Offer offer =
          new Offers.Offer(view.group(), rate, bytes, lead, replica, false, own, threshold);
      for (Neighbour taker : takers) {
        boolean stranger = !node.replicas().peers().contains(taker.member().id());
        double gain = offer.gain(taker.load()) / (stranger ? STRANGER_FACTOR : 1);
        if (gain > (best == null ? 0 : best.gain()) && suits(view, offer, taker)) {
          best = new Plan(taker.member().id(), offer, gain);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private boolean suits(ReplicaView view, Offers.Offer offer, Neighbour taker) {
    long id = taker.member().id();
    if (!offer.replica()) {
      return view.voters().contains(id) && context.host().hasCaughtUp(view.group(), id);
    }
    // A node that follows much and leads little has just restarted, and will get leadership back.
    double share =
        Math.max(context.peerLoads().overview().meanApplied(), offer.giver().applied() / 2);
    return !view.voters().contains(id)
        && (!offer.lead() || taker.load().applied() <= share * (1 + TOLERANCE) + Load.IDLE_WEIGHT)
        && (!offer.lead()
            || taker.load().appliedWeight() < offer.giver().appliedWeight() + offer.threshold())
        && context.overlap(taker.member(), view, node.self())
            <= context.overlap(node.book().self(), view, node.self());
  }

  /** For a load that counts each request this many times. */
  private double threshold(int copies, double reluctance) {
    double mean = copies * peakMeanLed;
    double effort = node.nowMillis() < thoroughUntilMillis ? THOROUGH : 1;
    return effort * (reluctance * TOLERANCE * mean + NOISE * Math.sqrt(mean))
        + (copies + 0.2) * Load.IDLE_WEIGHT;
  }

  private void carryOut(Plan plan) {
    thoroughUntilMillis = node.nowMillis() + THOROUGH_MILLIS;
    Offers.Offer offer = plan.offer();
    Runnable next = () -> node.after(STEP_GAP_MILLIS, this::step);
    if (offer.replica()) {
      if (node.nowMillis() >= nextCopyMillis || ranges.isOverloaded()) {
        nextCopyMillis = node.nowMillis() + COPY_GAP_MILLIS;
        context.moveAway(plan.taker(), offer, next);
      }
      return;
    }
    context
        .offers()
        .make(
            plan.taker(),
            offer,
            () -> {
              if (context.host().transferLeadership(offer.group(), plan.taker())) {
                context.meter().expect(offer.group(), offer.rate(), false, true, HANDOVER_MILLIS);
                handedOver.add(offer.group());
                node.after(HANDOVER_MILLIS, () -> handedOver.remove(offer.group()));
                next.run();
              }
            });
  }
}
